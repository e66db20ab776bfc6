"""All that one wallet has used: its book, and the answers that only the outbox's folder has."""

import math
import threading
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from datetime import timedelta
from pathlib import Path

from ._answers import Use
from ._book import Book
from ._fences import Fences
from ._forks import in_each_process
from ._horizon import Horizon
from ._old_orders import OldOrders
from ._old_seizures import OldSeizures
from ._told import Told
from ._used import Undecided
from .client import Client

# After a note has failed, as for want of a key.
_CARRY_RETRY_S = 60


class WalletKeys:
    def __init__(
        self, client: Client, folder: Path, wallet: str, horizon: timedelta | None
    ) -> None:
        name = f"{client.genesis.network.hex()}-{wallet}"
        self.wallet, self._client = wallet, client
        copy = folder / f"books/{name}.python-2"
        self.book = Book(client._accounts, wallet, copy, Horizon(folder, name, horizon))
        self.told = Told(folder / f"books/{name}.told")
        self.old_seizures = OldSeizures(client, wallet)
        self._fences = Fences(folder, name) if client.genesis._suits_first_release else None
        self._old = OldOrders(folder, client.genesis.network, wallet)
        self._old_are_read = folder / f"books/{name}.carried"
        in_each_process(self, WalletKeys._make_locks)
        # What was so when the book last had every answer, and when to look again if it had not.
        self._carried: tuple[int, int] | None = None
        self._retry_at = math.inf

    def _make_locks(self) -> None:
        self._carrying = threading.Lock()

    def old_answer(self, key: bytes) -> Use | None:
        """The final answer that an earlier release has stored."""
        try:
            old = self._old.latest(key)
        except (OSError, ValueError) as error:
            raise Undecided(f"the outbox has a file that cannot be read: {error}") from error
        return old.final_answer(self._client, self.wallet) if old else None

    def told_id(self, key: bytes) -> bytes | None:
        self.told.read()
        return self.told.ids.get(key)

    def fence(self, keys: Iterable[bytes]) -> None:
        """Call it before an order under these keys is signed."""
        if self._fences:
            self._fences.add(keys)

    def fence_if_lacking(self, key: bytes) -> None:
        """Call it before a key is called used, since another folder may have used it."""
        if self._fences and not self._fences.has(key):
            self._fences.add([key])

    def carry_over(self, note: Callable[[dict[bytes, bytes]], bool]) -> None:
        """Has the book use up each key that only the folder has an answer for.

        `note` gets those transfers' ids by key, and says whether it has entered them all.
        """
        self.book.catch_up()
        self.told.read()
        with self._carrying:
            if self._fences:
                self._fences.add_earlier(self.book.entered_keys)
            state = self.book.generation, self._client.epochs.newest.epoch
            if state != self._carried or time.monotonic() >= self._retry_at:
                self._tell_old_answers()
                owed = {key: id for key, id in self.told.ids.copy().items() if self._is_lacked(key)}
                is_done = not owed or note(owed)
                self._carried = state
                self._retry_at = math.inf if is_done else time.monotonic() + _CARRY_RETRY_S

    def carry_over_later(self) -> None:
        self._retry_at = min(self._retry_at, time.monotonic() + _CARRY_RETRY_S)

    def _tell_old_answers(self) -> None:
        if not self._old.keys or self._old_are_read.exists():
            return
        answers = dict[bytes, bytes]()
        for key in filter(self._is_unpaid, self._old.keys):
            # A damaged file is an error for its own key only.
            with suppress(ValueError):
                old = self._old.latest(key)
                if old and (use := old.answer_to_carry(self._client, self.wallet)):
                    answers[key] = use.id
        with suppress(OSError):
            self.told.add(answers)
            self._old_are_read.parent.mkdir(exist_ok=True)
            self._old_are_read.touch()

    def _is_lacked(self, key: bytes) -> bool:
        return isinstance(self.book.search(key), bytes)

    def _is_unpaid(self, key: bytes) -> bool:
        found = self.book.search(key)
        return isinstance(found, bytes) or not any(it.is_paid for it in found)
