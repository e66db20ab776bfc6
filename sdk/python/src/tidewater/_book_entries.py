"""The entries of a wallet's book, and the chain of hashes over them (docs/spec/formats.md)."""

import struct
from collections.abc import Iterable
from hashlib import sha256
from typing import NamedTuple, Self

from ._address import address_bytes
from ._codec import text
from ._deadline_claims import counts_for, has_claim
from .actions import Note, Seize
from .proofs import Record

_LAYOUT = struct.Struct("<16sQ")
_UNPAID, _OPENING = 1 << 63, 1 << 62
# Only in a copy: an earlier debit that an outbox has made, and may have told as the answer.
_BY_OUTBOX = 1 << 61
_HEAD_BYTES = 20
# Of one key. It bounds the work for a reference that many fees bear.
MOST_PAID = 8


class Entry(NamedTuple):
    key: bytes
    word: int
    """The position, with a flag for "unpaid" and one for an opening entry."""

    @classmethod
    def of(cls, key: bytes, record: Record) -> Self:
        flags = _UNPAID * (not _is_entered_as_paid(record)) | _BY_OUTBOX * has_claim(
            record.transfer
        )
        return cls(key, record.receipt.position | flags)

    @property
    def position(self) -> int:
        return self.word % _BY_OUTBOX

    @property
    def is_paid(self) -> bool:
        return self.word < _OPENING

    @property
    def is_opening(self) -> bool:
        """Whether it has no key, and stands for an account's debits from before the book."""
        return bool(self.word & _OPENING)

    @property
    def currency(self) -> str:
        return self.key[:3].decode()

    @property
    def debit_count(self) -> int:
        return int.from_bytes(self.key[8:], "little")

    def stands_for(self, wallet: str, record: Record) -> bool:
        """Whether this record has made it. After an accepted loss, another may have its place."""
        order = record.transfer.order
        keys = [it.key for it in order.claims if order.signers[it.signer].wallet == wallet]
        is_seizure = isinstance(order.action, Seize) and order.signers[0].wallet == wallet
        keys += [order.reference] * (counts_for(wallet, record.transfer) or is_seizure)
        is_same = self.position == record.receipt.position
        is_same &= self.is_paid == _is_entered_as_paid(record)
        return is_same and self.key in keys


def _is_entered_as_paid(record: Record) -> bool:
    return record.receipt.applied and not isinstance(record.transfer.order.action, Note)


def rank(word: int) -> tuple[bool, int]:
    """A key's entries count by position, but an old outbox's debits come first."""
    return not word & _BY_OUTBOX, word % _BY_OUTBOX


def worth_keeping(words: Iterable[int]) -> list[int]:
    """Of a key's entries, the first and the first few paid ones."""
    first, *later = sorted(set(words), key=rank)
    return [first, *[it for it in later if it < _OPENING][: MOST_PAID - (first < _OPENING)]]


def pack(entries: Iterable[Entry]) -> bytes:
    return b"".join(_LAYOUT.pack(*it) for it in entries)


def unpack(data: bytes) -> list[Entry]:
    if len(data) % _LAYOUT.size:
        raise ValueError("an entry is cut short")
    return list(map(Entry._make, _LAYOUT.iter_unpack(data)))


def first_head(network: bytes, wallet: str) -> bytes:
    return sha256(text("tidewater book") + network + address_bytes(wallet)).digest()[:_HEAD_BYTES]


def head_in_epoch(head: bytes, began_us: int) -> bytes:
    """How a claim names a head that was read in the epoch that began then."""
    return (int.from_bytes(head, "little") ^ began_us).to_bytes(_HEAD_BYTES, "little")


def head_after(head: bytes, packed: bytes) -> bytes:
    for start in range(0, len(packed), _LAYOUT.size):
        head = sha256(head + packed[start : start + _LAYOUT.size]).digest()[:_HEAD_BYTES]
    return head
