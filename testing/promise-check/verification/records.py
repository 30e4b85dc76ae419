"""Finds the id and revision of every accepted record: in a receipt, or else at a sink."""

from collections import defaultdict
from dataclasses import dataclass

from history import Events, Json


@dataclass(slots=True)
class Record:
    """One acceptance of a sent record. A record that was appended twice has two."""

    request: Json
    fields: Json
    scheduled_time: float
    id: str
    revision_number: int
    # When a receipt or a sink first showed this id and revision.
    first_seen_time: float

    @property
    def ingestor(self) -> str:
        return str(self.request["ingestor"])


def find_accepted_records(events: Events) -> dict[int, list[Record]]:
    """Returns the acceptances of each sent record, by its field n."""
    sightings: defaultdict[int, dict[tuple[str, int], float]] = defaultdict(dict)

    def add_sighting(number: int, receipt: tuple[str, int], time: float) -> None:
        sightings[number][receipt] = min(time, sightings[number].get(receipt, time))

    for request in events["request"]:
        for attempt in request["attempts"]:
            for fields, receipt in zip(request["records"], attempt["body"].get("receipts", []), strict=False):
                add_sighting(fields["n"], (receipt["id"], receipt["revision"]), attempt["end"])
    for delivery in events["delivery"]:
        for row in delivery["rows"]:
            if "n" in row and "windowStart" not in row:  # A window has the revision of its emission.
                add_sighting(int(row["n"]), (row["_id"].partition("/")[0], int(row["_revision"])), delivery["time"])
    return {
        fields["n"]: [Record(request, fields, scheduled, *each, time) for each, time in sightings[fields["n"]].items()]
        for request in events["request"]
        for fields, scheduled in zip(request["records"], request["scheduled_times"], strict=True)
    }
