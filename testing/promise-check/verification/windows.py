"""The reference for the window step of one key, without idle timeouts."""

import re
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from datetime import datetime

from history import Json

WindowPart = tuple[int, int]  # The n of its first record, and its record count.

# Stands for the id of a window that a change splits, which is unspecified.
SPLIT_SUFFIX = "/split"
AGGREGATES: dict[str, Callable[[Iterable[int]], int]] = {"sum": sum, "min": min, "max": max}


@dataclass
class KeyWindows:
    # The documents do not say after which record a change splits a window, so the reference adopts the split points
    # that a sink has shown. The parts must still be disjoint, complete and correctly aggregated.
    observed_parts: set[WindowPart]
    watermark: float = 0
    open_windows: dict[int, list[Json]] = field(default_factory=dict)
    split_starts: set[int] = field(default_factory=set)

    def add_record(self, step: Json, record: Json) -> list[tuple[str, Json]]:
        """Returns the id suffix and the fields of each output."""
        event_time = int(datetime.fromisoformat(record[step["time"]]).timestamp())
        size = _parse_seconds(step["size"])
        start = event_time - event_time % size
        if start + size <= self.watermark:
            return [("/late", _aggregate_window(step, start, [record]) | {"partial": True})]
        self.watermark = max(self.watermark, event_time - _parse_seconds(step["lateness"]))
        split_starts = [
            each
            for each, records in self.open_windows.items()
            if (each == start or each + size <= self.watermark)
            and (records[0]["n"], len(records)) in self.observed_parts
        ]
        outputs = [(SPLIT_SUFFIX, fields) for fields in self.split_windows(step, split_starts)]
        self.open_windows.setdefault(start, []).append(record)
        closed_starts = sorted(each for each in self.open_windows if each + size <= self.watermark)
        return outputs + [(f"/w{index}", self._close_window(step, each)) for index, each in enumerate(closed_starts)]

    def split_windows(self, step: Json, starts: list[int]) -> list[Json]:
        self.split_starts.update(starts)
        return [self._close_window(step, start) for start in starts]

    def _close_window(self, step: Json, start: int) -> Json:
        # "partial" must be true for a part of a split window, and may be true for any other.
        partial = {"partial": True} if start in self.split_starts else {}
        return _aggregate_window(step, start, self.open_windows.pop(start)) | partial


def is_split_window(row: Json) -> bool:
    return "windowStart" in row and not re.search(r"/(w\d+|late)$", row["_id"])


def find_window_parts(deliveries: list[Json]) -> set[WindowPart]:
    rows = (row for delivery in deliveries for row in delivery["rows"] if is_split_window(row))
    return {(int(row["n"]), int(row["recordCount"])) for row in rows}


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
