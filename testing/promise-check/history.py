"""The history: a directory with one file of JSON events per pipeline, and one for the cluster."""

import json
import threading
import time
from collections import defaultdict
from pathlib import Path
from typing import Any, TextIO

Json = dict[str, Any]
Events = defaultdict[str, list[Json]]

CLUSTER_STREAM = "cluster"
DEAD_LETTER_PREFIX = "dead-letters:"
NO_RESPONSE = 0
RETRYABLE_STATUSES = (NO_RESPONSE, 429, 503)
# The sink of an emitter with onReject: deadLetter rejects rows whose v is a multiple of this.
REJECTION_DIVISOR = 97

_EPOCH_OFFSET = time.time() - time.monotonic()


def get_time() -> float:
    """Returns Unix time in seconds, unaffected by clock steps."""
    return _EPOCH_OFFSET + time.monotonic()


def get_destination(sink: Json) -> str:
    """Returns the history's name for the destination of a sink definition."""
    name = sink.get("topic") or sink.get("table") or sink["url"].rsplit("/", 1)[1]
    return f"{sink['type']}:{name}"


class HistoryWriter:
    """Appends events from any thread. The order in a file is the order of the calls."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir(parents=True)
        self._directory = directory
        self._files: dict[str, TextIO] = {}
        self._lock = threading.Lock()
        self._is_closed = False
        self.last_delivery_time = 0.0

    def write_event(self, stream: str, kind: str, **properties: Any) -> None:
        line = json.dumps({"kind": kind, "time": get_time(), **properties}, separators=(",", ":"))
        with self._lock:
            if self._is_closed:
                return
            if stream not in self._files:
                self._files[stream] = (self._directory / f"{stream}.jsonl").open("a", buffering=1)
            self._files[stream].write(line + "\n")

    def write_delivery(self, pipeline: str, destination: str, rows: list[Json], **overrides: Any) -> None:
        self.last_delivery_time = get_time()
        properties = {"format": "json", "acknowledged": True, "connection": None, **overrides}
        self.write_event(pipeline, "delivery", destination=destination, rows=rows, **properties)

    def close(self) -> None:
        """Ends the history. Later events are discarded."""
        with self._lock:
            self._is_closed = True
            for file in self._files.values():
                file.close()


def read_events(path: Path) -> Events:
    """Returns the events of one file by kind, each list in file order."""
    events: Events = defaultdict(list)
    with path.open() as lines:
        for event in map(json.loads, lines):
            events[event["kind"]].append(event)
    return events
