"""A copy of a wallet's book: the keys that it has used, in a hash map (docs/paying-once.md).

One search of one state of the copy gives either an entry or a head. The ledger pays only if that
head is recent and no later entry has the key, so an old copy costs time, and never money.
"""

import math
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from ._accounts import Accounts
from ._book_cache import BookCache, Extent
from ._book_entries import Entry, first_head, head_in_epoch, worth_keeping
from ._book_reads import BookReads
from ._forks import in_each_process
from ._horizon import Horizon
from .errors import Unavailable
from .proofs import BookStatus

# Far less than the ledger keeps a head, so that the order has the rest to land in.
_MAX_AGE_S = 10
_FALSE_BEGINNING = "the book does not begin with its wallet's first head"


class Book:
    def __init__(self, accounts: Accounts, wallet: str, path: Path, horizon: Horizon) -> None:
        self.reads = BookReads(accounts, wallet)
        self.generation = 0
        """It grows whenever the copy is begun anew."""
        self._accounts, self._wallet, self._horizon = accounts, wallet, horizon
        self._empty = Extent(first_head(accounts.roster.epochs.genesis.network, wallet).hex())
        self._cache, self._is_loaded = BookCache(path), False
        in_each_process(self, Book._make_locks)
        self._extent, self._words = self._empty, dict[bytes, int]()
        # The other entries of the few keys that have several.
        self._later_words: dict[bytes, list[int]] = {}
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

    def search(self, key: bytes, after: float = -math.inf) -> list[Entry] | bytes:
        """The key's entries, or else the head to claim, from `after` that monotonic time."""
        after = max(after, time.monotonic() - _MAX_AGE_S, self._expected.get(key, after))
        while True:
            with self._lock:
                if self._read_at >= after:
                    return self._entries_of(key) if key in self._words else self._claimable
            self.catch_up(after)

    def _entries_of(self, key: bytes) -> list[Entry]:
        return [Entry(key, it) for it in (self._words[key], *self._later_words.get(key, ()))]

    @property
    def since_us(self) -> int:
        """The copy may lack what is older."""
        return self._extent.since_us

    def search_whole(self, key: bytes) -> list[Entry]:
        """Reads all the book for one key, without a lock and without keeping the rest (O8)."""
        status = self._accounts.book_status(self._wallet)
        head, found = status.head, list[Entry]()
        for page in self.reads.pages(status, 0):
            head = page.head_before
            found += [it for it in page.entries if it.key == key and not it.is_opening]
            for opening in (it for it in page.entries if it.is_opening):
                debits = self.reads.debits_after(opening, status, 0, 0)
                found += [it for it in debits if it.key == key]
        if head.hex() != self._empty.head:
            raise Unavailable(_FALSE_BEGINNING)
        return [Entry(key, it) for it in worth_keeping(it.word for it in found)] if found else []

    def entered_keys(self) -> list[bytes]:
        """Those of the copy, but for the debits from before the book."""
        with self._lock:
            return [it.key for it in self._entries() if it.position > self._extent.debits_end]

    def _entries(self) -> Iterator[Entry]:
        yield from map(Entry._make, self._words.items())
        yield from (Entry(key, it) for key, words in self._later_words.items() for it in words)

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
            self._extent, self._read_at = self._empty, -math.inf
            self._words, self._later_words = {}, {}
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
        since_us = self._horizon.since_us(status.timestamp_us)
        if not (step := self._continues(status, since_us) and self._read_on(status, since_us)):
            self._begin_anew()
            if not (step := self._read_on(status, since_us)):
                raise Unavailable(_FALSE_BEGINNING)
        (extent, entries), has_changed = step, step[0].head != self._extent.head
        self._horizon.record(extent.since_us)
        self._add(extent, entries, began, head_in_epoch(status.head, signers.began_us))
        if has_changed:
            self._cache.save(extent, entries, self._entries())

    def _continues(self, status: BookStatus, since_us: int) -> bool:
        """The head does not cover the earlier debits, which an accepted loss may have replaced."""
        have = self._extent
        return have.since_us <= since_us and (
            not have.debit_counts or self._accounts.leads_to(have.height, have.timestamp_us, status)
        )

    def _read_on(self, status: BookStatus, since_us: int) -> tuple[Extent, list[Entry]] | None:
        """What the copy lacks, unless it does not fit. Only an empty copy leaves anything out."""
        have, head, entries = self._extent, status.head, list[Entry]()
        extent = have._replace(head=head.hex(), length=status.count)
        extent = extent._replace(height=status.height, timestamp_us=status.timestamp_us)
        if (extent.head, extent.length) == (have.head, have.length):
            return extent, []
        since_us = 0 if have.height else since_us
        start = have if have.is_open else self._empty
        for page in self.reads.pages(status, start.length):
            head, oldest = page.head_before, page.entries[0]
            entries += page.entries
            if len(entries) < status.count and self._is_before(oldest, since_us):
                return extent._replace(is_open=True, since_us=since_us), entries
        if head.hex() != start.head:
            return None
        keys = [it for it in entries if not it.is_opening]
        extent = extent._replace(is_open=have.is_open or bool(keys))
        for opening in (it for it in entries if it.is_opening):
            debits, is_whole = self._earlier_debits(opening, status, since_us)
            keys += debits
            extent = extent._replace(
                since_us=extent.since_us if is_whole else since_us,
                debit_counts=extent.debit_counts | {opening.currency: opening.debit_count},
                debits_end=max([extent.debits_end, *(it.position for it in debits)]),
            )
        return extent, keys

    def _is_before(self, entry: Entry, since_us: int) -> bool:
        """By its receipt, since a liar could make any entry look old."""
        if entry.is_opening or not since_us:
            return False
        return self.reads.records([entry.position])[entry.position].receipt.timestamp_us < since_us

    def _earlier_debits(
        self, opening: Entry, status: BookStatus, since_us: int
    ) -> tuple[list[Entry], bool]:
        """Those that the copy lacks, and whether none is left out."""
        count = self._extent.debit_counts.get(opening.currency, 0)
        if count == opening.debit_count:
            return [], True
        if since_us:
            return self.reads.debits_since(opening, since_us)
        height = self._extent.height if count else 0
        return self.reads.debits_after(opening, status, height, count), True

    def _add(self, extent: Extent, entries: list[Entry], read_at: float, claimable: bytes) -> None:
        with self._lock:
            for key, word in entries:
                if (first := self._words.setdefault(key, word)) != word:
                    words = worth_keeping([first, word, *self._later_words.get(key, ())])
                    self._words[key], self._later_words[key] = words[0], words[1:]
            self._extent, self._read_at, self._claimable = extent, read_at, claimable
            self._expected = {key: at for key, at in self._expected.items() if at > read_at}
