"""The revisions of one pipeline and their scopes, computed from the submitted operations alone."""

import bisect
import graphlib
import itertools
import json
from dataclasses import dataclass, field
from functools import cached_property

from history import Json

Flow = tuple[str, str]  # The names of an ingestor and of a node.

UNSIGNED_PROPERTIES = ("description", "inputs", "maxBacklog", "source")
SIGNED_SOURCE_PROPERTIES = ("identity", "options")
DEFAULT_PROPERTIES = {"format": "json", "durability": "derived"}


def get_node_name(reference: str) -> str:
    """Returns NODE for [PIPELINE.]NODE[:ROUTE]."""
    return reference.partition(":")[0].rpartition(".")[2]


@dataclass(eq=False)
class Revision:
    number: int = 0
    submit_time: float = 0.0
    active_time: float = 0.0
    nodes: dict[str, Json] = field(default_factory=dict)
    # For each node, the revision that created it or reset its state.
    identities: dict[str, int] = field(default_factory=dict)
    scope: set[Flow] = field(default_factory=set)
    previous: "Revision | None" = field(default=None, repr=False)

    @cached_property
    def topological_order(self) -> list[str]:
        upstreams = {name: map(get_node_name, node.get("inputs", [])) for name, node in self.nodes.items()}
        return list(graphlib.TopologicalSorter(upstreams).static_order())

    @cached_property
    def signatures(self) -> dict[Flow, int]:
        """For each flow, a hash of the identity and logic of every node and edge on its paths."""
        signatures: dict[Flow, int] = {}
        ingestors = [name for name, node in self.nodes.items() if node["kind"] == "ingestor"]
        for ingestor, name in itertools.product(ingestors, self.topological_order):
            node = DEFAULT_PROPERTIES | self.nodes[name]
            flows = [(each, (ingestor, get_node_name(each))) for each in node.get("inputs", [])]
            inputs = tuple((each, signatures[flow]) for each, flow in flows if flow in signatures)
            if inputs or name == ingestor:
                logic = {key: value for key, value in node.items() if key not in UNSIGNED_PROPERTIES}
                source = self.nodes[name].get("source", {})
                logic |= {f"source.{key}": source[key] for key in SIGNED_SOURCE_PROPERTIES if key in source}
                signatures[ingestor, name] = hash((self.identities[name], json.dumps(logic, sort_keys=True), inputs))
        return signatures

    def accepts_record(self, ingestor: str, record: Json) -> bool:
        schema = self.nodes.get(ingestor, {}).get("schema", {})
        required_fields = {name for name, field_type in schema.items() if not field_type.endswith("?")}
        return required_fields <= record.keys() <= set(schema)

    def apply_change(self, number: int, change: Json) -> "Revision":
        times = change["attempts"][0]["start"], change["active_time"] or float("inf")
        result = Revision(number, *times, dict(self.nodes), dict(self.identities), previous=self)
        for operation in change["operations"]:
            name = get_node_name(operation["node"])
            if operation["op"] == "delete":
                del result.nodes[name], result.identities[name]
                continue
            if name not in result.nodes or operation.get("resetState"):
                result.identities[name] = number
            result.nodes[name] = operation["definition"]
        result.scope = {flow for flow, _ in self.signatures.items() ^ result.signatures.items()}
        return result


class Revisions(list[Revision]):
    """In ascending order, from the empty revision 0."""

    def __init__(self, changes: list[Json], revision_by_change_id: dict[str, int]) -> None:
        super().__init__([Revision()])
        committed = {revision_by_change_id[each["id"]]: each for each in changes if each["id"] in revision_by_change_id}
        for number in sorted(committed):
            self.append(self[-1].apply_change(number, committed[number]))
        self._numbers = [revision.number for revision in self]

    def get_revision(self, number: int) -> Revision:
        """Returns the pipeline as of a revision of the whole graph."""
        return self[bisect.bisect(self._numbers, number) - 1]


class RevisionTimeline:
    """Maps a time to the highest revision number that an earlier event carries."""

    def __init__(self, times_and_numbers: list[tuple[float, int]]) -> None:
        events = sorted([(0.0, 0), *times_and_numbers])
        self._times = [time for time, _ in events]
        self._numbers = list(itertools.accumulate((number for _, number in events), max))

    def get_highest_number(self, time: float) -> int:
        return self._numbers[bisect.bisect(self._times, time) - 1]
