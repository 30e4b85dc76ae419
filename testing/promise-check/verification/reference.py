"""The reference evaluation: the outputs that accepted records must produce under their revisions."""

import itertools
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from history import DEAD_LETTER_PREFIX, REJECTION_DIVISOR, Events, Json, get_destination
from verification.edges import list_edges
from verification.records import Record
from verification.revisions import Revision, Revisions
from verification.steps import Junction, Row, parse_table


@dataclass(slots=True)
class Output:
    record: Record
    revision: Revision
    node: str
    destination: str
    format: str
    id: str
    fields: Json
    is_required: bool = True
    is_ordered: bool = True
    # The index, among all rows of the pipeline, and the time of the first acknowledged delivery.
    delivery_index: int | None = None
    delivery_time: float = float("inf")


class Evaluator:
    def __init__(self, pipeline: str, revisions: Revisions, events: Events) -> None:
        self._pipeline = pipeline
        self._revisions = revisions
        tables = {event["name"]: parse_table(event["text"]) for event in events["table"]}
        self._junctions: defaultdict[tuple[str, int], Junction] = defaultdict(lambda: Junction(tables))

    def evaluate_records(self, records: list[Record]) -> Iterator[Output]:
        """Evaluates each key's records in send order, and splits open windows at changes."""
        records_by_revision = defaultdict(list)
        for record in sorted(records, key=lambda record: record.fields["n"]):
            records_by_revision[self._revisions.get_revision(record.revision_number)].append(record)
        last_records: dict[str, Record] = {}
        for previous, revision in itertools.pairwise(self._revisions):
            for name in {name for _, name in revision.scope} & previous.nodes.keys():
                for row in self._junctions[name, previous.identities[name]].split_windows(previous.nodes[name]):
                    yield from self._propagate_row(last_records[row.fields["k"]], previous, name, row)
            for record in records_by_revision[revision]:
                last_records[record.fields["k"]] = record
                yield from self.evaluate_record(record, revision)

    def evaluate_record(self, record: Record, revision: Revision) -> Iterator[Output]:
        return self._propagate_row(record, revision, record.ingestor, Row(record.fields, record.id))

    def _propagate_row(self, record: Record, revision: Revision, first_node: str, first_row: Row) -> Iterator[Output]:
        rows_by_node = {first_node: [first_row]}
        for name, edges in list_edges(self._pipeline, revision, first_node).items():
            node = revision.nodes[name]
            rows = [
                Row(row.fields, row.id + edge.id_suffix)
                for edge in edges
                for row in rows_by_node[edge.upstream]
                if edge.route in ("", row.route)
            ]
            rows_by_node[name] = []
            for row in rows:
                if node["kind"] == "emitter":
                    yield from _emit_row(record, revision, name, row)
                elif node["kind"] == "relay":
                    rows_by_node[name].append(row)
                elif (results := self._junctions[name, revision.identities[name]].process_row(node, row)) is None:
                    yield _create_dead_letter(record, revision, name, row)
                else:
                    rows_by_node[name] += results


def _emit_row(record: Record, revision: Revision, name: str, row: Row) -> Iterator[Output]:
    node = revision.nodes[name]
    is_rejected = node.get("onReject") == "deadLetter" and row.fields["v"] % REJECTION_DIVISOR == 0
    sink = get_destination(node["sink"]), node.get("format", "json")
    yield Output(record, revision, name, *sink, row.id, row.fields, is_required=not is_rejected)
    if is_rejected:
        yield _create_dead_letter(record, revision, name, row)


def _create_dead_letter(record: Record, revision: Revision, node: str, row: Row) -> Output:
    destination = DEAD_LETTER_PREFIX + node
    return Output(record, revision, node, destination, "json", row.id, row.fields, is_ordered=False)
