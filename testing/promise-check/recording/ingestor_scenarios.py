"""Scenarios that alter, replace, delete and add their ingestor, preferably just after a server has failed."""

import random
import time
from abc import abstractmethod

from history import Json
from recording.scenario import Scenario, Task, define_ingestor, define_junction, generate_marker


class IngestorScenario(Scenario):
    is_timed = False
    actions = ("edit", "replace", "delete")

    @abstractmethod
    def generate_ingestor(self) -> Json:
        """Returns a random version of the ingestor."""

    def generate_nodes(self) -> dict[str, Json]:
        # "raw" shows the id and revision of every accepted record, also of one without a receipt.
        return {
            "in": self.generate_ingestor(),
            "raw": self.define_emitter("raw", "in"),
            "mark": define_junction("in", generate_marker("m")),
            "out": self.define_emitter("out", "mark"),
        }

    def wait_for_next_edit(self) -> None:
        self.context.monitor.wait_for_fault(random.uniform(2, 8))

    def edit_graph(self) -> None:
        action = random.choice(self.actions)
        if action == "edit":
            super().edit_graph()
        elif action == "delete":
            self.pipeline.require_change({}, self.pipeline.nodes)
            time.sleep(random.uniform(0, 3))
            self.pipeline.require_change(self.generate_nodes())
        else:
            self.pipeline.submit_change({"in": self.generate_ingestor()}, ["in"] if action == "replace" else [])

    def list_tasks(self) -> list[Task]:
        return [self.run_edits, *(self.create_source().send_requests_with_late_retries for _ in range(4))]


class SchemaChanges(IngestorScenario):
    name = "schema"
    actions = ("alter", "alter", "replace")

    def generate_ingestor(self) -> Json:
        return define_ingestor(4, **random.choice([{"a": "int"}, {"b": "int"}, {"a": "int?", "b": "int?"}]))

    def generate_fields(self) -> Json:
        schema = self.pipeline.nodes["in"]["schema"]
        return {random.choice([field for field in ("a", "b") if field in schema]): 1}


class Replacements(IngestorScenario):
    name = "replace"
    actions = ("replace", "replace", "delete")

    def generate_ingestor(self) -> Json:
        return define_ingestor(random.choice([3, 4, 4, 4]))
