"""Scenarios whose ingestors stay as they are while the nodes downstream change."""

import itertools
import random
import time

from history import Json, get_time
from recording.scenario import (
    Scenario,
    Task,
    choose_format,
    define_ingestor,
    define_junction,
    generate_filter,
    generate_marker,
    generate_relay,
)


class Unchanged(Scenario):
    """Receives only cosmetic edits, so it is outside every scope."""

    name = "unchanged"

    def generate_nodes(self) -> dict[str, Json]:
        return {"in": define_ingestor(1), "out": self.define_emitter("out", "in", description=str(random.random()))}


class Diamond(Scenario):
    """Two operators concurrently edit and reroute a diamond."""

    name = "diamond"

    def generate_nodes(self) -> dict[str, Json]:
        routes = [{"name": "high", "when": f"v > {random.randrange(200, 800)}"}]
        return {
            "in": define_ingestor(),
            "split": define_junction("in", generate_marker("s")) | {"routes": routes},
            "left": define_junction(random.choice(["split:high", "split", "in"]), generate_marker("l")),
            "buffer": generate_relay(random.choice(["split:default", "split"])),
            "right": define_junction(
                random.choice(["buffer", "buffer", "in"]), generate_filter(), generate_marker("r")
            ),
            "merge": generate_relay(*random.sample(["left", "right"], random.choice([1, 2, 2, 2]))),
            "out": self.define_emitter("out", "merge", format=choose_format()),
            "routes": self.define_emitter("rejecting", "split:high", "split:default", onReject="deadLetter"),
        }

    def list_tasks(self) -> list[Task]:
        return [*super().list_tasks(), self.run_edits]


class SharedRelay(Scenario):
    """Three ingestors, one of them idle, feed a relay with several consumers."""

    name = "relay"

    def generate_nodes(self) -> dict[str, Json]:
        nodes = {"shared": generate_relay("mark-in", "mark-other", "mark-idle")}
        for ingestor in ("in", "other", "idle"):
            nodes[ingestor] = define_ingestor(2)
            nodes[f"mark-{ingestor}"] = define_junction(ingestor, generate_marker("m"))
        for name in ("first", "second", "third"):
            upstream = random.choice(["shared", "shared", "mark-in", "mark-other"])
            nodes[name] = self.define_emitter(f"{name}{random.randrange(2)}", upstream, format=choose_format())
        return nodes | {"out": self.define_emitter("out", "shared")}

    def edit_graph(self) -> None:
        if random.random() < 0.8:
            super().edit_graph()
        elif "duplicate" in self.pipeline.nodes:
            self.pipeline.submit_change({}, ["duplicate"])
        else:
            self.pipeline.submit_change({"duplicate": self.define_emitter(random.choice(["out", "new"]), "shared")})

    def list_tasks(self) -> list[Task]:
        return [self.run_edits, self.create_source().send_requests, self.create_source("other").send_requests]


class StalledSink(Scenario):
    """An emitter is reformatted, moved, rerouted, renamed, removed and added while its sink stalls."""

    name = "stalled"
    _emitter_numbers = itertools.count()

    def generate_nodes(self) -> dict[str, Json]:
        return {
            "in": define_ingestor(2),
            "mark": define_junction("in", generate_filter(), generate_marker("m")),
            "buffer": generate_relay("mark"),
            "sibling": self.define_emitter("sibling", "buffer"),
        }

    def edit_graph(self) -> None:
        name = next((name for name in self.pipeline.nodes if name.startswith("slow")), None)
        new_name = f"slow{next(self._emitter_numbers)}"
        destination = random.choice(["stalling", "stalling", "healthy"])
        emitter = self.define_emitter(destination, random.choice(["in", "mark", "buffer"]), format=choose_format())
        action = random.choice(["edit", "edit", "rename", "remove", "upstream", "upstream"])
        if not name or action == "edit":
            self.pipeline.submit_change({name or new_name: emitter})
        elif action == "upstream":
            super().edit_graph()
        else:
            self.pipeline.submit_change({new_name: self.pipeline.nodes[name]} if action == "rename" else {}, [name])

    def list_tasks(self) -> list[Task]:
        return [*super().list_tasks(), self._run_stalls]

    def _run_stalls(self) -> None:
        while not self.context.stopped.wait(random.uniform(5, 15)):
            with self.context.sink.stall_destination(
                self.pipeline.name, "stalling", random.choice(["withhold", "refuse"])
            ):
                self.context.stopped.wait(random.choice([5, 10, 30]))


class Reroutes(StalledSink):
    """All keys move between two emitters of one sink, which stalls."""

    name = "reroute"

    def generate_nodes(self) -> dict[str, Json]:
        routes = [{"name": "moved", "when": random.choice(["v + 1 > 0", "0 > v"])}]
        return {
            "in": define_ingestor(2),
            "split": define_junction("in", generate_marker("s")) | {"routes": routes},
            "first": self.define_emitter("stalling", "split:default", format=choose_format()),
            "second": self.define_emitter("stalling", "split:moved", format=choose_format()),
        }

    def edit_graph(self) -> None:
        Scenario.edit_graph(self)


class FullBacklog(StalledSink):
    """The stalls fill the ingestor's maxBacklog, and its schema gains and loses an optional field."""

    name = "full"
    is_timed = False

    def generate_fields(self) -> Json:
        return {"padding": random.randbytes(100).hex()}

    def generate_nodes(self) -> dict[str, Json]:
        ingestor = define_ingestor(2, padding="string", **{f"extra{random.randrange(9)}": "int?"})
        return super().generate_nodes() | {"in": ingestor | {"maxBacklog": "16KiB"}}

    def edit_graph(self) -> None:
        if random.random() < 0.3:
            self.pipeline.submit_change({"in": self.generate_nodes()["in"]})
        else:
            super().edit_graph()


class KeyedState(Scenario):
    """Deduplication, keyed state before a failing step, a lookup and an explode."""

    name = "state"

    def generate_fields(self) -> Json:
        return {"second": int(get_time()) % 10**6 - random.randrange(8)}

    def generate_nodes(self) -> dict[str, Json]:
        variables = {
            "count": {"initial": 0, "update": "state.count + 1"},
            "total": {"initial": 0, "update": f"state.total + v * {random.randrange(1, 9)}"},
        }
        counting: list[Json] = [{"state": variables}, {"set": {"count": "state.count", "total": "state.total"}}]
        failing = {"set": {"quotient": f"1000 / (v % {random.randrange(30, 60)})"}}
        deduplicate = {"deduplicate": {"fields": ["k", "second"], "within": "7d"}}
        lookup = {"table": self._upload_table(), "key": "v % 10", "keyColumn": "digit", "fields": {"price": "int"}}
        lookup["onMissing"] = random.choice(["keep", "drop", "fail"])
        explode = {"values": random.choice(["[v]", "[v, n]"]), "as": "element", "index": "position"}
        return {
            "in": define_ingestor(second="int"),
            "buffer": generate_relay("in"),
            "unique": define_junction("buffer", generate_filter(), deduplicate),
            "count": define_junction(random.choice(["in", "buffer", "unique"]), *counting, failing),
            "expand": define_junction("count", {"lookup": lookup}, {"explode": explode}),
            "unique-out": self.define_emitter("unique", "unique"),
            "count-out": self.define_emitter("count", "count", format=choose_format()),
            "expand-out": self.define_emitter("expand", "expand"),
        }

    def edit_graph(self) -> None:
        if random.random() < 0.03:
            self.pipeline.submit_change({"count": self.pipeline.nodes["count"]}, reset_state=True)
        else:
            super().edit_graph()

    def _upload_table(self) -> str:
        prices = {digit: random.randrange(1000) for digit in random.sample(range(10), 9)}
        text = "digit,price\n" + "".join(f"{digit},{price}\n" for digit, price in prices.items())
        attempts = self.context.api.call_with_retries("PUT", "/v1/tables", text.encode(), {"Content-Type": "text/csv"})
        name: str = attempts[-1]["body"]["table"]
        self.context.history.write_event(self.pipeline.name, "table", name=name, text=text)
        return name


class Windows(Scenario):
    """Windows with late records, split by changes."""

    name = "window"
    is_timed = False

    def generate_fields(self) -> Json:
        # A day in the past, so that no clock step of a server exceeds maxClockSkew.
        event_time = get_time() - 86400 - random.expovariate(1)
        return {"t": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(event_time))}

    def generate_nodes(self) -> dict[str, Json]:
        aggregates = {"total": {"sum": "v"}, "lowest": {"min": "v"}, "highest": {"max": "n"}}
        window = {"time": "t", "size": "2s", "lateness": "1s", "idleTimeout": "7d", "aggregates": aggregates}
        return {
            "in": define_ingestor(t="timestamp"),
            "window": define_junction("in", {"window": window}, generate_marker("w")),
            "mark": define_junction("window", generate_marker("m")),
            "out": self.define_emitter("out", "mark", format=choose_format()),
        }
