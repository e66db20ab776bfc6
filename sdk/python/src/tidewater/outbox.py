"""Pays each reference at most once, however often the caller crashes and repeats itself.

An order is on disk before anyone signs it, and a repeat takes that order up again. A new one takes
its place only when f+1 validators have signed that it expired. Threads and processes may share a
folder, also with the other SDKs and the command line (docs/formats.md).
"""

import os
import tempfile
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from .client import Client
from .errors import Expired, ReferenceInUse, Refused, Unavailable
from .proofs import Receipt
from .transfer import Order, Transfer

Sign = Callable[[Transfer], Transfer]


class Outbox:
    def __init__(self, client: Client, folder: str | os.PathLike[str]) -> None:
        self._client, self._folder = client, Path(folder).absolute()

    def submit(self, order: Order, sign: Sign) -> Receipt:
        """Submits the order, or returns the receipt that its reference already has.

        `sign` adds every signature, also those of other parties. If it raises, a party may still
        hold a complete copy, so the payment has not failed until it has expired.

        Raises as `Client.submit` does, or `ReferenceInUse` if the reference names other contents.
        """
        # Only a network's own validators can say what has expired on it.
        if order.network != self._client.genesis.network:
            raise Refused(order.signed_by().id, "wrong_network")
        # The order may have been dated by a later time than this client knows (K7), and a stored
        # deadline holds the reference until it has passed.
        left_us = order.deadline_us - self._client.now_us()
        lifetime_us = min(left_us, int(self._client.epochs.newest.max_deadline_ahead_s * 1e6))
        while True:
            fresh = replace(order, deadline_us=self._client.now_us() + lifetime_us).signed_by()
            stored: Transfer | Receipt = fresh
            # All writers go through the wallets in the same order. So an order that is found
            # under one is under the earlier ones too, and can be taken up.
            for wallet in _wallets_of(fresh.order):
                if isinstance(stored, Transfer):
                    stored = self._store_under(wallet, stored)
            if isinstance(stored, Receipt):
                return stored
            if stored.id == fresh.id:
                return self._send(stored, sign)
            # If a key was replaced meanwhile, the stored order cannot be signed, and must run out.
            can_sign = stored.order.signers == fresh.order.signers
            with suppress(Expired):
                return self._send(stored, sign) if can_sign else self._client.resolve(stored.id)

    def _store_under(self, wallet: str, wanted: Transfer) -> Transfer | Receipt:
        """The order that holds the reference for this wallet, or its receipt if it has one."""
        order, attempt = wanted.order, 0
        name = f"{order.network.hex()}-{wallet}-{order.reference.hex()}"
        while (self._folder / f"{name}.{attempt + 1}").exists():
            attempt += 1
        while True:
            stored = self._store_if_absent(self._folder / f"{name}.{attempt}", wanted)
            if stored.id == wanted.id:
                return stored
            with suppress(Expired):
                return self._take_up(stored, order)
            attempt += 1

    def _take_up(self, stored: Transfer, wanted: Order) -> Transfer | Receipt:
        settled, first = None, stored.order
        with suppress(Unavailable):
            settled = self._client.lookup(stored.id)
        if (first.action, first.memo) != (wanted.action, wanted.memo):
            raise ReferenceInUse(stored.id)
        return settled.receipt if settled else stored

    def _send(self, stored: Transfer, sign: Sign) -> Receipt:
        if (signed := sign(stored)).id != stored.id:
            raise ValueError("a signer returned another order than it was given")
        return self._client.submit(signed)

    def _store_if_absent(self, path: Path, transfer: Transfer) -> Transfer:
        """A hard link appears whole or not at all, and never replaces a file: the first wins."""
        self._folder.mkdir(parents=True, exist_ok=True)
        with tempfile.NamedTemporaryFile("w", dir=self._folder, prefix=".tmp") as scratch:
            print(transfer, file=scratch, flush=True)
            os.fsync(scratch)
            with suppress(FileExistsError):
                os.link(scratch.name, path)
        # Every folder on the way may be new, and an earlier writer may have died before this.
        for folder in filter(lambda it: os.access(it, os.W_OK), path.parents):
            descriptor = os.open(folder, os.O_RDONLY)
            try:
                os.fsync(descriptor)
            finally:
                os.close(descriptor)
        return Transfer.parse(path.read_text())


def _wallets_of(order: Order) -> list[str]:
    """Those for which the order uses up its reference: the debited ones, and the first signer."""
    return sorted({order.signers[0].wallet, *(leg.sender for leg in order.legs)})
