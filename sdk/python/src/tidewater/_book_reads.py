"""Reads a wallet's book from validators that may lie. Each page is proven as it comes."""

import time
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from typing import NamedTuple, TypeVar

from ._accounts import Accounts
from ._book_entries import Entry, head_after, unpack
from ._codec import unhex
from ._deadline_claims import counts_for
from ._history import History
from .endpoint import Connection
from .errors import InvalidProof
from .proofs import BookStatus, DebitCount, Record

T = TypeVar("T")

# As many as always fit in a URL.
_POSITIONS_AT_ONCE = 256
# A validator that gives only a part of what was asked, and fewer than these in a second, goes to
# the back. Or a liar could give one true item just in time, and set the pace of the whole reading.
_LEAST_ENTRIES, _LEAST_RECORDS = 16_384, 128


class Page(NamedTuple):
    head_before: bytes
    entries: list[Entry]
    """Oldest first."""


class BookReads:
    def __init__(self, accounts: Accounts, wallet: str) -> None:
        self._accounts, self._roster, self._wallet = accounts, accounts.roster, wallet

    def pages(self, status: BookStatus, start: int) -> Iterator[Page]:
        """The entries from the number `start` on. The newest page comes first."""
        head, end, origin = status.head, status.count, f"height={status.height}"
        while end > start:
            page = self._from_anyone(partial(self._page, start, end, origin, head))
            yield page
            head, end = page.head_before, end - len(page.entries)
            origin = f"position={page.entries[0].position}"

    def _page(self, start: int, end: int, origin: str, head: bytes, validator: Connection) -> Page:
        path = f"wallets/{self._wallet}/book/entries?from={start}&end={end}&{origin}"
        began, answer = time.monotonic(), validator.call_patiently(path)
        before, packed = unhex(answer["head_before"], 20), bytes.fromhex(answer["entries"])
        entries = unpack(packed)
        if not 1 <= len(entries) <= end - start or head_after(before, packed) != head:
            raise InvalidProof("the page does not lead to the book's head")
        if len(entries) < end - start and entries[0].is_opening:
            raise InvalidProof("the page ends among the opening entries")
        if len(entries) < min(end - start, (time.monotonic() - began) * _LEAST_ENTRIES):
            self._roster.demote(validator)
        return Page(before, entries)

    def records(self, positions: Iterable[int]) -> dict[int, Record]:
        """Whatever is at these positions of the log."""
        wanted, found = sorted(set(positions)), list[Record]()
        while asked := wanted[len(found) : len(found) + _POSITIONS_AT_ONCE]:
            found += self._from_anyone(partial(self._first_records, asked))
        return dict(zip(wanted, found, strict=True))

    def _first_records(self, positions: list[int], validator: Connection) -> list[Record]:
        began, listed = time.monotonic(), ",".join(map(str, positions))
        path = f"wallets/{self._wallet}/records?positions={listed}&proofs=true"
        records = [
            self._roster.record(validator, it) for it in validator.call_patiently(path)["records"]
        ]
        if not records or [it.receipt.position for it in records] != positions[: len(records)]:
            raise InvalidProof("the records are from other positions")
        if len(records) < min(len(positions), (time.monotonic() - began) * _LEAST_RECORDS):
            self._roster.demote(validator)
        return records

    def debits_after(
        self, opening: Entry, status: BookStatus, height: int, count: int
    ) -> list[Entry]:
        """What an opening entry stands for, beyond the `count` debits up to `height`."""
        block = status.height, status.timestamp_us
        closing = DebitCount(self._wallet, opening.currency, 0, opening.debit_count, *block)
        history = History(self._accounts, closing, self._entry, opening.position)
        return history.after(height, count)

    def debits_since(self, opening: Entry, since_us: int) -> tuple[list[Entry], bool]:
        """The same from a time on, and whether that leaves none out."""

        def keep(debit: Record) -> list[Entry | None] | None:
            return [self._entry(debit)] if debit.receipt.position <= opening.position else None

        closing = self._accounts.recent(DebitCount, self._wallet, opening.currency)
        debits = History(self._accounts, closing, keep).since(since_us)
        return [entry for [entry] in debits if entry], len(debits) == opening.debit_count

    def _entry(self, debit: Record) -> Entry | None:
        key = bytes(debit.transfer.order.reference)
        return Entry.of(key, debit) if counts_for(self._wallet, debit.transfer) else None

    def _from_anyone(self, ask: Callable[[Connection], T]) -> T:
        return self._roster.in_newest_epoch(lambda _: next(self._roster.canvass(ask)))
