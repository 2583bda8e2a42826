"""The little of Protocol Buffers and DER that the check needs. Bad input is a ValueError."""

from collections import defaultdict


class Fields:
    """A decoded protobuf message."""

    def __init__(self, data: bytes) -> None:
        self._numbers: dict[int, int] = {}
        self._blobs: dict[int, list[bytes]] = defaultdict(list)
        at = 0
        while at < len(data):
            key, at = _varint(data, at)
            value, at = _varint(data, at)
            if key & 7 == 0:
                self._numbers[key >> 3] = value
            elif key & 7 == 2 and at + value <= len(data):
                self._blobs[key >> 3].append(data[at : at + value])
                at += value
            else:
                raise ValueError("malformed protobuf field")

    def number(self, field: int) -> int:
        return self._numbers.get(field, 0)

    def blobs(self, field: int) -> list[bytes]:
        return self._blobs[field]

    def blob(self, field: int) -> bytes:
        return self._blobs[field][-1] if self._blobs[field] else b""

    def child(self, field: int) -> "Fields":
        return Fields(self.blob(field))


def encode(*values: int | bytes) -> bytes:
    """A protobuf message with these values as fields 1, 2 and so on."""
    out = b""
    for field, value in enumerate(values, 1):
        if isinstance(value, int):
            out += _encode_varint(field << 3) + _encode_varint(value)
        else:
            out += _encode_varint(field << 3 | 2) + _encode_varint(len(value)) + value
    return out


def der_items(data: bytes) -> list[tuple[bytes, bytes]]:
    """Consecutive DER values, each as its whole encoding and its content."""
    items, at = [], 0
    while at + 2 <= len(data):
        length, content = data[at + 1], at + 2
        if length & 0x80:
            content += length & 0x7F
            length = int.from_bytes(data[at + 2 : content])
        items.append((data[at : content + length], data[content : content + length]))
        at = content + length
    if at != len(data):
        raise ValueError("malformed DER")
    return items


def isd_as_text(number: int) -> str:
    groups = (f"{number >> shift & 0xFFFF:x}" for shift in (32, 16, 0))
    return f"{number >> 48}-{':'.join(groups)}"


def isd_as_number(text: str) -> int:
    isd, _, groups = text.partition("-")
    return int(isd) << 48 | int("".join(group.zfill(4) for group in groups.split(":")), 16)


def _varint(data: bytes, at: int) -> tuple[int, int]:
    value = 0
    for index, byte in enumerate(data[at : at + 10]):
        value |= (byte & 0x7F) << 7 * index
        if byte < 0x80:
            return value, at + index + 1
    raise ValueError("malformed varint")


def _encode_varint(value: int) -> bytes:
    if value < 0x80:
        return bytes([value])
    return bytes([value & 0x7F | 0x80]) + _encode_varint(value >> 7)
