"""Compares deliveries with the reference's outputs (P1, P3, P4, P5), and checks their order (P6, P8)."""

from collections import defaultdict

from history import Json
from verification.reference import Evaluator, Output
from verification.report import Report
from verification.revisions import Flow, Revisions, RevisionTimeline
from verification.windows import remove_junction_key


def check_deliveries(outputs: list[Output], deliveries: list[Json], report: Report) -> None:
    """Also sets delivery_index and delivery_time of the outputs."""
    expected_outputs: dict[tuple[str, str], Output] = {}
    for each in outputs:
        if expected_outputs.setdefault((each.destination, each.id), each) is not each:
            report.add_violation("P4", "Two records share an id", destination=each.destination, id=each.id)
    first_copies: dict[tuple[str, str], Json] = {}
    for index, (delivery, row) in enumerate((each, row) for each in deliveries for row in each["rows"]):
        key = delivery["destination"], remove_junction_key(row["_id"])
        details = {"destination": delivery["destination"], "time": delivery["time"], "row": row}
        output = expected_outputs.get(key)
        if not output:
            report.add_violation("P1", "A sink received a row that no accepted record explains", **details)
            continue
        first_copy = first_copies.setdefault(key, row)
        if delivery["format"] != output.format:
            report.add_violation("P3", "An output lacks the format of its revision", **details)
        elif first_copy != row:
            report.add_violation("P4", "Two copies of an output differ", **details, first_copy=first_copy)
        elif first_copy is row and not _has_fields(row, output.fields):
            report.add_violation("P5", "An output differs from the reference", **details, expected=output.fields)
        if delivery["acknowledged"] and output.delivery_index is None:
            output.delivery_index, output.delivery_time = index, delivery["time"]
            report.add_count(f"outputs: {output.destination.partition(':')[0]}")
        elif delivery["acknowledged"]:
            report.add_count("outputs delivered again")
    for each in outputs:
        if each.is_required and each.delivery_index is None:
            details = {"destination": each.destination, "id": each.id, "revision": each.record.revision_number}
            details |= {"time": each.record.request["start"], "expected": each.fields}
            report.add_violation("P1", "An output is missing", **details)


def check_order(outputs: list[Output], revisions: Revisions, evaluator: Evaluator, report: Report) -> None:
    """Changes the state of the evaluator's junctions."""

    def are_concurrent(first: Output, second: Output) -> bool:
        """Returns whether one revision sends the two records through both emitters."""
        for revision in revisions:
            if first.revision.number <= revision.number <= second.revision.number:
                emitters = {
                    each.node
                    for record in (first.record, second.record)
                    for each in evaluator.evaluate_record(record, revision)
                    if each.destination == first.destination
                }
                if {first.node, second.node} <= emitters:
                    return True
        return False

    # For each ingestor, key and destination, each emitter's highest n and its output.
    latest_outputs: defaultdict[tuple[str, str, str], dict[str, tuple[int, Output]]] = defaultdict(dict)
    delivered_outputs = {
        each.delivery_index: each for each in outputs if each.is_ordered and each.delivery_index is not None
    }
    first_outputs: dict[tuple[str, str], Output] = {}
    for _, output in sorted(delivered_outputs.items()):
        record = output.record
        is_first_of_record = first_outputs.setdefault((output.destination, record.id), output) is output
        number = record.fields["n"]
        latest = latest_outputs[record.ingestor, record.fields["k"], output.destination]
        for other_number, other in latest.values():
            if number >= other_number:
                continue
            if not is_first_of_record and other.node != output.node and are_concurrent(output, other):
                report.add_count("outputs that followed later ones of a concurrent emitter")
                continue
            details = {"destination": output.destination, "id": output.id, "revision": record.revision_number}
            details |= {"n": number, "earlier_delivered_n": other_number, "time": output.delivery_time}
            report.add_violation("P8", "First deliveries of a key are out of order", **details)
        if output.node not in latest or number > latest[output.node][0]:
            latest[output.node] = number, output


def check_atomic_activation(outputs: list[Output], revisions: Revisions, report: Report) -> None:
    """Once a sink has seen a change, each ingestor in its scope must apply it to records sent afterwards."""
    outputs_by_revision = defaultdict(list)
    for output in outputs:
        outputs_by_revision[revisions.get_revision(output.record.revision_number)].append(output)
    first_times: defaultdict[Flow, float] = defaultdict(lambda: float("inf"))
    sightings = defaultdict(list)
    for revision in reversed(revisions):
        for output in outputs_by_revision[revision]:
            flow = output.record.ingestor, output.node
            first_times[flow] = min(first_times[flow], output.delivery_time)
        for ingestor in {ingestor for ingestor, _ in revision.scope}:
            sightings[ingestor].append((min(first_times[flow] for flow in revision.scope), revision.number))
    timelines = {ingestor: RevisionTimeline(events) for ingestor, events in sightings.items()}
    for record in (output.record for output in outputs):
        seen_number = timelines[record.ingestor].get_highest_number(record.request["start"])
        if record.revision_number < seen_number:
            details = {"id": record.id, "revision": record.revision_number, "seen_revision": seen_number}
            report.add_violation("P6", "A record lacks a change that a sink had seen before it was sent", **details)


def _has_fields(row: Json, expected_fields: Json) -> bool:
    """Compares values in their CSV form, in which null is empty."""
    names = row.keys() - {"_id", "_revision", "partial"} | expected_fields.keys()
    return all(_format_cell(row.get(name)) == _format_cell(expected_fields.get(name)) for name in names)


def _format_cell(value: object) -> str:
    return "" if value is None else str(value).lower() if isinstance(value, bool) else str(value)
