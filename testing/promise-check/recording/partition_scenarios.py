"""Scenarios that split and merge partitions under keyed state, and that aggregate by another key."""

import itertools
import random
import time

from history import ARRIVAL_FIELD, Json
from recording.context import Context
from recording.graph_scenarios import StalledSink, Windows
from recording.scenario import (
    Scenario,
    Task,
    choose_format,
    define_ingestor,
    define_junction,
    generate_marker,
    generate_relay,
    generate_totals,
)

PARTITION_COUNTS = (1, 2, 3, 4, 5, 8)
GROUP_COUNT = 5


def change_partition_count(scenario: Scenario, name: str) -> None:
    node = scenario.pipeline.nodes[name]
    count = random.choice([each for each in PARTITION_COUNTS if each != node["partitions"]])
    scenario.pipeline.submit_change({name: node | {"partitions": count}})


class Partitions(StalledSink):
    """Partitions split and merge under two chained stateful junctions, a stalling sink and late retries."""

    name = "partitions"

    def generate_nodes(self) -> dict[str, Json]:
        data_servers = [name for name, server in self.context.api.servers.items() if "data" in server["roles"]]
        pin = {"server": random.choice(data_servers)} if random.random() < 0.3 else {}
        # A second ingestor merges the logs of the junctions.
        inputs = [random.choice(["in", "buffer"]), *(["idle"] if random.random() < 0.15 else [])]
        return {
            "in": define_ingestor(),
            "idle": define_ingestor(1),
            "buffer": generate_relay("in"),
            "first": define_junction("in", *generate_totals("count", "total")) | {"inputs": inputs} | pin,
            "second": define_junction("first", *generate_totals("count2", "total2")),
            "raw": self.define_emitter("raw", "in"),
            "slow": self.define_emitter("stalling", "first"),
            "out": self.define_emitter("out", "second", format=choose_format()),
        }

    def wait_for_next_edit(self) -> None:
        self.context.monitor.wait_for_fault(random.choice([0, 2, 4, 8]))

    def edit_graph(self) -> None:
        if random.random() < 0.6:
            change_partition_count(self, "in")
        else:
            Scenario.edit_graph(self)


class PartitionRetries(Partitions):
    """The same with requests that are retried after the count has changed, or never."""

    name = "partition-retries"
    is_timed = False

    def list_tasks(self) -> list[Task]:
        return [self.run_edits, *(self.create_source().send_requests_with_late_retries for _ in range(3))]


class PartitionedWindows(Windows):
    """Only changes that keep the windows open: partition counts, edits with keepWindows and edits downstream."""

    name = "partition-window"

    def edit_graph(self) -> None:
        if random.random() < 0.6:
            change_partition_count(self, "in")
        else:
            name = random.choice(["window", "mark", "out"])
            self.pipeline.submit_change({name: self.generate_nodes()[name]}, keep_windows=name == "window")


class Rekeying(Windows):
    """Totals and windows by a group from a lookup. A new table moves keys between groups, or leaves one without."""

    name = "rekey"

    def __init__(self, context: Context) -> None:
        super().__init__(context)
        self._sources = [self.create_source(), self.create_source()]

    def generate_grouping(self) -> Json:
        keys = [key for source in self._sources for key in source.list_keys()]
        rows = [f"{key},{random.randrange(GROUP_COUNT)}\n" for key in random.sample(keys, len(keys) - 1)]
        table = self.pipeline.upload_table("k,g\n" + "".join(rows))
        return {"lookup": {"table": table, "key": "k", "fields": {"g": "int"}, "onMissing": "keep"}}

    def generate_nodes(self) -> dict[str, Json]:
        window = {"time": "t", "size": "2s", "lateness": "1s", "idleTimeout": "3s"}
        return {
            "in": define_ingestor(t="timestamp"),
            "locate": define_junction("in", self.generate_grouping(), generate_marker("m")),
            "grouped": {"kind": "relay", "inputs": ["locate"], "key": "g", "partitions": random.randint(1, 3)},
            "count": define_junction("grouped", *generate_totals(ARRIVAL_FIELD, "total")),
            "window": define_junction("grouped", {"window": window | {"aggregates": {"total": {"sum": "v"}}}}),
            "grouped-out": self.define_emitter("grouped", "grouped"),
            "count-out": self.define_emitter("count", "count", format=choose_format()),
            "window-out": self.define_emitter("group-windows", "window"),
        }

    def edit_graph(self) -> None:
        if random.random() < 0.4:
            change_partition_count(self, random.choice(["in", "grouped"]))
        else:
            super().edit_graph()

    def list_tasks(self) -> list[Task]:
        return [self.run_edits, *(source.send_requests for source in self._sources)]


class RekeyingByValue(Rekeying):
    """The group depends on the record, so that each key has records in every group."""

    name = "rekey-value"

    def generate_grouping(self) -> Json:
        return {"set": {"g": f"(v + {random.randrange(GROUP_COUNT)}) % {GROUP_COUNT}"}}


class Retention(Scenario):
    """A junction drops or fails on records before a stateful one. After a fix, they are replayed twice."""

    name = "retention"
    is_timed = False
    _replay_numbers = itertools.count()

    def generate_nodes(self) -> dict[str, Json]:
        return {
            "in": define_ingestor() | {"retention": "1d"},
            "check": define_junction("in", {"filter": "v + 1 > 0"}),
            "count": define_junction("check", *generate_totals(ARRIVAL_FIELD, "total")),
            "out": self.define_emitter("out", "count"),
        }

    def edit_graph(self) -> None:
        pipeline, emitter = self.pipeline, f"emitter{next(self._replay_numbers)}"
        command = random.choice(["replay", "dead-letters/replay"])
        wrong_junction = define_junction("in", {"filter": "v % 3 != 0" if command == "replay" else "6 / (v % 3) > 0"})
        revisions = []
        for junction in (wrong_junction, pipeline.nodes["check"]):
            revisions.append(pipeline.require_change({"check": junction}))
            self.context.monitor.wait_for_fault(random.uniform(1, 4))
            if random.random() < 0.4:
                change_partition_count(self, "in")
        # The new emitter gets the range only from the retained outputs of the stateful junction.
        pipeline.wait_for_state(pipeline.require_change({emitter: self.define_emitter(emitter, "count")}), "retired")
        pipeline.wait_for_state(revisions[1], "retired")
        for _ in range(2):
            if command == "replay":
                pipeline.replay_revisions(emitter, revisions)
            else:
                pipeline.replay_dead_letters("check")
        pipeline.record_dead_letters(["check"])
        pipeline.run_command("dead-letters/purge", "check", {})
        self.context.history.write_event(
            pipeline.name, "stateful_replay", revisions=revisions, emitter=emitter if command == "replay" else None
        )
        time.sleep(1)
        pipeline.require_change({}, [emitter])
