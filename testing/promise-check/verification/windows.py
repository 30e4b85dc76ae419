"""The reference for the window step of one key, without idle timeouts."""

import re
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from datetime import datetime

from history import Json

AGGREGATES: dict[str, Callable[[Iterable[int]], int]] = {"sum": sum, "min": min, "max": max}


@dataclass
class KeyWindows:
    watermark: float = 0
    # By start, the id of the first record and all records.
    open_windows: dict[int, tuple[str, list[Json]]] = field(default_factory=dict)
    split_starts: set[int] = field(default_factory=set)

    def add_record(self, step: Json, record_id: str, record: Json) -> list[tuple[str, Json]]:
        """Returns the id and the fields of each output."""
        event_time = int(datetime.fromisoformat(record[step["time"]]).timestamp())
        size = _parse_seconds(step["size"])
        start = event_time - event_time % size
        if start + size <= self.watermark:
            return [(f"{record_id}/late", _aggregate_window(step, start, [record]) | {"partial": True})]
        self.watermark = max(self.watermark, event_time - _parse_seconds(step["lateness"]))
        _, records = self.open_windows.setdefault(start, (record_id, []))
        records.append(record)
        return [self._close_window(step, each) for each in sorted(self.open_windows) if each + size <= self.watermark]

    def split_windows(self, step: Json) -> list[tuple[str, Json]]:
        self.split_starts.update(self.open_windows)
        return [self._close_window(step, start) for start in sorted(self.open_windows)]

    def _close_window(self, step: Json, start: int) -> tuple[str, Json]:
        first_id, records = self.open_windows.pop(start)
        # "partial" must be true for a part of a split window, and may be true for any other.
        partial = {"partial": True} if start in self.split_starts else {}
        return f"{first_id}/w", _aggregate_window(step, start, records) | partial


def remove_junction_key(output_id: str) -> str:
    """Removes the part of a window's id that identifies its junction, which clients cannot predict."""
    return re.sub(r"~[-\w]+", "", output_id)


def _aggregate_window(step: Json, start: int, records: list[Json]) -> Json:
    output = records[0] | {"recordCount": len(records)}
    for name, seconds in (("windowStart", start), ("windowEnd", start + _parse_seconds(step["size"]))):
        output[name] = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(seconds))
    for name, aggregate in step["aggregates"].items():
        [(function, argument)] = aggregate.items()
        output[name] = AGGREGATES[function](record[argument] for record in records)
    return output


def _parse_seconds(duration: str) -> int:
    return int(duration.removesuffix("s"))
