"""Stateful junctions whose input order is not the send order: behind a keyed relay, and with replayed records.

Such a junction outputs its count of each key's records as ARRIVAL_FIELD. The reference evaluates the records in that
order, so the counts must be consecutive, and each total must cover exactly the records that arrived before it.
"""

import dataclasses
import math

from history import ARRIVAL_FIELD, DEAD_LETTER_PREFIX, Events, Json, get_destination
from verification.records import Record
from verification.reference import Evaluator, Output
from verification.report import Report
from verification.revisions import Revisions


def find_arrivals(deliveries: list[Json]) -> dict[int, Json]:
    """Returns the first row with ARRIVAL_FIELD for each n."""
    rows = (row for delivery in reversed(deliveries) for row in reversed(delivery["rows"]))
    return {int(row["n"]): row for row in rows if ARRIVAL_FIELD in row}


def evaluate_arrivals(
    records: list[Record], events: Events, revisions: Revisions, evaluator: Evaluator, report: Report
) -> list[Output]:
    arrivals = find_arrivals(events["delivery"])

    def get_arrival_index(record: Record) -> float:
        return float(arrivals.get(record.fields["n"], {}).get(ARRIVAL_FIELD, math.inf))

    outputs = []
    for record in sorted(records, key=get_arrival_index):
        results = list(evaluator.evaluate_record(record, revisions.get_revision(record.revision_number)))
        counted = [each for each in results if not each.destination.startswith(DEAD_LETTER_PREFIX)]
        for replay in events["stateful_replay"]:
            if not replay["revisions"][0] <= record.revision_number < replay["revisions"][1]:
                continue
            if not counted:
                number = max(int(arrivals.get(record.fields["n"], {}).get("_revision", 0)), replay["revisions"][1])
                appended = evaluator.evaluate_record(record, revisions.get_revision(number))
                results += [dataclasses.replace(each, is_ordered=False) for each in appended]
                report.add_count("records replayed into a stateful junction")
            elif emitter := replay["emitter"]:
                sink = next(each.nodes[emitter]["sink"] for each in revisions if emitter in each.nodes)
                results.append(
                    dataclasses.replace(counted[0], node=emitter, destination=get_destination(sink), is_ordered=False)
                )
                report.add_count("retained outputs replayed")
        outputs += results
    _check_state_order(outputs, report)
    return outputs


def _check_state_order(outputs: list[Output], report: Report) -> None:
    """outputs must be in the order of arrival. The field g is the relay's key, if any."""
    last_numbers: dict[tuple[str, int | None], int] = {}
    for output in outputs:
        if output.is_ordered and ARRIVAL_FIELD in output.fields:
            key, number = (output.fields["k"], output.fields.get("g")), output.fields["n"]
            if number < last_numbers.get(key, 0):
                details = {"id": output.id, "n": number, "earlier_counted_n": last_numbers[key]}
                report.add_violation("P8", "Keyed state saw the records of a key out of order", **details)
            last_numbers[key] = number
