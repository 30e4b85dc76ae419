"""A minimal MQTT 3.1.1 client with a persistent session at QoS 1, for a broker on this machine."""

import contextlib
import socket
from collections.abc import Iterator

from recording.wire import encode_string, encode_varint, read_exactly, read_varint

CONNECT, PUBLISH_QOS_1, PUBACK, SUBSCRIBE, DISCONNECT = 0x10, 0x32, 0x40, 0x82, 0xE0
PACKET_ID = b"\0\1"


class MqttClient:
    def __init__(self, port: int, client_id: str, subscription: str | None = None) -> None:
        self._socket = socket.create_connection(("127.0.0.1", port))
        self._reader = self._socket.makefile("rb")
        # Protocol level 4, no flags, no keep-alive.
        self._send_packet(CONNECT, encode_string("MQTT") + b"\4\0\0\0" + encode_string(client_id))
        self._read_packet()
        if subscription:
            self._send_packet(SUBSCRIBE, PACKET_ID + encode_string(subscription) + b"\1")
            self._read_packet()

    def publish_message(self, topic: str, message: bytes) -> None:
        self._send_packet(PUBLISH_QOS_1, encode_string(topic) + PACKET_ID + message)
        self._read_packet()

    def receive_messages(self) -> Iterator[bytes]:
        with contextlib.suppress(ConnectionError):
            while True:
                body = self._read_packet()
                topic_end = 2 + int.from_bytes(body[:2])
                yield body[topic_end + 2 :]
                self._send_packet(PUBACK, body[topic_end : topic_end + 2])

    def close(self) -> None:
        self._send_packet(DISCONNECT, b"")
        self._reader.close()
        self._socket.close()

    def _send_packet(self, header: int, body: bytes) -> None:
        self._socket.sendall(bytes([header]) + encode_varint(len(body)) + body)

    def _read_packet(self) -> bytes:
        read_exactly(self._reader, 1)
        return read_exactly(self._reader, read_varint(self._reader))
