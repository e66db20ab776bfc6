"""Protocol version 7 entered no seizure without claims. Its issuer's statement has it (O11)."""

import math
import threading
import time

from ._forks import in_each_process
from ._history import History
from .actions import Seize
from .client import Client
from .proofs import Record


class OldSeizures:
    """Those of one wallet. The searches that wait share a reading."""

    def __init__(self, client: Client, wallet: str) -> None:
        self._client, self._wallet = client, wallet
        self._records = list[Record]()
        # When the last reading began, and when the newest known epoch had.
        self._began, self._epoch_us = -math.inf, -1
        in_each_process(self, OldSeizures._make_locks)

    def _make_locks(self) -> None:
        self._reading = threading.Lock()

    def under(self, key: bytes, moment: float) -> list[Record]:
        """Oldest first. Call it after the book's search, which shows a new epoch."""
        chain = self._client.epochs.chain
        currencies = {
            code
            for it in chain.committees
            for code in it.unentered_seizures
            if it.currencies[code].issuer == self._wallet
        }
        with self._reading:
            is_recent = chain.newest.enters_seizures or self._began >= moment
            if self._epoch_us != chain.newest.began_us or not is_recent:
                began = time.monotonic()
                self._records = [it for code in sorted(currencies) for it in self._read(code)]
                self._began, self._epoch_us = began, chain.newest.began_us
            return [it for it in self._records if it.transfer.order.reference == key]

    def _read(self, currency: str) -> list[Record]:
        def keep(record: Record) -> Record | None:
            action = record.transfer.order.action
            is_own = isinstance(action, Seize) and action.leg.payee == self._wallet
            return record if is_own else None

        balance = self._client.balance(self._wallet, currency)
        return list(History(self._client._accounts, balance, keep).since(0))
