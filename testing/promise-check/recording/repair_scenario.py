"""Runs each repair command in turn, on a junction and an emitter created for it."""

import itertools
import random
import time

from history import Json, get_time
from recording.scenario import Scenario, define_ingestor, define_junction, generate_marker

COMMANDS = (
    "backlog/redirect",
    "redirectBacklog",
    "replay",
    "backlog/reprocess",
    "dead-letters/replay",
    "backlog/discard",
    "pause",
)


class Repairs(Scenario):
    name = "repair"
    is_timed = False
    _repair_numbers = itertools.count()

    def generate_nodes(self) -> dict[str, Json]:
        return {"in": define_ingestor(2), "sibling": self.define_emitter("sibling", "in")}

    def edit_graph(self) -> None:
        number = next(self._repair_numbers)
        command, junction, emitter = COMMANDS[number % len(COMMANDS)], f"junction{number}", f"emitter{number}"
        nodes = {junction: define_junction("in", generate_marker("m")), emitter: self.define_emitter(emitter, junction)}
        if command == "pause":
            self._apply_and_wait(nodes)
            self._run_command("pause", emitter, {})
            self._apply_and_wait({junction: define_junction("in", generate_marker("m"))})
            self._run_command("resume", emitter, {})
        elif "backlog" in command.lower():
            self._repair_backlog(command, junction, emitter, nodes)
        else:
            self._replay_records(command, junction, emitter, nodes)
        self.pipeline.require_change({}, nodes)

    def _repair_backlog(self, command: str, junction: str, emitter: str, nodes: dict[str, Json]) -> None:
        wrong_nodes = {
            junction: define_junction("in", generate_marker("m")),
            emitter: self.define_emitter(f"wrong-{emitter}", junction, format="csv"),
        }
        with self.context.sink.stall_destination(self.pipeline.name, f"wrong-{emitter}", "refuse"):
            is_change = command == "redirectBacklog"
            revisions = [self._apply_and_wait(wrong_nodes), self._apply_and_wait(nodes, redirect_backlog=is_change)]
            request: Json = {"beforeRevision": revisions[1]}
            if command != "backlog/discard":
                request["idSuffix"] = ""
            # A command must be refused if it would reorder, unless it is told to.
            is_ordered = is_change or self._run_command(command, emitter, request) is not None
            if not is_ordered and command != "backlog/discard":
                self._run_command(command, emitter, request | {"allowReorder": True})
            self._record_repair(command, emitter, revisions, complete=True, ordered=is_ordered)
            self.pipeline.wait_for_state(revisions[1], "retired")

    def _replay_records(self, command: str, junction: str, emitter: str, nodes: dict[str, Json]) -> None:
        wrong_step = {"filter": "v % 3 != 0" if command == "replay" else "6 / (v % 3) > 0"}
        wrong_junction = define_junction("in", wrong_step, *nodes[junction]["steps"])
        revisions = [self._apply_and_wait(nodes | {junction: wrong_junction}), self._apply_and_wait(nodes)]
        self.pipeline.wait_for_state(revisions[1], "retired")
        request: Json = {"id": f"{self.pipeline.name}-{emitter}"}
        if command == "replay":
            request |= {"fromRevision": revisions[0], "beforeRevision": revisions[1]}
            while (response := self._run_command(command, emitter, request)) and "next" in response:
                request["next"] = response["next"]
        else:
            while (response := self._run_command(command, junction, request)) and response["records"]:
                request["after"] = response["next"]
            self.pipeline.record_dead_letters([junction])
            self._run_command("dead-letters/purge", junction, {})
        self._record_repair(command, emitter, revisions, complete=response is not None)

    def _apply_and_wait(self, nodes: dict[str, Json], *, redirect_backlog: bool = False) -> int:
        """Commits a revision and lets it accept some records."""
        revision = self.pipeline.require_change(nodes, redirect_backlog=redirect_backlog)
        time.sleep(random.uniform(1, 3))
        return revision

    def _run_command(self, command: str, node: str, request: Json) -> Json | None:
        start = get_time()
        path = f"/v1/nodes/{self.pipeline.name}.{node}/{command}"
        attempt = self.context.api.call_with_retries("POST", path, request, timeout=10)[-1]
        self.context.history.write_event(
            self.pipeline.name, "command", command=command, node=node, **attempt | {"start": start}
        )
        return attempt["body"] if attempt["status"] == 200 else None

    def _record_repair(self, command: str, emitter: str, revisions: list[int], **outcome: bool) -> None:
        self.context.history.write_event(
            self.pipeline.name, "repair", command=command, emitter=emitter, revisions=revisions, **outcome
        )
