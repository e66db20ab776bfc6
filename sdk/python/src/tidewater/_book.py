"""A copy of a wallet's book: the keys that it has used, in a hash map (docs/paying-once.md).

One search of one state of the copy gives either an entry or a head. The ledger pays only if that
head is recent and no later entry has the key, so an old copy costs time, and never money.
"""

import math
import threading
import time
from collections.abc import Callable
from pathlib import Path

from ._accounts import Accounts
from ._book_cache import BookCache, Extent
from ._book_entries import Entry, first_head, head_in_epoch, rank
from ._book_reads import BookReads
from ._forks import in_each_process
from .errors import Unavailable
from .proofs import BookStatus

# Far less than the ledger keeps a head, so that the order has the rest to land in.
_MAX_AGE_S = 10


class Book:
    def __init__(
        self, accounts: Accounts, wallet: str, path: Path, since_us: Callable[[int], int]
    ) -> None:
        """Given the ledger's time, `since_us` says how far back an empty copy must read."""
        self.reads = BookReads(accounts, wallet)
        self.generation = 0
        """It grows whenever the copy is begun anew."""
        self._accounts, self._wallet, self._since_us = accounts, wallet, since_us
        self._empty = Extent(first_head(accounts.roster.epochs.genesis.network, wallet).hex())
        self._cache, self._is_loaded = BookCache(path), False
        in_each_process(self, Book._make_locks)
        self._extent, self._words = self._empty, dict[bytes, int]()
        # The copy's head, as a claim names it.
        self._claimable = b""
        # The monotonic time at which the head was asked for.
        self._read_at = -math.inf
        self._failed_at, self._failure = -math.inf, ""
        # By key, when an order of this process ended that the copy has yet to show.
        self._expected: dict[bytes, float] = {}

    def _make_locks(self) -> None:
        # Held for a whole reading. The other is held only to look at the copy, or to change it.
        self._reading, self._lock = threading.Lock(), threading.Lock()

    def search(self, key: bytes, after: float = -math.inf) -> Entry | bytes:
        """The key's entry, or else the head to claim. Both are from `after` that monotonic time."""
        after = max(after, time.monotonic() - _MAX_AGE_S, self._expected.get(key, after))
        while True:
            with self._lock:
                if self._read_at >= after:
                    word = self._words.get(key)
                    return self._claimable if word is None else Entry(key, word)
            self.catch_up(after)

    def catch_up(self, after: float = -math.inf) -> None:
        """Those who wait for one reading share it, and its failure too."""
        asked = time.monotonic()
        with self._reading:
            # A long reading is old when it ends, but makes the next one quick.
            for _ in range(2):
                if self._read_at >= max(after, time.monotonic() - _MAX_AGE_S):
                    return
                if self._failed_at > asked:
                    raise Unavailable(self._failure)
                try:
                    self._read()
                except Unavailable as error:
                    self._failed_at, self._failure = time.monotonic(), str(error)
                    raise

    def expect(self, key: bytes) -> None:
        """Spares a quick repeat the signature that the ledger would reject."""
        with self._lock:
            self._expected[key] = time.monotonic()

    def forget(self) -> None:
        """For a copy that has turned out not to fit the log."""
        with self._reading:
            self._begin_anew()

    def _begin_anew(self) -> None:
        with self._lock:
            self._extent, self._words, self._read_at = self._empty, {}, -math.inf
        self._cache.forget()
        self.generation += 1

    def _read(self) -> None:
        if not self._is_loaded:
            for stored, entries in self._cache.load():
                self._add(stored, entries, -math.inf, b"")
            self._is_loaded = True
        began, epochs, signers = time.monotonic(), self._accounts.roster.epochs, None
        while signers is not epochs.newest:
            signers, status = epochs.newest, self._accounts.book_status(self._wallet)
        if not (step := self._continues(status) and self._read_on(status)):
            self._begin_anew()
            if not (step := self._read_on(status)):
                raise Unavailable("the book does not begin with its wallet's first head")
        (extent, entries), has_changed = step, step[0].head != self._extent.head
        self._add(extent, entries, began, head_in_epoch(status.head, signers.began_us))
        if has_changed:
            self._cache.save(extent, entries, map(Entry._make, self._words.items()))

    def _continues(self, status: BookStatus) -> bool:
        """The head does not cover the earlier debits, which an accepted loss may have replaced."""
        have = self._extent
        return have.since_us <= self._since_us(status.timestamp_us) and (
            not have.debit_counts or self._accounts.leads_to(have.height, have.timestamp_us, status)
        )

    def _read_on(self, status: BookStatus) -> tuple[Extent, list[Entry]] | None:
        """What the copy lacks, unless it does not fit."""
        have, head, entries = self._extent, status.head, list[Entry]()
        extent = have._replace(head=head.hex(), length=status.count)
        extent = extent._replace(height=status.height, timestamp_us=status.timestamp_us)
        if (extent.head, extent.length) == (have.head, have.length):
            return extent, []
        if not have.height:
            extent = extent._replace(since_us=self._since_us(status.timestamp_us))
        start = have if have.is_open else self._empty
        for page in self.reads.pages(status, start.length):
            head, oldest = page.head_before, page.entries[0]
            entries += page.entries
            if not have.height and self._is_before(oldest, extent.since_us):
                return extent._replace(is_open=True), entries
        if head.hex() != start.head:
            return None
        keys = [it for it in entries if not it.is_opening]
        openings = [it for it in entries if it.is_opening]
        for opening in openings:
            keys += self._earlier_debits(opening, status, extent.since_us)
        counts = have.debit_counts | {it.currency: it.debit_count for it in openings}
        is_open = have.is_open or len(entries) > len(openings)
        return extent._replace(is_open=is_open, debit_counts=counts), keys

    def _is_before(self, entry: Entry, since_us: int) -> bool:
        """By its receipt, since a liar could make any entry look old."""
        if entry.is_opening or not since_us:
            return False
        return self.reads.records([entry.position])[entry.position].receipt.timestamp_us < since_us

    def _earlier_debits(self, opening: Entry, status: BookStatus, since_us: int) -> list[Entry]:
        count = self._extent.debit_counts.get(opening.currency, 0)
        if count == opening.debit_count:
            return []
        if since_us and not count:
            return self.reads.debits_since(opening, since_us)
        return self.reads.debits_after(opening, status, self._extent.height if count else 0, count)

    def _add(self, extent: Extent, entries: list[Entry], read_at: float, claimable: bytes) -> None:
        with self._lock:
            for key, word in entries:
                if (known := self._words.setdefault(key, word)) != word:
                    self._words[key] = min(known, word, key=rank)
            self._extent, self._read_at, self._claimable = extent, read_at, claimable
            self._expected = {key: at for key, at in self._expected.items() if at > read_at}
