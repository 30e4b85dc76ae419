"""The base of all scenarios, and builders of node definitions."""

import random
from abc import ABC, abstractmethod
from collections.abc import Callable

from history import Json, get_time
from recording.context import Context
from recording.pipeline import Pipeline
from recording.sources import Source

Task = Callable[[], None]

# No edit starts in the first seconds of each period, which gives P9 and P11 their baseline.
BASELINE_PERIOD_SECONDS = 23
BASELINE_SECONDS = 5


def define_ingestor(partition_count: int = 3, **extra_fields: str) -> Json:
    schema = {"k": "string", "n": "int", "v": "int"} | extra_fields
    return {"kind": "ingestor", "key": "k", "partitions": partition_count, "schema": schema}


def define_junction(upstream: str, *steps: Json) -> Json:
    return {"kind": "junction", "inputs": [upstream], "steps": list(steps)}


def generate_relay(*inputs: str) -> Json:
    return {"kind": "relay", "inputs": list(inputs), "durability": random.choice(["derived", "replicated"])}


def generate_marker(field: str) -> Json:
    """Returns a step whose result shows which version of a junction processed a record."""
    return {"set": {field: f"v + {random.randrange(10**6)}"}}


def generate_filter() -> Json:
    return {"filter": f"v % {random.randrange(4, 12)} != 1"}


def choose_format() -> str:
    return random.choice(["json", "csv"])


class Scenario(ABC):
    """One pipeline with its sources and its operator."""

    name: str
    # Whether sources and sinks are prompt, so that the latency is the cluster's.
    is_timed = True

    def __init__(self, context: Context) -> None:
        self.context = context
        self.pipeline = Pipeline(context, self.name)

    @abstractmethod
    def generate_nodes(self) -> dict[str, Json]:
        """Returns a random version of the pipeline. Any mix of nodes from such versions must be valid."""

    def generate_fields(self) -> Json:
        """Returns a record's fields other than k, n and v."""
        return {}

    def list_tasks(self) -> list[Task]:
        """Returns the functions to run, each on its own thread, until the context is stopped."""
        return [self.run_edits, self.create_source().send_requests, self.create_source().send_requests]

    def edit_graph(self) -> None:
        """Regenerates some nodes. Some of the changes are invalid, and some are rolled back at once."""
        nodes, previous_nodes = self.generate_nodes(), self.pipeline.nodes
        names = [
            name for name, node in nodes.items() if node["kind"] != "ingestor" and node != previous_nodes.get(name)
        ]
        puts = {name: nodes[name] for name in random.sample(names, min(len(names), random.choice([1, 1, 2, 12])))}
        if random.random() < 0.1:
            self.pipeline.submit_change(puts | {"invalid": self.define_emitter("invalid", "absent")}, valid=False)
        elif puts and self.pipeline.submit_change(puts) and random.random() < 0.15:
            self.pipeline.submit_change({name: previous_nodes[name] for name in puts})

    def wait_for_next_edit(self) -> None:
        self.context.stopped.wait(random.uniform(0.2, 4))

    def run_edits(self) -> None:
        while not self.context.stopped.is_set():
            if get_time() % BASELINE_PERIOD_SECONDS > BASELINE_SECONDS:
                self.edit_graph()
            self.wait_for_next_edit()

    def record_final_state(self) -> None:
        self.pipeline.record_dead_letters()
        self.pipeline.record_graph()

    def create_source(self, ingestor: str = "in") -> Source:
        return Source(self.context, self.pipeline.name, ingestor, self.generate_fields)

    def define_emitter(self, destination: str, *inputs: str, **properties: str) -> Json:
        address = f"{self.context.network.host}:{self.context.sink.server_address[1]}"
        sink = {"type": "http", "url": f"http://{address}/{self.pipeline.name}/{destination}"}
        return {"kind": "emitter", "inputs": list(inputs), "sink": sink, **properties}
