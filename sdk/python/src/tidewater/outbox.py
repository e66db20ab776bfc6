"""Pays each reference at most once, across crashes, even if the folder is lost or has a rival.

An order is on disk before anyone signs it, and a repeat takes that order up again. A new one takes
its place only when f+1 validators have signed that it expired. What other folders have paid is on
the wallets' statements, which are read before anything is signed. What they pay after that, the
ledger lets nobody pay again (E22). Threads and processes may share a folder, also with the other
SDKs and the command line (sdk/README.md).
"""

import os
import tempfile
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

from ._debits import Debits, Need
from .actions import Hold, Release, Settle
from .client import Client
from .errors import Expired, ReferenceInUse, Refused, Unavailable, UnknownOutcome
from .proofs import Receipt
from .transfer import Order, Transfer, claiming, debited_by, payers_of

Sign = Callable[[Transfer], Transfer]

# By how much a repeat's expiry may be off. It is more than any order's lifetime.
_EXPIRY_SLACK_US = 15 * 60 * 10**6


class _Held(NamedTuple):
    """The order that holds a reference."""

    transfer: Transfer
    receipt: Receipt | None = None

    def is_same(self, wanted: Order) -> bool:
        """A repeat gives a hold the same expiry, or counts the same life from a later moment."""
        order, action = self.transfer.order, wanted.action
        if isinstance(order.action, Hold) and isinstance(action, Hold):
            gap_us = action.terms.expiry_us - order.action.terms.expiry_us
            later_us = wanted.deadline_us - order.deadline_us
            if min(abs(gap_us), abs(gap_us - later_us)) <= _EXPIRY_SLACK_US:
                action = Hold(replace(action.terms, expiry_us=order.action.terms.expiry_us))
        return (order.action, order.memo) == (action, wanted.memo)


class Outbox:
    """Keep one for all your payments, which then share its readings of the statements.

    Without its folder, it knows the references that were paid in the last 35 days, and no rejected
    ones. A reference belongs to a payment's payers: the debited wallets that were given to
    `Client.read_as` or `Client.pay_as`. If there is none, every debited wallet is a payer.
    """

    def __init__(self, client: Client, folder: str | os.PathLike[str]) -> None:
        self._client, self._folder = client, Path(folder).absolute()
        self._debits: dict[str, Debits] = {}

    def submit(self, order: Order, sign: Sign) -> Receipt:
        """Submits the order, or returns the receipt that its reference already has.

        `sign` adds every signature, also those of other parties. If it raises, a party may still
        hold a complete copy, so the payment has not failed until it has expired.

        Raises as `Client.submit` does, or `ReferenceInUse` if the reference names other contents.
        Raises `Forbidden` if the client may not read a payer's wallet.
        """
        # Only a network's own validators can say what has expired on it.
        if order.network != self._client.genesis.network:
            raise Refused(order.signed_by().id, "wrong_network")
        for party in order.signers:
            self._client._read_for(party)
        # The order may have been dated by a later time than this client knows (K7), and a stored
        # deadline holds the reference until it has passed.
        left_us = order.deadline_us - self._client.now_us()
        lifetime_us = min(left_us, int(self._client.epochs.newest.max_deadline_ahead_s * 1e6))
        patience_s, may_renew = lifetime_us / 1e6 + self._client._resolve_timeout_s, True
        expired: set[bytes] = set()
        while True:
            fresh = self._date(order, lifetime_us)
            try:
                filed, began = self._file(fresh, expired), time.monotonic()
            except Expired as proof:
                # The proof may have taken longer than an order lives, so date the next after it.
                expired.add(proof.id)
                continue
            stored, receipt = self._check(fresh.order, filed, patience_s)
            if receipt:
                return receipt
            # A first reading of a long statement can use up an order's time.
            was_delayed = time.monotonic() - began > max(lifetime_us / 2e6, 1)
            # A stored order that has a replaced key, or leaves out a payer, must run out unsigned.
            has_our_keys = set(stored.order.signers) == set(order.signers)
            can_sign = has_our_keys and self._payers(order) <= payers_of(stored)
            try:
                receipt = self._send(stored, sign) if can_sign else self._client.resolve(stored.id)
            except Expired:
                if stored.id == fresh.id:
                    if not (was_delayed and may_renew):
                        raise
                    may_renew = False
                continue
            return self._check(fresh.order, _Held(stored, receipt), patience_s).receipt or receipt

    def _date(self, order: Order, lifetime_us: int) -> Transfer:
        """One deadline in each second claims. A short-lived order may have to wait for the next."""
        latest_us = self._client.now_us() + lifetime_us
        named = self._payers(order) if self._client.epochs.newest.has_named_payers else set()
        fresh = claiming(replace(order, deadline_us=latest_us), named)
        if (lost_us := latest_us - fresh.order.deadline_us) <= lifetime_us / 4:
            return fresh
        time.sleep(1 - lost_us / 1e6)
        return claiming(replace(order, deadline_us=latest_us + 10**6), named)

    def _payers(self, order: Order) -> set[str]:
        debited = debited_by(order)
        return debited & self._client._own_wallets or debited

    def _file(self, fresh: Transfer, expired: set[bytes]) -> _Held:
        """The order that holds the reference in this folder.

        All writers go through the wallets in the same order. So an order that is found under one is
        under the earlier ones too, and can be taken up.
        """
        held = _Held(fresh)
        for wallet in _wallets_of(fresh.order):
            if not held.receipt and held.is_same(fresh.order):
                held = self._file_under(wallet, held.transfer, expired)
        return held

    def _file_under(self, wallet: str, wanted: Transfer, expired: set[bytes]) -> _Held:
        """Raises if it proves an attempt expired that is not yet among the `expired`."""
        order, attempt = wanted.order, 0
        name = f"{order.network.hex()}-{wallet}-{order.reference.hex()}"
        while (self._folder / f"{name}.{attempt + 1}").exists():
            attempt += 1
        while True:
            # A repeat within a second makes the very same order, which may have its outcome.
            is_repeat = (path := self._folder / f"{name}.{attempt}").exists()
            stored = self._store_if_absent(path, wanted)
            if stored.id == wanted.id and not is_repeat:
                return _Held(stored)
            if stored.id in expired:
                attempt += 1
                continue
            try:
                settled = self._client.lookup(stored.id)
                return _Held(stored, settled.receipt if settled else None)
            except Unavailable:
                return _Held(stored)

    def _check(self, wanted: Order, held: _Held, patience_s: float) -> _Held:
        """Puts in the place of what this folder holds any transfer that has paid the reference."""
        if not (held.receipt and held.receipt.applied):
            # "Rejected" tells the caller to pay anew, so it must hold for every folder.
            until_deadline = Need(held.transfer.order.deadline_us)
            need = Need(after=time.monotonic()) if held.receipt else until_deadline
            try:
                held = self._find_paid(wanted, need, patience_s) or held
            except Unavailable as error:
                raise UnknownOutcome(held.transfer.id) from error
        if not held.is_same(wanted):
            raise ReferenceInUse(held.transfer.id)
        return held

    def _find_paid(self, wanted: Order, need: Need, patience_s: float) -> _Held | None:
        wallets = self._payers(wanted)
        if ended := _hold_ended_by(wanted):
            # A hold owns its reference. Every desk would give that, and get the first's receipt.
            if (hold := self._fetch(ended)).transfer.order.reference == wanted.reference:
                return hold
            wallets = {wanted.signers[0].wallet} & self._client._own_wallets
        for wallet in sorted(wallets):
            debits = self._debits.setdefault(wallet, Debits(self._client, self._folder, wallet))
            if id := debits.find(wanted.reference, need, patience_s):
                paid = self._fetch(id)
                # The ledger ends a hold once, and a second desk must hear that it came too late.
                return None if ended and _hold_ended_by(paid.transfer.order) == ended else paid
        return None

    def _fetch(self, id: bytes) -> _Held:
        if not (record := self._client.lookup(bytes(id))):  # A bare id is never called expired.
            raise Unavailable(f"no validator shows the transfer {id.hex()}")
        return _Held(record.transfer, record.receipt)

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
        # Several orders may share a file, with a line for each.
        for stored in map(Transfer.parse, path.read_text().split()):
            if stored.order.reference == transfer.order.reference:
                return stored
        raise ValueError(f"{path} has no order with its reference")


def _hold_ended_by(order: Order) -> bytes | None:
    return order.action.hold if isinstance(order.action, Settle | Release) else None


def _wallets_of(order: Order) -> list[str]:
    """Those for which the order uses up its reference: the debited ones, and the first signer."""
    return sorted({order.signers[0].wallet, *debited_by(order)})
