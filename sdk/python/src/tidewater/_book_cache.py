"""The file that spares the next process from reading a book again. It is never synced.

Each line holds the checksum of the line that it continues. So a line that is torn, damaged,
another wallet's or a rival process's is left out, and costs only a longer reading.
"""

import json
import tempfile
from base64 import b64decode, b64encode
from collections.abc import Iterable, Iterator
from contextlib import suppress
from hashlib import sha256
from pathlib import Path
from typing import NamedTuple

from ._book_entries import Entry, pack, unpack


class Extent(NamedTuple):
    """How much of a book a copy has."""

    head: str
    """In hexadecimal."""
    length: int = 0
    height: int = 0
    timestamp_us: int = 0
    """With the height, it names the block after which the book was so."""
    since_us: int = 0
    """Older entries may be left out. It is 0 if none is."""
    is_open: bool = False
    """Whether it has more than opening entries, which can change until then."""
    debit_counts: dict[str, int] = {}
    """By currency, the earlier debits that it has."""
    debits_end: int = -1
    """None of those has a later position."""


class BookCache:
    def __init__(self, path: Path) -> None:
        self._path = path
        # That of the last line, or `None` if the next must begin the file anew.
        self._checksum: bytes | None = None

    def load(self) -> Iterator[tuple[Extent, list[Entry]]]:
        """The steps by which the copy has grown, oldest first."""
        checksum, is_whole = b"", True
        with suppress(OSError), self._path.open("rb") as file:
            for line in filter(None, map(bytes.strip, file)):
                stated, _, step = line.partition(b" ")
                if stated != self._checksum_of(checksum, step):
                    is_whole = False
                    continue
                packed, _, extent = step.partition(b" ")
                yield Extent(*json.loads(extent)), unpack(b64decode(packed))
                checksum = stated
        self._checksum = checksum if checksum and is_whole else None

    def forget(self) -> None:
        self._checksum = None

    def save(self, extent: Extent, new: Iterable[Entry], every: Iterable[Entry]) -> None:
        """A full disk is no error."""
        last, self._checksum = self._checksum, None
        step = b64encode(pack(new if last else every)) + b" " + json.dumps(extent).encode()
        checksum = self._checksum_of(last or b"", step)
        line = b"\n" + checksum + b" " + step
        with suppress(OSError):
            self._path.parent.mkdir(parents=True, exist_ok=True)
            if last:
                with self._path.open("r+b") as file:
                    file.seek(0, 2)
                    file.write(line)
            else:
                with tempfile.TemporaryDirectory(".tmp", dir=self._path.parent) as scratch:
                    (whole := Path(scratch, "new")).write_bytes(line)
                    whole.replace(self._path)
            self._checksum = checksum

    def _checksum_of(self, before: bytes, step: bytes) -> bytes:
        return sha256(self._path.name.encode() + before + step).hexdigest().encode()
