"""A source that appends each request once, through failovers."""

import base64
import http.client
import json
import math
import random
import ssl
import time
import uuid
from collections.abc import Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from datetime import datetime, timezone
from urllib.parse import quote, urlencode

from penstock.cluster import Cluster
from penstock.errors import OutcomeUnknownError, RequestRefusedError

Value = str | bool | int | float | bytes | datetime | None

_MAX_BACKOFF_SECONDS = 1.0
_MAX_TIMEOUT_FACTOR = 32
_CHUNK_BYTES = 16 << 10


@dataclass(frozen=True)
class Receipt:
    """The `_id` and `_revision` that sinks see for one record."""

    id: str
    revision: int


@dataclass(frozen=True)
class _Request:
    path: str
    headers: Mapping[str, str]
    body: bytes


class Producer:
    """Sends records to one ingestor, one request at a time. Not thread-safe.

    To continue after a restart without duplicates, store `producer_id` and `next_sequence` with
    the source's position, pass both here, and send the same records in the same requests.
    A sequence never restarts, so a source that has not stored it must take a new `producer_id`.
    """

    def __init__(
        self,
        cluster: Cluster,
        ingestor_id: str,
        *,
        producer_id: str | None = None,
        next_sequence: int = 0,
        request_timeout_seconds: float = 10.0,
        retry_timeout_seconds: float = math.inf,
    ) -> None:
        self.producer_id = producer_id or f"python-{uuid.uuid4()}"
        self.next_sequence = next_sequence
        self._cluster = cluster
        self._path = f"/v1/ingestors/{quote(ingestor_id, safe='')}/records"
        self._request_timeout_seconds = request_timeout_seconds
        self._retry_timeout_seconds = retry_timeout_seconds
        self._server_index = random.randrange(len(cluster.urls))
        self._connection = cluster.create_connection(self._server_index, request_timeout_seconds)
        self._pending: _Request | None = None

    def send_records(self, records: Iterable[Mapping[str, Value]]) -> list[Receipt]:
        """Sends `records` in one request, and returns their receipts once they are durable.

        A timestamp is a datetime with a time zone, RFC 3339 text, or an int in the ingestor's
        `epochUnit`. Without that option, an int is in the unit that makes it a date from 1990 to
        2099, or else in nanoseconds. So a clock that can restart at 1970 needs `epochUnit: ns`.
        """
        lines = [
            json.dumps(dict(record), default=_encode_value, allow_nan=False, separators=(",", ":"))
            for record in records
        ]
        headers = {"Content-Type": "application/x-ndjson", "Penstock-Default-Nanoseconds": "true"}
        return self._send_request("\n".join(lines).encode(), headers, {}) if lines else []

    def send_body(
        self, body: bytes, content_type: str, options: Mapping[str, str] | None = None
    ) -> list[Receipt]:
        """Sends encoded records, with decode `options` such as `{"timeZone": "UTC"}`."""
        return self._send_request(body, {"Content-Type": content_type}, options or {})

    def _send_request(
        self, body: bytes, headers: Mapping[str, str], options: Mapping[str, str]
    ) -> list[Receipt]:
        if self._pending is not None:
            raise OutcomeUnknownError(
                f"The request with sequence={self.next_sequence} has no outcome; call retry_pending"
            )
        self._pending = _Request(
            f"{self._path}?{urlencode({**options, 'receipts': 'true'})}",
            {
                "Authorization": f"Bearer {self._cluster.token}",
                **headers,
                "Content-Length": str(len(body)),
                "Penstock-Producer-Id": self.producer_id,
                "Penstock-Sequence": str(self.next_sequence),
            },
            body,
        )
        return self.retry_pending()

    def retry_pending(self) -> list[Receipt]:
        """Repeats the request that has no outcome, on each server in turn, until it has one."""
        if self._pending is None:
            raise RuntimeError("No request is pending")
        deadline = time.monotonic() + self._retry_timeout_seconds
        backoff_seconds = 0.01
        timeout_factor = 1
        while True:
            try:
                status, body = self._post_request(self._pending)
            except ssl.SSLCertVerificationError:
                raise
            except (OSError, http.client.HTTPException) as error:
                failure = repr(error)
                if isinstance(error, TimeoutError) and self._connection.sock is not None:
                    # On a slow link, the socket's buffer may take longer than this to drain.
                    timeout_factor = min(2 * timeout_factor, _MAX_TIMEOUT_FACTOR)
            else:
                if status != 429 and status < 500:
                    if self._connection.timeout != self._request_timeout_seconds:
                        self._connection.close()
                        self._connection.timeout = self._request_timeout_seconds
                    return self._complete_request(status, body)
                failure = f"status={status}: {_get_detail(body)}"
            url = self._cluster.urls[self._server_index]
            self._switch_server(timeout_factor * self._request_timeout_seconds)
            if time.monotonic() >= deadline:
                raise OutcomeUnknownError(
                    f"No outcome for sequence={self.next_sequence}; last at {url}: {failure}"
                )
            time.sleep(random.uniform(backoff_seconds / 2, backoff_seconds))
            backoff_seconds = min(2 * backoff_seconds, _MAX_BACKOFF_SECONDS)

    def close(self) -> None:
        self._connection.close()

    def __enter__(self) -> "Producer":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _post_request(self, request: _Request) -> tuple[int, bytes]:
        # The timeout applies to each chunk, so a slow upload that makes progress continues.
        offsets = range(0, len(request.body), _CHUNK_BYTES)
        chunks = (request.body[offset : offset + _CHUNK_BYTES] for offset in offsets)
        if self._connection.sock is None:
            self._connection.connect()
        # A server may answer from the headers, and close the connection with the body unread.
        with suppress(ConnectionError, ssl.SSLEOFError):
            self._connection.request("POST", request.path, chunks, request.headers)
        response = self._connection.getresponse()
        return response.status, response.read()

    def _complete_request(self, status: int, body: bytes) -> list[Receipt]:
        self._pending = None
        # A refused sequence is not reused: a delayed copy of its request may still arrive.
        self.next_sequence += 1
        if status != 200:
            raise RequestRefusedError(status, _get_detail(body))
        return [Receipt(item["id"], item["revision"]) for item in json.loads(body)["receipts"]]

    def _switch_server(self, timeout_seconds: float) -> None:
        self._connection.close()
        self._server_index = (self._server_index + 1) % len(self._cluster.urls)
        self._connection = self._cluster.create_connection(self._server_index, timeout_seconds)


def _encode_value(value: object) -> str:
    if isinstance(value, bytes):
        return base64.b64encode(value).decode()
    if not isinstance(value, datetime):
        raise TypeError(f"Unsupported type in a record: value={value!r}")
    if value.utcoffset() is None:
        raise ValueError(f"Expected a datetime with a time zone: value={value!r}")
    return value.astimezone(timezone.utc).isoformat()


def _get_detail(body: bytes) -> str:
    try:
        return str(json.loads(body)["detail"])
    except (ValueError, KeyError, TypeError):
        return repr(body[:200])
