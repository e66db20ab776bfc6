"""Pays each reference at most once, across crashes, even if the folder is lost or has a rival.

An order is on disk before anyone signs it, and a repeat takes that order up again. A new one takes
its place only when f+1 validators have signed that it expired. What other folders have paid is on
the wallets' statements, which are read before anything is signed. What they pay after that, the
ledger lets nobody pay again (E22). Threads and processes may share a folder, also with the other
SDKs and the command line (sdk/README.md).
"""

import os
import threading
import time
from collections.abc import Callable, Iterable
from dataclasses import replace
from itertools import takewhile
from pathlib import Path
from typing import NamedTuple

from ._debits import Debits, Need
from ._order_files import OrderFiles, wallets_of
from ._window import send_all
from .actions import Hold, Release, Settle
from .client import Client
from .errors import Expired, NoReceipt, ReferenceInUse, Refused, Unavailable, UnknownOutcome
from .proofs import Receipt, Record
from .transfer import Order, Transfer, claiming, debited_by, payers_of

Sign = Callable[[Transfer], Transfer]

# By how much a repeat's expiry may be off. It is more than any order's lifetime.
_EXPIRY_SLACK_US = 15 * 60 * 10**6


class _Request(NamedTuple):
    order: Order
    lifetime_us: int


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
        self._files = OrderFiles(self._folder)
        self._debits: dict[str, Debits] = {}

    def submit(self, order: Order, sign: Sign) -> Receipt:
        """Submits the order, or returns the receipt that its reference already has.

        `sign` adds every signature, also those of other parties. If it raises, a party may still
        hold a complete copy, so the payment has not failed until it has expired.

        Raises as `Client.submit` does, or `ReferenceInUse` if the reference names other contents.
        Raises `Forbidden` if the client may not read a payer's wallet.
        """
        return self._pay(self._request(order), sign)

    def submit_many(self, orders: Iterable[Order], sign: Sign) -> list[Receipt | NoReceipt]:
        """Like `submit` for each, but new orders share their syncs, and errors are returned.

        They are paid in any order. Give a generator, since an order's time runs from its making.
        Once `sign` has raised, it is not called again.
        """
        turn, failures = threading.RLock(), list[Exception]()

        def sign_in_turn(transfer: Transfer) -> Transfer:
            with turn:
                if not failures:
                    try:
                        return sign(transfer)
                    except Exception as error:
                        failures.append(error)
            raise failures[0]

        def pay(group: list[_Request]) -> list[Receipt | NoReceipt]:
            with turn:
                if failures:
                    raise failures[0]
                signed, ended = self._sign_new(group, sign_in_turn)
            ended.update(zip(signed, self._send(list(signed.values())), strict=True))
            return [self._finish(it, ended.get(at), sign_in_turn) for at, it in enumerate(group)]

        requests = map(self._request, takewhile(lambda _: not failures, orders))
        results = send_all(requests, pay, _Request)
        for debits in list(self._debits.values()):
            debits.save_witnessed()
        return results

    def _sign_new(
        self, group: list[_Request], sign: Sign
    ) -> tuple[dict[int, Transfer], dict[int, Receipt | NoReceipt]]:
        """Signs those that neither this folder nor the statements have, or says why it cannot."""
        fresh, signed = [self._date(*it) for it in group], dict[int, Transfer]()
        for at in (new := sorted(self._files.store_together(fresh))):
            order, patience_s = fresh[at].order, self._client._resolve_timeout_s
            try:
                paid = self._find_paid(order, Need(order.deadline_us), patience_s)
            except Unavailable:
                return signed, {it: UnknownOutcome(fresh[it].id) for it in new if it >= at}
            if not paid:
                signed[at] = _signed(fresh[at], sign)
        return signed, {}

    def _finish(
        self, request: _Request, result: Receipt | NoReceipt | None, sign: Sign
    ) -> Receipt | NoReceipt:
        """A repeat, a rejection and an expiry go the way of a single order."""
        is_applied = isinstance(result, Receipt) and result.applied
        if result and (is_applied or isinstance(result, Refused | UnknownOutcome)):
            return result
        try:
            return self._pay(request, sign)
        except NoReceipt as error:
            return error

    def _send(self, signed: list[Transfer]) -> list[Receipt | NoReceipt]:
        results = self._client._submit(signed) if signed else []
        for transfer, result in zip(signed, results, strict=True):
            if isinstance(result, Receipt) and result.applied:
                for wallet in self._payers(transfer.order):
                    self._debits_of(wallet).witness(Record(transfer, result))
        return results

    def _debits_of(self, wallet: str) -> Debits:
        known = self._debits.get(wallet)
        return known or self._debits.setdefault(wallet, Debits(self._client, self._folder, wallet))

    def _request(self, order: Order) -> _Request:
        # Only a network's own validators can say what has expired on it.
        if order.network != self._client.genesis.network:
            raise Refused(order.signed_by().id, "wrong_network")
        for party in order.signers:
            self._client._read_for(party)
        # The order may have been dated by a later time than this client knows (K7), and a stored
        # deadline holds the reference until it has passed.
        left_us = order.deadline_us - self._client.now_us()
        longest_us = int(self._client.epochs.newest.max_deadline_ahead_s * 1e6)
        return _Request(order, min(left_us, longest_us))

    def _pay(self, request: _Request, sign: Sign) -> Receipt:
        order, lifetime_us = request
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
                if can_sign:
                    receipt = self._client.submit(_signed(stored, sign))
                else:
                    receipt = self._client.resolve(stored.id)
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
        for wallet in wallets_of(fresh.order):
            if not held.receipt and held.is_same(fresh.order):
                held = self._file_under(wallet, held.transfer, expired)
        return held

    def _file_under(self, wallet: str, wanted: Transfer, expired: set[bytes]) -> _Held:
        """Raises if it proves an attempt expired that is not yet among the `expired`."""
        attempt = self._files.latest_attempt(wallet, wanted.order)
        while True:
            # A repeat within a second makes the very same order, which may have its outcome.
            is_repeat = (path := Path(self._files.path(wallet, wanted.order, attempt))).exists()
            stored = self._files.store_if_absent(path, wanted)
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
            if id := self._debits_of(wallet).find(wanted.reference, need, patience_s):
                paid = self._fetch(id)
                # The ledger ends a hold once, and a second desk must hear that it came too late.
                return None if ended and _hold_ended_by(paid.transfer.order) == ended else paid
        return None

    def _fetch(self, id: bytes) -> _Held:
        if not (record := self._client.lookup(bytes(id))):  # A bare id is never called expired.
            raise Unavailable(f"no validator shows the transfer {id.hex()}")
        return _Held(record.transfer, record.receipt)


def _signed(stored: Transfer, sign: Sign) -> Transfer:
    if (signed := sign(stored)).id != stored.id:
        raise ValueError("a signer returned another order than it was given")
    return signed


def _hold_ended_by(order: Order) -> bytes | None:
    return order.action.hold if isinstance(order.action, Settle | Release) else None
