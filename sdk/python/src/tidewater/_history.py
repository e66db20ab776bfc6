"""An account's transfers up to a confirmed balance, proven complete.

Two confirmed balances say how many transfers lie between them. So many distinct ones, each with
its receipt, must be all of them (docs/api.md).
"""

from collections.abc import Callable

from ._accounts import Accounts
from ._codec import untrusted
from .endpoint import Connection
from .errors import InvalidProof, TidewaterError, Unavailable
from .proofs import Balance, Receipt, Record


class History:
    def __init__(self, accounts: Accounts, closing: Balance) -> None:
        self._accounts, self._closing = accounts, closing
        self._account = closing.wallet, closing.currency

    def since(self, since_us: int) -> list[Record]:
        """Those from a time on, oldest first."""

        def ask(connection: Connection) -> list[Record]:
            records, older = self._walk(connection, lambda it: it.timestamp_us < since_us)
            if older is None:
                return self._complete(records, 0, 0)
            query = f"height={older.height}"
            query += f"&next={records[-1].receipt.position}" if records else ""
            opening = self._accounts.confirm(Balance, *self._account, query)
            if opening.timestamp_us >= since_us:
                raise InvalidProof("the opening balance is too new")
            return self._complete(records, opening.height, opening.count)

        return self._accounts.roster.in_newest_epoch(lambda _: self._from_anyone(ask))

    def after(self, height: int, count: int) -> list[Record]:
        """Those after an earlier confirmed balance, oldest first."""

        def ask(connection: Connection) -> list[Record]:
            records, _ = self._walk(connection, lambda it: it.height <= height)
            return self._complete(records, height, count)

        return self._accounts.roster.in_newest_epoch(lambda _: self._from_anyone(ask))

    def _from_anyone(self, ask: Callable[[Connection], list[Record]]) -> list[Record]:
        """One at a time, since an honest validator may need long for a long statement."""
        for connection in self._accounts.roster.line():
            try:
                with untrusted("statement"):
                    return ask(connection)
            except TidewaterError as error:
                self._accounts.roster.demote(connection)
                failure = str(error)
        raise Unavailable(f"no validator gave a complete statement: {failure}")

    def _complete(self, records: list[Record], height: int, count: int) -> list[Record]:
        are_after = all(record.receipt.height > height for record in records)
        if not are_after or len(records) != self._closing.count - count:
            raise InvalidProof("a transfer was left out")
        return records[::-1]

    def _walk(
        self, connection: Connection, is_too_old: Callable[[Receipt], bool]
    ) -> tuple[list[Record], Receipt | None]:
        """Newest first, and the receipt of the next older one, if there is any."""
        path = self._accounts.path(*self._account) + "statement?proofs=true"
        records: list[Record] = []
        newer, cursor = 1 << 64, ""
        while True:
            page = connection.call_patiently(path + cursor)
            for line in page["records"]:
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
