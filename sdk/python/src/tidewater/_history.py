"""An account's transfers up to a confirmed balance, proven complete.

Two confirmed balances say how many transfers lie between them. So many distinct ones, each with
its receipt, must be all of them (docs/spec/api.md).
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from ._accounts import Accounts
from ._deadline_claims import debited_accounts
from ._pace import Race
from .endpoint import Connection
from .errors import InvalidProof, Unavailable
from .proofs import Balance, DebitCount, Receipt, Record
from .statement import FOREVER_US, proven_until_us

T = TypeVar("T")
A = TypeVar("A")
_PAGE_RECORDS = 100


@dataclass
class _Walk(Generic[T]):
    kept: list[T] = field(default_factory=list)
    """Newest first."""
    count: int = 0
    newer: Receipt | None = None
    """That of the first record after the closing balance, if there is any."""
    oldest: Receipt | None = None
    older: Receipt | None = None
    """That of the next record, if there is any."""

    def next_option(self) -> str:
        """Names the movement after `older`, by which a validator finds an old balance."""
        following = self.oldest or self.newer
        return f"&next={following.position}" if following else ""


class History(Generic[T]):
    """It gives what `keep` takes of each record. Up to a debit count, it reads debits alone."""

    def __init__(
        self,
        accounts: Accounts,
        closing: Balance,
        keep: Callable[[Record], T | None],
        cursor: int | None = None,
    ) -> None:
        """With a `cursor`, the closing count is of the records up to that position."""
        self._accounts, self._closing, self._keep = accounts, closing, keep
        self._account = closing.wallet, closing.currency
        self._first_page = "" if cursor is None else f"&cursor={cursor}"
        self._end = 1 << 64 if cursor is None else cursor + 1

    def period(self, since_us: int, until_us: int) -> tuple[int, Balance, list[T]]:
        """How far it is proven, a balance from after that, and all from `since_us` up to that."""
        if since_us > (end_us := min(until_us, proven_until_us(self._closing))):
            raise ValueError("the period begins after its end, or in the future")
        closing = self.end_at(until_us) if end_us == until_us else self._closing
        if proven_until_us(closing) < until_us < FOREVER_US:
            raise ValueError("the period has not ended; ask again later, or give no end")
        return end_us, closing, self.since(since_us)

    def end_at(self, until_us: int) -> Balance:
        """Leaves out what is dated later, if that saves any reading. Gives the closing balance."""
        if self._closing.count <= _PAGE_RECORDS or self._closing.timestamp_us <= until_us:
            return self._closing
        try:
            height = self._accounts.closing_height(self._closing.currency, until_us)
        except Unavailable:
            return self._closing

        def ask(connection: Connection, race: Race) -> Balance:
            walk = self._walk(connection, race, lambda it: it.height <= height)
            return self._accounts.confirm(Balance, *self._account, height, walk.next_option())

        if height < self._closing.height:
            self._first_page = f"&near={height}"
            self._closing = self._from_anyone(ask)
        return self._closing

    def since(self, since_us: int) -> list[T]:
        """Those from a time on, oldest first."""

        def ask(connection: Connection, race: Race) -> list[T]:
            walk = self._walk(connection, race, lambda it: it.timestamp_us < since_us)
            if walk.older is None:
                return self._complete(walk, 0, 0)
            kind, more = type(self._closing), walk.next_option()
            opening = self._accounts.confirm(kind, *self._account, walk.older.height, more)
            if opening.timestamp_us >= since_us:
                raise InvalidProof("the opening balance is too new")
            return self._complete(walk, opening.height, opening.count)

        return self._from_anyone(ask)

    def after(self, height: int, count: int) -> list[T]:
        """Those after an earlier confirmed balance, oldest first."""

        def ask(connection: Connection, race: Race) -> list[T]:
            walk = self._walk(connection, race, lambda it: it.height <= height)
            return self._complete(walk, height, count)

        return self._from_anyone(ask)

    def _from_anyone(self, ask: Callable[[Connection, Race], A]) -> A:
        roster = self._accounts.roster
        return roster.in_newest_epoch(lambda _: Race(roster).run(ask))

    def _complete(self, walk: _Walk[T], height: int, count: int) -> list[T]:
        are_after = walk.oldest is None or walk.oldest.height > height
        if not are_after or walk.count != self._closing.count - count:
            raise InvalidProof("a transfer was left out")
        return walk.kept[::-1]

    def _walk(
        self, connection: Connection, race: Race, is_too_old: Callable[[Receipt], bool]
    ) -> _Walk[T]:
        path = self._accounts.path(*self._account) + "statement?proofs=true"
        if only_debits := isinstance(self._closing, DebitCount):
            path += "&debits=true"
        walk = _Walk[T]()
        newer, cursor = self._end, self._first_page
        while True:
            page = connection.call_patiently(path + cursor)
            for line in page["records"]:
                with race.verifying():
                    record = self._accounts.roster.record(connection, line)
                receipt, legs = record.receipt, record.transfer.order.legs
                is_ours = receipt.applied and any(leg.touches(*self._account) for leg in legs)
                if only_debits:
                    chain = self._accounts.roster.epochs.chain
                    is_ours = self._account in debited_accounts(record, chain)
                if not (is_ours and receipt.position < newer):
                    raise InvalidProof("a record does not belong in this statement")
                newer = receipt.position
                if receipt.height <= self._closing.height:
                    if is_too_old(receipt):
                        walk.older = receipt
                        return walk
                    walk.count, walk.oldest = walk.count + 1, receipt
                    if (kept := self._keep(record)) is not None:
                        walk.kept.append(kept)
                else:
                    walk.newer = receipt
            if page["next"] is None:
                return walk
            if not page["records"]:
                raise InvalidProof("a page is empty, and not the last")
            cursor = f"&cursor={page['next']:d}"
