"""The references that a wallet has paid, from its proven debits in every currency.

What is paid after a reading is claimed in the ledger (E22). So one reading serves every order whose
deadline comes before such a claim can end. If the outbox has seen the receipts of as many distinct
debits as the signed count has grown by, those are all of them, and it reads no statement.
"""

import math
import os
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from hashlib import sha256
from pathlib import Path
from typing import NamedTuple, Self

from ._codec import Reader, sequence, uint
from ._history import History
from .client import Client
from .errors import Unavailable
from .proofs import Balance, DebitCount, Record
from .transfer import deadline_s, uses_reference_of

# How long a debit is remembered.
_HORIZON_US = 35 * 86_400 * 10**6
# A claim outlasts the limit on deadlines by this much.
_CLAIM_MARGIN_S = 30
# A file of more lines is written anew, without the debits beyond the horizon.
_MAX_LINES = 1000
_RETRY_S = 0.25
# How often a reading waits for receipts that are on their way, before it does without.
_MAX_WAITS = 8


def _horizon_us(ledger_time_us: int) -> int:
    """Wrong clocks can leave the ledger's time far ahead, and no payment must age by that."""
    return min(ledger_time_us, time.time_ns() // 1000) - _HORIZON_US


class Need(NamedTuple):
    """Which reading will do."""

    deadline_us: int = 0
    """Every later claim must hold until then."""
    after: float = -math.inf
    """It must have begun after this monotonic time."""


class _Stretch(NamedTuple):
    """The debits of one account between two debit counts. It is one line of the file."""

    currency: str
    after: int
    """The height of the cursor that it continues, or 0 if it begins at the horizon."""
    end: tuple[int, int]
    """A height and a count."""
    debits: list[bytes]
    """Each is a reference and an id."""

    def line(self) -> bytes:
        """It begins with a line feed, which ends any torn line before it."""
        numbers = b"".join(uint(it, 8) for it in (self.after, *self.end))
        data = self.currency.encode() + numbers + sequence(self.debits)
        return b"\n" + (sha256(data).digest() + data).hex().encode()

    @classmethod
    def parse(cls, line: bytes) -> Self:
        reader = Reader(bytes.fromhex(line.decode()))
        if reader.take(32) != sha256(reader.rest).digest():
            raise ValueError("the line is damaged")
        currency, after, end = reader.currency(), reader.uint(8), (reader.uint(8), reader.uint(8))
        debits = [reader.rest[48 * at : 48 * at + 48] for at in range(reader.uint(4))]
        return cls(currency, after, end, debits)


class Debits:
    def __init__(self, client: Client, folder: Path, wallet: str) -> None:
        self._client, self._wallet = client, wallet
        self._path = folder / f"{client.genesis.network.hex()}-{wallet}-paid"
        self._lock = threading.Lock()
        self._paid: dict[str, dict[bytes, bytes]] = {}
        self._line_count = 0
        self._cursors: dict[str, tuple[int, int]] = {}
        # By currency, height and position, the debits seen since the last reading.
        self._witnessed: dict[tuple[str, int, int], bytes | None] = {}
        self._is_loaded = False
        self._met = Need(deadline_us=-1)
        self._failed_at, self._failure = -math.inf, ""

    def witness(self, applied: Record) -> None:
        place = applied.receipt.height, applied.receipt.position
        for leg in applied.transfer.order.legs:
            if leg.sender == self._wallet:
                self._witnessed[leg.currency, *place] = self._debit(applied)

    def save_witnessed(self) -> None:
        """Spares the next process reading them from the statements."""
        if self._witnessed:
            with suppress(Unavailable), self._lock:
                self._catch_up()

    def find(self, reference: bytes, need: Need, patience_s: float) -> bytes | None:
        """The id of a transfer by which the wallet has paid the reference."""
        began = time.monotonic()
        while True:
            asked = time.monotonic()
            try:
                with self._lock:
                    self._meet(need, asked)
                    ids = (debits.get(reference) for debits in self._paid.values())
                    return next(filter(None, ids), None)
            except Unavailable:
                if time.monotonic() - began >= patience_s:
                    raise
            time.sleep(_RETRY_S)

    def _meet(self, need: Need, asked: float) -> None:
        if need.deadline_us <= self._met.deadline_us and need.after <= self._met.after:
            return
        # Those who have waited for one reading share its failure too.
        if self._failed_at > asked:
            raise Unavailable(self._failure)
        try:
            self._catch_up()
        except Unavailable as error:
            self._failed_at, self._failure = time.monotonic(), str(error)
            raise
        if need.deadline_us > self._met.deadline_us:
            raise Unavailable("the deadline is too far ahead of the ledger's time")

    def _catch_up(self) -> None:
        if not self._is_loaded:
            self._load()
        committee = None
        # A new epoch may have another currency, or shorter claims.
        while committee is not self._client.epochs.newest:
            began, committee = time.monotonic(), self._client.epochs.newest
            with ThreadPoolExecutor() as threads:
                accounts = list(threads.map(self._read, committee.currencies))
            for stretch in filter(None, (stretch for _, stretch in accounts)):
                with self._path.open("ab") as file:
                    file.write(stretch.line())
                self._add(stretch)
            lifetime_us = int((committee.max_deadline_ahead_s + _CLAIM_MARGIN_S) * 1e6)
        oldest_us = min((time_us for time_us, _ in accounts), default=0)
        if self._line_count > _MAX_LINES:
            self._forget_before(_horizon_us(oldest_us) / 1e6)
        self._met = Need(oldest_us + lifetime_us, began)

    def _forget_before(self, horizon_s: float) -> None:
        """Writes the file anew, with one line for each account."""
        with tempfile.NamedTemporaryFile(dir=self._path.parent, prefix=".tmp", delete=False) as new:
            for currency, debits in self._paid.items():
                kept = {name: id for name, id in debits.items() if deadline_s(id) >= horizon_s}
                self._paid[currency], rest = kept, [name + id for name, id in kept.items()]
                new.write(_Stretch(currency, 0, self._cursors[currency], rest).line())
        os.replace(new.name, self._path)
        self._line_count = len(self._paid)

    def _read(self, currency: str) -> tuple[int, _Stretch | None]:
        """The time of the account's latest debit count, and what it has paid since the cursor."""
        closing = self._client._accounts.recent(DebitCount, self._wallet, currency)
        height, count = self._cursors.get(currency, (0, 0))
        if closing.count == count:
            return closing.timestamp_us, None
        history = History(self._client._accounts, closing, self._debit)
        horizon_us = _horizon_us(closing.timestamp_us)
        if (debits := self._take_witnessed(height, count, closing)) is None:
            debits = history.after(height, count) if height else history.since(horizon_us)
        end = closing.height, closing.count
        return closing.timestamp_us, _Stretch(currency, height, end, debits)

    def _take_witnessed(self, height: int, count: int, closing: Balance) -> list[bytes] | None:
        """The debits between a cursor and `closing`, if every one has been witnessed."""
        for waits_left in reversed(range(_MAX_WAITS)):
            ours = [it for it in self._witnessed.copy() if it[0] == closing.currency]
            new = [it for it in ours if height < it[1] <= closing.height]
            if (are_all := len(new) == closing.count - count) or not (ours and waits_left):
                break
            time.sleep(_RETRY_S)
        seen = {it: self._witnessed.pop(it) for it in ours if it[1] <= closing.height}
        return [debit for it in new if (debit := seen[it])] if are_all else None

    def _debit(self, record: Record) -> bytes | None:
        order = record.transfer.order
        is_debit = uses_reference_of(self._wallet, record.transfer)
        return order.reference + record.transfer.id if is_debit else None

    def _load(self) -> None:
        """A line that is torn or lost costs only a longer reading, so the file is never synced."""
        with suppress(FileNotFoundError), self._path.open("rb") as file:
            for line in file:
                with suppress(ValueError):
                    self._add(_Stretch.parse(line))
        self._is_loaded = True

    def _add(self, stretch: _Stretch) -> None:
        reached, _ = self._cursors.get(stretch.currency, (0, 0))
        if stretch.after <= reached < stretch.end[0]:
            debits = self._paid.setdefault(stretch.currency, {})
            debits.update((debit[:16], debit[16:]) for debit in stretch.debits)
            self._cursors[stretch.currency] = stretch.end
        self._line_count += 1
