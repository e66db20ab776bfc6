"""All that one wallet has used: its book, and the answers that only the outbox's folder has."""

import math
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from datetime import timedelta
from pathlib import Path

from ._book import Book
from ._forks import in_each_process
from ._old_orders import OldOrders
from ._told import Told
from ._used import Used, look_up
from .client import Client

# After a note has failed, as for want of a key.
_CARRY_RETRY_S = 60


class WalletKeys:
    def __init__(
        self, client: Client, folder: Path, wallet: str, horizon: timedelta | None
    ) -> None:
        name = f"{client.genesis.network.hex()}-{wallet}"
        self.wallet, self._client = wallet, client
        # `pay-file` has kept its orders there, so only the ledger shows them, however old.
        self._horizon = None if (folder / f"{name}.db").exists() else horizon
        self.book = Book(client._accounts, wallet, folder / f"books/{name}.python", self._since_us)
        self.told = Told(folder / f"books/{name}.told")
        self._old = OldOrders(folder, client.genesis.network, wallet)
        self._old_are_read = folder / f"books/{name}.carried"
        in_each_process(self, WalletKeys._make_locks)
        # What was so when the book last had every answer, and when to look again if it had not.
        self._carried: tuple[int, int] | None = None
        self._retry_at = math.inf

    def _make_locks(self) -> None:
        self._carrying = threading.Lock()

    def folders_answer(self, key: bytes) -> Used | None:
        if (old := self._old.latest(key)) and (used := old.final_answer(self._client)):
            return used
        self.told.read()
        id = self.told.ids.get(key)
        return look_up(self._client, id) if id else None

    def carry_over(self, note: Callable[[dict[bytes, bytes]], bool]) -> None:
        """Has the book use up each key that only the folder has an answer for.

        `note` gets those transfers' ids by key, and says whether it has entered them all.
        """
        self.book.catch_up()
        self.told.read()
        with self._carrying:
            state = self.book.generation, self._client.epochs.newest.epoch
            if state != self._carried or time.monotonic() >= self._retry_at:
                self._tell_old_answers()
                owed = {key: id for key, id in self.told.ids.copy().items() if self._is_lacked(key)}
                is_done = not owed or note(owed)
                self._carried = state
                self._retry_at = math.inf if is_done else time.monotonic() + _CARRY_RETRY_S

    def _tell_old_answers(self) -> None:
        if not self._old.keys or self._old_are_read.exists():
            return
        answers = dict[bytes, bytes]()
        for key in filter(self._is_unpaid, self._old.keys):
            # A damaged file is an error for its own key only.
            with suppress(ValueError):
                old = self._old.latest(key)
                if old and (used := old.answer_to_carry(self._client)):
                    answers[key] = used.id
        with suppress(OSError):
            self.told.add(answers)
            self._old_are_read.parent.mkdir(exist_ok=True)
            self._old_are_read.touch()

    def _is_lacked(self, key: bytes) -> bool:
        return isinstance(self.book.search(key), bytes)

    def _is_unpaid(self, key: bytes) -> bool:
        return isinstance(found := self.book.search(key), bytes) or not found.is_paid

    def _since_us(self, ledger_time_us: int) -> int:
        """Wrong clocks can leave the ledger's time far ahead, and no payment must age by that."""
        if self._horizon is None:
            return 0
        horizon_us = self._horizon // timedelta(microseconds=1)
        return max(min(ledger_time_us, time.time_ns() // 1000) - horizon_us, 0)
