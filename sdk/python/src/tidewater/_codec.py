"""The pieces of Borsh that a client needs (docs/spec/formats.md). Each checks its input."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from ._address import address
from .errors import InvalidProof

Json = Any

# As many as 2^64 - 1 has. A liar may put zeros in front, and other SDKs read what this one saves.
_AMOUNT_DIGITS = 20
_MALFORMED = ArithmeticError, AttributeError, LookupError, RecursionError, TypeError, ValueError


def uint(value: int, size: int) -> bytes:
    if type(value) is not int or not 0 <= value < 1 << (8 * size):
        raise ValueError(f"{value!r} is not an unsigned integer of {size} bytes")
    return value.to_bytes(size, "little")


def sized(value: bytes, size: int) -> bytes:
    if len(value) != size:
        raise ValueError(f"expected {size} bytes, not {len(value)}")
    return value


def unhex(value: str, size: int) -> bytes:
    if len(value) != 2 * size:
        raise ValueError(f"expected {2 * size} hexadecimal digits")
    return sized(bytes.fromhex(value), size)


def exactly(count: int, fields: Json) -> Json:
    """For an object that is kept, and whose every field is read: a liar may add nothing to it."""
    if len(fields) != count:
        raise ValueError(f"expected {count} fields, not {len(fields)}")
    return fields


def times(timestamp_us: int, date_us: int) -> bytes:
    """A block's timestamp alone, or if its date differs, a marker and then both."""
    if date_us == timestamp_us != 2**64 - 1:
        return uint(timestamp_us, 8)
    return b"\xff" * 8 + uint(timestamp_us, 8) + uint(date_us, 8)


def text(value: str) -> bytes:
    encoded = value.encode()
    return uint(len(encoded), 4) + encoded


def sequence(items: list[bytes]) -> bytes:
    return uint(len(items), 4) + b"".join(items)


def optional(value: bytes | None) -> bytes:
    return b"\0" if value is None else b"\1" + value


def currency(code: str) -> bytes:
    if not (len(code) == 3 and code.isascii() and code.isalpha() and code.isupper()):
        raise ValueError("a currency is three capital letters, such as USD")
    return code.encode()


def amount(digits: str) -> int:
    """JSON has amounts as strings, so that JavaScript does not round them."""
    if not (digits.isascii() and digits.isdigit() and len(digits) <= _AMOUNT_DIGITS):
        raise ValueError("not an amount")
    return int(digits)


def flag(value: bool) -> bytes:
    if type(value) is not bool:
        raise ValueError(f"{value!r} is neither true nor false")
    return bytes([value])


class Reader:
    """Reads what the functions above write. Bytes that run out are a `ValueError`."""

    def __init__(self, data: bytes) -> None:
        self.rest = data

    def take(self, size: int) -> bytes:
        if size > len(self.rest):
            raise ValueError("the bytes end too soon")
        taken, self.rest = self.rest[:size], self.rest[size:]
        return taken

    def uint(self, size: int) -> int:
        return int.from_bytes(self.take(size), "little")

    def address(self) -> str:
        return address(self.take(32))

    def currency(self) -> str:
        return self.take(3).decode()


@contextmanager
def untrusted(what: str) -> Iterator[None]:
    """Turns whatever a stranger's JSON makes Python raise into `InvalidProof`."""
    try:
        yield
    except _MALFORMED as error:
        raise InvalidProof(f"malformed {what}: {type(error).__name__}: {error!s:.200}") from error
