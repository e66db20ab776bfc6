"""Reads the orders that outboxes stored before books, each under its reference (sdk/README.md)."""

import os
import re
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from ._answers import BEYOND_ANY_LIFETIME_US, Use
from ._deadline_claims import has_claim, is_payer
from ._fences import is_fence
from ._used import has_lost_its_claim, look_up
from .client import Client
from .errors import Expired
from .transfer import Transfer, debited_by

# Ends a file unless its release called every rejection final.
_FORMAT_MARK = "format-2"


class OldOrder(NamedTuple):
    transfer: Transfer
    is_early: bool
    was_told: bool
    """Whether a caller has heard that it was rejected for good."""

    def final_answer(self, client: Client, wallet: str) -> Use | None:
        """Raises `Unavailable` if that is not known yet."""
        id, order = self.transfer.id, self.transfer.order
        # An order with a claim fails once the book is open, so it need not be waited for.
        is_live = order.deadline_us < client.now_us() + BEYOND_ANY_LIFETIME_US
        if self.was_told or (is_live and not has_claim(self.transfer)):
            record = look_up(client, id)
        else:
            record = None
            with suppress(Expired):
                record = client.lookup(id)
        if record and has_lost_its_claim(record):
            record = None
        is_final = self.was_told or (record and (record.paid or self.is_early))
        return Use(wallet, id, record, is_carried=True) if is_final else None

    def answer_to_carry(self, client: Client, wallet: str) -> Use | None:
        """The same, unless it is an applied payment, which is among the wallet's debits."""
        is_payment = bool(debited_by(self.transfer.order))
        if is_payment and not (self.is_early or self.was_told):
            return None
        use = self.final_answer(client, wallet)
        return None if use and use.record and use.record.paid and is_payment else use


class OldOrders:
    def __init__(self, folder: Path, network: bytes, wallet: str) -> None:
        self._folder, self._wallet, self._prefix = folder, wallet, f"{network.hex()}-{wallet}-"
        first_attempt = re.compile(rf"{self._prefix}([0-9a-f]{{32}})\.0")
        names = os.listdir(folder) if folder.is_dir() else []
        self.keys = {bytes.fromhex(it[1]) for it in map(first_attempt.fullmatch, names) if it}

    def latest(self, key: bytes) -> OldOrder | None:
        """The last attempt at the key, if that was the wallet's own. A damaged file is an error."""
        if key not in self.keys:
            return None
        attempt = 0
        while (path := self._path(key, attempt + 1)).exists() and not is_fence(path):
            attempt += 1
        lines = (path := self._path(key, attempt)).read_text().split()
        # Several orders may share a file, with a line for each.
        for transfer in (Transfer.parse(it) for it in lines if key.hex() in it):
            if transfer.order.reference == key:
                was_told = attempt > 0 and not transfer.missing()
                order = OldOrder(transfer, lines[-1] != _FORMAT_MARK, was_told)
                return order if is_payer(self._wallet, transfer) else None
        raise ValueError(f"{path} has no order with its reference")

    def _path(self, key: bytes, attempt: int) -> Path:
        return self._folder / f"{self._prefix}{key.hex()}.{attempt}"
