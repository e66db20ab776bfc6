"""An account's transfers up to a confirmed balance, proven complete.

Two confirmed balances say how many transfers lie between them. So many distinct ones, each with
its receipt, must be all of them (docs/api.md).
"""

from collections.abc import Callable

from ._accounts import Accounts
from ._pace import Race
from .endpoint import Connection
from .errors import InvalidProof
from .proofs import Balance, Receipt, Record


class History:
    def __init__(self, accounts: Accounts, closing: Balance) -> None:
        self._accounts, self._closing = accounts, closing
        self._account = closing.wallet, closing.currency

    def since(self, since_us: int) -> list[Record]:
        """Those from a time on, oldest first."""

        def ask(connection: Connection, race: Race) -> list[Record]:
            records, older = self._walk(connection, race, lambda it: it.timestamp_us < since_us)
            if older is None:
                return self._complete(records, 0, 0)
            more = f"&next={records[-1].receipt.position}" if records else ""
            opening = self._accounts.confirm(Balance, *self._account, older.height, more)
            if opening.timestamp_us >= since_us:
                raise InvalidProof("the opening balance is too new")
            return self._complete(records, opening.height, opening.count)

        return self._from_anyone(ask)

    def after(self, height: int, count: int) -> list[Record]:
        """Those after an earlier confirmed balance, oldest first."""

        def ask(connection: Connection, race: Race) -> list[Record]:
            records, _ = self._walk(connection, race, lambda it: it.height <= height)
            return self._complete(records, height, count)

        return self._from_anyone(ask)

    def _from_anyone(self, ask: Callable[[Connection, Race], list[Record]]) -> list[Record]:
        roster = self._accounts.roster
        return roster.in_newest_epoch(lambda _: Race(roster).run(ask))

    def _complete(self, records: list[Record], height: int, count: int) -> list[Record]:
        are_after = all(record.receipt.height > height for record in records)
        if not are_after or len(records) != self._closing.count - count:
            raise InvalidProof("a transfer was left out")
        return records[::-1]

    def _walk(
        self, connection: Connection, race: Race, is_too_old: Callable[[Receipt], bool]
    ) -> tuple[list[Record], Receipt | None]:
        """Newest first, and the receipt of the next older one, if there is any."""
        path = self._accounts.path(*self._account) + "statement?proofs=true"
        records: list[Record] = []
        newer, cursor = 1 << 64, ""
        while True:
            page = connection.call_patiently(path + cursor)
            for line in page["records"]:
                with race.verifying():
                    record = self._accounts.roster.record(connection, line)
                receipt, legs = record.receipt, record.transfer.order.legs
                is_ours = any(leg.touches(*self._account) for leg in legs)
                if not (is_ours and receipt.applied and receipt.position < newer):
                    raise InvalidProof("a record does not belong in this statement")
                newer = receipt.position
                if receipt.height <= self._closing.height:
                    if is_too_old(receipt):
                        return records, receipt
                    records.append(record)
            if page["next"] is None:
                return records, None
            if not page["records"]:
                raise InvalidProof("a page is empty, and not the last")
            cursor = f"&cursor={page['next']:d}"
