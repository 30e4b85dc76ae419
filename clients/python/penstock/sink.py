"""An HTTP server that receives an emitter's records."""

import csv
import gzip
import hmac
import io
import json
import logging
import threading
import zlib
from collections.abc import Callable
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from penstock.errors import PenstockError

_LOGGER = logging.getLogger(__name__)
_MAX_BODY_BYTES = 128 << 20


@dataclass(frozen=True)
class Record:
    """One output. Its fields are JSON values, or strings if the emitter's format is `csv`."""

    id: str
    revision: int
    fields: dict[str, Any]


class RecordsRejectedError(PenstockError):
    """Raised by a handler for invalid records, which `onReject: deadLetter` then isolates."""


class SinkServer:
    """Passes each request's records to `handler`, and acknowledges them when it returns.

    Calls to `handler` never overlap. If it raises, the records are delivered again. They may also
    be after a failover, with the same ids. With `token`, requests need that bearer token.
    """

    def __init__(
        self,
        handler: Callable[[list[Record]], object],
        *,
        host: str = "127.0.0.1",
        port: int = 0,
        token: str | None = None,
    ) -> None:
        self._server = _Server((host, port), handler, token)
        self._thread = threading.Thread(target=self._server.serve_forever, daemon=True)
        self.url = f"http://{host}:{self._server.server_port}/"
        self._thread.start()

    def wait_until_closed(self) -> None:
        self._thread.join()

    def close(self) -> None:
        """Waits for a running handler; it is not called afterwards."""
        self._server.shutdown()
        self._server.server_close()
        with self._server.lock:
            self._server.closed = True

    def __enter__(self) -> "SinkServer":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class _Server(ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(
        self,
        address: tuple[str, int],
        handler: Callable[[list[Record]], object],
        token: str | None,
    ) -> None:
        super().__init__(address, _RequestHandler)
        self.handler = handler
        self.token = token
        self.lock = threading.Lock()
        self.closed = False

    def handle_error(self, request: Any, client_address: Any) -> None:
        # An emitter that fails over drops its connections, and delivers the records again.
        _LOGGER.debug("The connection failed: client_address=%s", client_address, exc_info=True)


class _RequestHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    timeout = 300
    server: _Server

    def do_POST(self) -> None:
        status, detail = self._process_request()
        body = detail.encode(errors="replace")
        self.send_response(status)
        self.send_header("Content-Type", "text/plain; charset=utf-8")
        self.send_header("Content-Length", str(len(body)))
        if status != 200:
            self.send_header("Connection", "close")
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, format: str, *args: Any) -> None:
        _LOGGER.debug("%r", format % args)

    def _process_request(self) -> tuple[int, str]:
        authorization = self.headers.get("Authorization", "").encode()
        token = self.server.token
        if token is not None and not hmac.compare_digest(authorization, f"Bearer {token}".encode()):
            return 401, "Missing or wrong bearer token"
        length = self.headers.get("Content-Length", "")
        if not length.isdecimal():
            return 411, "Expected Content-Length"
        if len(length) > 18 or int(length) > _MAX_BODY_BYTES:
            return 413, f"The body exceeds {_MAX_BODY_BYTES} bytes"
        body = self.rfile.read(int(length))
        if len(body) < int(length):
            return 408, "The body is truncated"
        content_type = self.headers.get_content_type()
        if content_type not in ("application/x-ndjson", "text/csv"):
            return 415, "Expected the format json or csv"
        try:
            if self.headers.get("Content-Encoding") == "gzip":
                body = gzip.GzipFile(fileobj=io.BytesIO(body)).read(_MAX_BODY_BYTES + 1)
                if len(body) > _MAX_BODY_BYTES:
                    return 413, f"The body exceeds {_MAX_BODY_BYTES} bytes"
            records = _decode_records(body, content_type)
        except (ValueError, KeyError, TypeError, OSError, EOFError, csv.Error, zlib.error) as error:
            return 400, f"Malformed body: {error!r}"
        return self._call_handler(records)

    def _call_handler(self, records: list[Record]) -> tuple[int, str]:
        with self.server.lock:
            if self.server.closed:
                return 503, "The sink is closed"
            try:
                self.server.handler(records)
            except RecordsRejectedError as error:
                return 422, str(error)
            except Exception as error:
                _LOGGER.exception("The handler failed: record_count=%d", len(records))
                return 500, f"The handler raised {type(error).__name__}"
        return 200, ""


def _decode_records(body: bytes, content_type: str) -> list[Record]:
    if content_type == "text/csv":
        # The limit is global to the process, so it is only ever raised.
        csv.field_size_limit(max(csv.field_size_limit(), len(body)))
        rows = list(csv.DictReader(io.StringIO(body.decode(), newline="")))
    else:
        rows = [dict(json.loads(line)) for line in body.splitlines() if line]
    return [Record(row.pop("_id"), int(row.pop("_revision")), row) for row in rows]
