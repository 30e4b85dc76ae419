"""Encodings that MQTT and Kafka share."""

from typing import BinaryIO


def encode_string(text: str) -> bytes:
    return len(text.encode()).to_bytes(2) + text.encode()


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def read_varint(reader: BinaryIO) -> int:
    byte = read_exactly(reader, 1)[0]
    return byte if byte < 128 else byte & 127 | read_varint(reader) << 7


def read_exactly(reader: BinaryIO, size: int) -> bytes:
    data = reader.read(size)
    if len(data) < size:
        raise ConnectionError(f"The stream ended: expected_size={size}, actual_size={len(data)}")
    return data
