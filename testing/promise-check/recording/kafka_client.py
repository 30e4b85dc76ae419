"""A minimal Kafka client for one topic without compression, for a single broker on this machine."""

import contextlib
import io
import socket
import struct
import time
from collections.abc import Iterator

from recording.wire import encode_string, encode_varint, read_exactly, read_varint

# API key and version.
PRODUCE, FETCH, CREATE_TOPICS = (0, 3), (1, 4), (19, 2)
# UNKNOWN_TOPIC_OR_PARTITION and NOT_LEADER_OR_FOLLOWER, which a new topic returns briefly.
RETRYABLE_ERROR_CODES = (3, 6)
BATCH_HEADER_SIZE = 61
TIMEOUT_MILLIS = 60_000
MAX_FETCH_BYTES = 1 << 22


class KafkaClient:
    def __init__(self, port: int, topic: str) -> None:
        self._socket = socket.create_connection(("127.0.0.1", port))
        self._reader = self._socket.makefile("rb")
        self._topic_list = struct.pack(">i", 1) + encode_string(topic)

    def create_topic(self, partition_count: int) -> None:
        settings = struct.pack(">ihiii?", partition_count, 1, 0, 0, TIMEOUT_MILLIS, False)
        self._call_broker(CREATE_TOPICS, self._topic_list + settings)

    def publish_message(self, partition: int, message: bytes) -> None:
        batch = _encode_batch(message)
        request = struct.pack(">hhi", -1, -1, TIMEOUT_MILLIS) + self._topic_list
        request += struct.pack(">iii", 1, partition, len(batch)) + batch
        while code := struct.unpack_from(">h", self._call_broker(PRODUCE, request), len(self._topic_list) + 8)[0]:
            if code not in RETRYABLE_ERROR_CODES:
                raise RuntimeError(f"Kafka refused a message: partition={partition}, error_code={code}")
            time.sleep(0.1)

    def receive_messages(self, partition: int) -> Iterator[bytes]:
        offset = 0
        with contextlib.suppress(ConnectionError):
            while True:
                request = struct.pack(">iiiib", -1, 500, 1, MAX_FETCH_BYTES, 0) + self._topic_list
                request += struct.pack(">iiqi", 1, partition, offset, MAX_FETCH_BYTES)
                # 38 bytes of fixed-size fields precede the batches, given no aborted transactions.
                for message in _decode_batches(self._call_broker(FETCH, request)[len(self._topic_list) + 38 :]):
                    offset += 1
                    yield message
                time.sleep(0.2)

    def _call_broker(self, api: tuple[int, int], body: bytes) -> bytes:
        request = struct.pack(">hhi", *api, 0) + encode_string("promise-check") + body
        self._socket.sendall(len(request).to_bytes(4) + request)
        return read_exactly(self._reader, int.from_bytes(read_exactly(self._reader, 4)))[4:]


def _encode_batch(message: bytes) -> bytes:
    # Lengths are zigzag varints. The record has no attributes, deltas, key or headers.
    record = b"\0\0\0\1" + encode_varint(2 * len(message)) + message + b"\0"
    now_millis = int(time.time() * 1000)
    body = struct.pack(">hiqqqhii", 0, 0, now_millis, now_millis, -1, -1, -1, 1)
    body += encode_varint(2 * len(record)) + record
    return struct.pack(">qiibI", 0, len(body) + 9, -1, 2, _compute_crc32c(body)) + body


def _decode_batches(data: bytes) -> Iterator[bytes]:
    while len(data) >= (size := 12 + int.from_bytes(data[8:12])):
        records = io.BytesIO(data[BATCH_HEADER_SIZE:size])
        for _ in range(int.from_bytes(data[BATCH_HEADER_SIZE - 4 : BATCH_HEADER_SIZE])):
            record = io.BytesIO(records.read(read_varint(records) // 2))
            for _field in ("attributes", "timestamp delta", "offset delta"):
                read_varint(record)
            record.read(read_varint(record) // 2)  # The key.
            yield record.read(read_varint(record) // 2)
        data = data[size:]


def _compute_crc32c(data: bytes) -> int:
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (0x82F63B78 if checksum & 1 else 0)
    return checksum ^ 0xFFFFFFFF
