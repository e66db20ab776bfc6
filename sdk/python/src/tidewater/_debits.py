"""The references that a wallet has used up, from its proven debits in every currency.

What is paid after a reading is claimed in the ledger (E22). So one reading serves every order whose
deadline comes before such a claim can end. If the outbox has seen the receipts of as many distinct
debits as the signed count has grown by, those are all of them, and it reads no statement.

`accept-loss` undoes blocks, and others with later timestamps then take their heights. So each
reading first checks that the log still has the blocks that the stored and seen debits rest on.
"""

import math
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import timedelta
from hashlib import sha256
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple, Self

from ._clock import HARMLESS_LEAD_S
from ._codec import Reader, sequence, uint
from ._finality import debited_accounts
from ._history import History
from ._owners import counts_for
from .client import Client
from .errors import Unavailable
from .proofs import Balance, DebitCount, Record
from .transfer import TransferId, deadline_s, not_claiming

# A claim outlasts the limit on deadlines by this much.
_CLAIM_MARGIN_S = 30
# A file of more lines is written anew, without the debits beyond the horizon.
_MAX_LINES = 1000
_RETRY_S = 0.25
# How often a reading waits for receipts that are on their way, before it does without.
_MAX_WAITS = 8
# No network stops, accepts a loss and goes on in less time. So a block that is in the log vouches
# for one that came less than this before it.
_SHORTEST_RECOVERY_US = 10**6
# It makes a line of another layout count as damaged.
_TAG = b"debits"


def _precedence(id: bytes) -> tuple[bool, bytes]:
    """Of several debits under one reference, the least counts: an outbox's, or the earliest."""
    deadline_us = int.from_bytes(id[:8])
    return not_claiming(deadline_us) == deadline_us, id


class Need(NamedTuple):
    """Which reading will do."""

    deadline_us: int = 0
    """Every later claim must hold until then."""
    after: float = -math.inf
    """It must have begun after this monotonic time."""


class _Cursor(NamedTuple):
    """A debit count, with the block that it rests on."""

    height: int = 0
    timestamp_us: int = 0
    debit_count: int = 0
    since_us: int = 0
    """Debits from before this time may be left out. It is 0 unless an outbox has a horizon."""


class _Stretch(NamedTuple):
    """The debits of one account between two debit counts. It is one line of the file."""

    currency: str
    after_us: int
    """The timestamp of the cursor that it continues, or 0 if there was none."""
    end: _Cursor
    debits: list[bytes]
    """Each is a reference and an id."""

    def line(self) -> bytes:
        """It begins with a line feed, which ends any torn line before it."""
        numbers = b"".join(uint(it, 8) for it in (self.after_us, *self.end))
        data = self.currency.encode() + numbers + sequence(self.debits)
        return b"\n" + (sha256(_TAG + data).digest() + data).hex().encode()

    @classmethod
    def parse(cls, line: bytes) -> Self:
        reader = Reader(bytes.fromhex(line.decode()))
        if reader.take(32) != sha256(_TAG + reader.rest).digest():
            raise ValueError("the line is damaged")
        currency, after_us = reader.currency(), reader.uint(8)
        end = _Cursor(*(reader.uint(8) for _ in _Cursor._fields))
        debits = [reader.rest[48 * at : 48 * at + 48] for at in range(reader.uint(4))]
        return cls(currency, after_us, end, debits)


class Debits:
    def __init__(
        self, client: Client, folder: Path, wallet: str, horizon: timedelta | None
    ) -> None:
        self._client, self._wallet, self._horizon = client, wallet, horizon
        self.has_horizon = horizon is not None
        self._path = folder / f"{client.genesis.network.hex()}-{wallet}-paid"
        # `pay-file` keeps its orders there, so only the debits show them, however old.
        self._database = folder / f"{client.genesis.network.hex()}-{wallet}.db"
        self._lock = threading.Lock()
        self._paid: dict[str, dict[bytes, bytes]] = {}
        self._line_count = 0
        self._cursors: dict[str, _Cursor] = {}
        # By currency, height, timestamp and position, the debits seen since the last reading.
        self._witnessed: dict[tuple[str, int, int, int], bytes | None] = {}
        self._is_loaded = False
        self._met = Need(deadline_us=-1)
        # The monotonic time from which the last reading serves no deadline.
        self._stale_at = math.inf
        self._failed_at, self._failure = -math.inf, ""

    def witness(self, record: Record) -> None:
        place = record.receipt.height, record.receipt.timestamp_us, record.receipt.position
        for wallet, currency in debited_accounts(record, self._client.epochs.chain):
            if wallet == self._wallet:
                self._witnessed[currency, *place] = self._debit(record)

    def save_witnessed(self) -> None:
        """Spares the next process reading them from the statements."""
        if self._witnessed:
            with suppress(Unavailable), self._lock:
                self._catch_up()

    def has_read(self, need: Need) -> bool:
        if need.deadline_us and time.monotonic() >= self._stale_at:
            return False
        return need.deadline_us <= self._met.deadline_us and need.after <= self._met.after

    def fetch(self, reference: bytes, need: Need, patience_s: float) -> Record | None:
        """As `find`, but the transfer itself and its receipt."""
        began = time.monotonic()
        while id := self.find(reference, need, patience_s):
            if isinstance(found := self._client._find(TransferId.of(id)), Record):
                return found
            # `accept-loss` has undone it since it was read, or may have.
            if found:
                with self._lock:
                    self._forget_all()
            if time.monotonic() - began >= patience_s:
                raise Unavailable(f"no validator shows the transfer {id.hex()}")
            need = Need(after=time.monotonic())
            time.sleep(_RETRY_S)
        return None

    def find(self, reference: bytes, need: Need, patience_s: float) -> bytes | None:
        """The id of a transfer by which the wallet has used up the reference."""
        began = time.monotonic()
        while True:
            asked = time.monotonic()
            try:
                with self._lock:
                    self._meet(need, asked)
                    ids = (debits.get(reference) for debits in self._paid.values())
                    return min(filter(None, ids), key=_precedence, default=None)
            except Unavailable:
                if time.monotonic() - began >= patience_s:
                    raise
            time.sleep(_RETRY_S)

    def _meet(self, need: Need, asked: float) -> None:
        if self.has_read(need):
            return
        # Those who have waited for one reading share its failure too.
        if self._failed_at > asked:
            raise Unavailable(self._failure)
        try:
            self._catch_up()
        except Unavailable as error:
            self._failed_at, self._failure = time.monotonic(), str(error)
            raise
        if not self.has_read(need):
            raise Unavailable("the deadline is too far ahead of the ledger's time")

    def _catch_up(self) -> None:
        if not self._is_loaded:
            self._load()
        committee = None
        # A new epoch may have another currency, or shorter claims.
        while committee is not self._client.epochs.newest:
            began, committee = time.monotonic(), self._client.epochs.newest
            with ThreadPoolExecutor() as threads:
                counts = list(threads.map(self._count, committee.currencies))
                if not all(list(threads.map(self._continues, counts))):
                    self._forget_all()
                stretches = list(threads.map(self._read, counts))
            for stretch in filter(None, stretches):
                # The file only spares the next process a reading, so a full disk is no error.
                with suppress(OSError):
                    self._path.parent.mkdir(parents=True, exist_ok=True)
                    with self._path.open("ab") as file:
                        file.write(stretch.line())
                self._add(stretch)
            lifetime_us = int((committee.max_deadline_ahead_s + _CLAIM_MARGIN_S) * 1e6)
        oldest_us = min((it.timestamp_us for it in counts), default=0)
        if self._line_count > _MAX_LINES:
            self._forget_before(self._oldest_needed_us(oldest_us))
        self._met = Need(oldest_us + lifetime_us, began)
        # An accepted loss may take back a time that is ahead of the clocks.
        is_ahead = oldest_us / 1e6 > time.time() + HARMLESS_LEAD_S
        self._stale_at = began + _CLAIM_MARGIN_S if is_ahead else math.inf

    def _oldest_needed_us(self, ledger_time_us: int) -> int:
        """Wrong clocks can leave the ledger's time far ahead, and no payment must age by that."""
        if self._horizon is None or self._database.exists():
            return 0
        horizon_us = self._horizon // timedelta(microseconds=1)
        return max(min(ledger_time_us, time.time_ns() // 1000) - horizon_us, 0)

    def _forget_all(self) -> None:
        self._paid, self._cursors, self._line_count, self._met = {}, {}, 0, Need(deadline_us=-1)
        with suppress(OSError):
            self._path.unlink()

    def _forget_before(self, since_us: int) -> None:
        """Writes the file anew, with one line for each account."""
        lines = []
        for currency, debits in self._paid.items():
            kept = {name: id for name, id in debits.items() if deadline_s(id) >= since_us / 1e6}
            end = self._cursors[currency]
            end = end._replace(since_us=max(end.since_us, since_us))
            self._paid[currency], self._cursors[currency] = kept, end
            lines.append(
                _Stretch(currency, 0, end, [name + id for name, id in kept.items()]).line()
            )
        self._line_count = len(lines)
        with (
            suppress(OSError),
            tempfile.TemporaryDirectory(".tmp", dir=self._path.parent) as scratch,
        ):
            (new := Path(scratch, "new")).write_bytes(b"".join(lines))
            new.replace(self._path)

    def _count(self, currency: str) -> Balance:
        return self._client._accounts.recent(DebitCount, self._wallet, currency)

    def _continues(self, closing: Balance) -> bool:
        """Whether a reading can go on from the account's cursor."""
        if not (cursor := self._cursors.get(closing.currency)):
            return True
        reaches_back = cursor.since_us <= self._oldest_needed_us(closing.timestamp_us)
        return reaches_back and self._client._accounts.leads_to(
            cursor.height, cursor.timestamp_us, closing
        )

    def _read(self, closing: Balance) -> _Stretch | None:
        """What the account has paid since its cursor."""
        since_us = self._oldest_needed_us(closing.timestamp_us)
        cursor = self._cursors.get(closing.currency, _Cursor(since_us=since_us))
        if closing.count == cursor.debit_count:
            return None
        history = History(self._client._accounts, closing, self._debit)
        if (debits := self._take_witnessed(cursor, closing)) is None:
            start = cursor.height, cursor.debit_count
            debits = history.after(*start) if cursor.height else history.since(since_us)
        end = _Cursor(closing.height, closing.timestamp_us, closing.count, cursor.since_us)
        return _Stretch(closing.currency, cursor.timestamp_us, end, debits)

    def _take_witnessed(self, cursor: _Cursor, closing: Balance) -> list[bytes] | None:
        """The debits between a cursor and `closing`, if every one has been witnessed."""
        for waits_left in reversed(range(_MAX_WAITS)):
            ours = [it for it in self._witnessed.copy() if it[0] == closing.currency]
            new = sorted(it for it in ours if cursor.height < it[1] <= closing.height)
            are_all = len(new) == closing.count - cursor.debit_count
            if are_all or not (ours and waits_left):
                break
            time.sleep(_RETRY_S)
        seen = {it: self._witnessed.pop(it) for it in ours if it[1] <= closing.height}
        lasts = [
            it for it, later in pairwise(new) if not 0 <= later[2] - it[2] < _SHORTEST_RECOVERY_US
        ]
        if are_all and all(
            self._client._accounts.leads_to(it[1], it[2], closing) for it in lasts + new[-1:]
        ):
            return [debit for it in new if (debit := seen[it])]
        return None

    def _debit(self, record: Record) -> bytes | None:
        order = record.transfer.order
        is_debit = counts_for(self._wallet, record.transfer)
        return order.reference + record.transfer.id if is_debit else None

    def _load(self) -> None:
        """A line that is torn or lost costs only a longer reading, so the file is never synced."""
        with suppress(FileNotFoundError), self._path.open("rb") as file:
            for line in file:
                with suppress(ValueError):
                    self._add(_Stretch.parse(line))
        self._is_loaded = True

    def _add(self, stretch: _Stretch) -> None:
        stored, end = self._cursors.get(stretch.currency, _Cursor()), stretch.end
        is_next = stretch.after_us <= stored.timestamp_us < end.timestamp_us
        if is_next and stored.since_us <= end.since_us:
            debits = self._paid.setdefault(stretch.currency, {})
            for name, id in ((debit[:16], debit[16:]) for debit in stretch.debits):
                debits[name] = min(debits.get(name, id), id, key=_precedence)
            self._cursors[stretch.currency] = stretch.end
        self._line_count += 1
