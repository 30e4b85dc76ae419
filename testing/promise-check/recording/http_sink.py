"""An HTTP sink at /PIPELINE/NAME that records each request on arrival."""

import contextlib
import csv
import json
import threading
import time
from collections.abc import Iterator
from socketserver import StreamRequestHandler, ThreadingTCPServer
from typing import Literal

from history import REJECTION_DIVISOR, HistoryWriter, get_time

StallMode = Literal["withhold", "refuse"]


class HttpSink(ThreadingTCPServer):
    daemon_threads = True
    allow_reuse_address = True
    request_queue_size = 1024

    def __init__(self, address: tuple[str, int], history: HistoryWriter) -> None:
        super().__init__(address, _Handler)
        self.history = history
        self.stall_modes: dict[tuple[str, str], StallMode] = {}
        threading.Thread(target=self.serve_forever, daemon=True).start()

    @contextlib.contextmanager
    def stall_destination(self, pipeline: str, name: str, mode: StallMode) -> Iterator[None]:
        """Withholds the responses of one destination, or answers them with 503."""
        start = get_time()
        self.stall_modes[pipeline, name] = mode
        try:
            yield
        finally:
            del self.stall_modes[pipeline, name]
            self.history.write_event(pipeline, "stall", start=start, destination=f"http:{name}")


class _Handler(StreamRequestHandler):
    server: HttpSink
    disable_nagle_algorithm = True

    def handle(self) -> None:
        with contextlib.suppress(OSError):
            while self._handle_request():
                pass

    def _handle_request(self) -> bool:
        """Returns False if the connection ends before a request is complete."""
        request_line = self.rfile.readline().decode()
        headers = {}
        while line := self.rfile.readline().decode().strip():
            header, _, value = line.partition(":")
            headers[header.lower()] = value.strip()
        size = int(headers.get("content-length") or 0)
        body = self.rfile.read(size)
        if not body or len(body) < size:
            return False
        _, pipeline, name = request_line.split()[1].split("/")
        lines = body.decode().splitlines()
        body_format = {"text/csv": "csv", "application/x-ndjson": "json"}[headers["content-type"]]
        rows = list(csv.DictReader(lines) if body_format == "csv" else map(json.loads, lines))
        status = 200
        if self.server.stall_modes.get((pipeline, name)) == "refuse":
            status = 503
        elif name == "rejecting" and any(int(row["v"]) % REJECTION_DIVISOR == 0 for row in rows):
            status = 422
        self.server.history.write_delivery(
            pipeline,
            f"http:{name}",
            rows,
            format=body_format,
            acknowledged=status == 200,
            connection=self.client_address[1],
        )
        while self.server.stall_modes.get((pipeline, name)) == "withhold":
            time.sleep(0.05)
        self.wfile.write(b"HTTP/1.1 %d Status\r\nContent-Length: 0\r\n\r\n" % status)
        return True
