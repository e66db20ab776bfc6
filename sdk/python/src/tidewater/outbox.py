"""Pays each reference at most once, across crashes, even if the folder is lost or has a rival.

The ledger keeps each wallet's used references in a *book* (docs/paying-once.md). An outbox
searches its copy, and signs the head of what it has searched. Threads and processes may share a
folder, also with the other SDKs and the command line.
"""

import os
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import replace
from datetime import timedelta
from functools import partial
from itertools import takewhile
from pathlib import Path

from ._request import Request
from ._used import Used, carrying_memo
from ._wallet_keys import WalletKeys
from ._window import send_all
from .actions import Note
from .client import Client
from .errors import NoReceipt, Unavailable
from .proofs import Receipt, Record
from .transfer import Order, Party, Signer, Transfer

Sign = Callable[[Transfer], Transfer]
# It may sign only the first few.
_SignSome = Callable[[list[Request]], list[Transfer]]

_RETRY_S = 0.25
# An order's time runs from its signature, so what a slow signer has signed by then is sent.
_SIGNING_S = 1
# A group that has waited this long for the signer searches again, since its heads have aged.
_LONGEST_TURN_WAIT_S = 10
_UPGRADING = "an outbox pays only in protocol version 7, so ask the members to raise the version"


class Outbox:
    """Keep one for all your payments, which then share its copies of the books.

    A reference belongs to a payment's payers: the debited wallets that were given to
    `Client.read_as` or `Client.pay_as`. If there is none, every debited wallet is a payer.
    """

    def __init__(
        self, client: Client, folder: str | os.PathLike[str], horizon: timedelta | None = None
    ) -> None:
        """With a new folder, the first payment from a wallet waits until all its book is read.

        A `horizon` bounds that to this last stretch of time. An older reference is then paid again.
        """
        if horizon is not None and horizon < timedelta(0):
            raise ValueError("a horizon cannot be negative")
        self._client, self._folder, self._horizon = client, Path(folder).absolute(), horizon
        self._keys: dict[str, WalletKeys] = {}

    def submit(self, order: Order, sign: Sign) -> Receipt:
        """Submits the order, or returns the receipt that its reference already has.

        `sign` adds every signature, also those of other parties. It is called again if the order
        has grown too old meanwhile. If it raises, a party may still hold a complete copy.

        A receipt is final for the reference. After `Expired`, `Refused` or `UnknownOutcome`, call
        again with the same one, or `cancel` it. Raises `ReferenceInUse` if it names other contents,
        and `Forbidden` if the client may not read a payer's wallet.
        """
        [result] = self._pay([self._request(order)], partial(_sign_some, sign))
        if isinstance(result, NoReceipt):
            raise result
        return result

    def submit_many(self, orders: Iterable[Order], sign: Sign) -> list[Receipt | NoReceipt]:
        """Like `submit` for each, but errors are returned.

        They are paid in any order. Give a generator, since an order's time runs from its making.
        Once `sign` has raised, it is not called again.
        """
        turn, failures = threading.Lock(), list[Exception]()

        # A turn for each order would cost a change of threads for each.
        def sign_in_turn(group: list[Request]) -> list[Transfer]:
            if not turn.acquire(timeout=_LONGEST_TURN_WAIT_S):
                return []
            try:
                if not failures:
                    return _sign_some(sign, group)
            except Exception as error:
                failures.append(error)
            finally:
                turn.release()
            raise failures[0]

        requests = map(self._request, takewhile(lambda _: not failures, orders))
        return send_all(requests, lambda group: self._pay(group, sign_in_turn), Request)

    def cancel(self, owner: Signer, reference: bytes) -> Record:
        """Makes a wallet's reference final, and gives the transfer that has used it up.

        If that record is `paid`, the payment came first. Otherwise none will ever be made under
        this reference. Any one of the wallet's signing keys may cancel. Raises as `submit` does.
        """
        note = self._note(self._client._meet(owner), reference, b"cancelled")
        request = self._request(note)
        self._run([request], partial(_sign_some, lambda it: it.signed_by(owner)))
        if isinstance(ending := request.ending, NoReceipt):
            raise ending
        assert isinstance(ending, Used)
        if not ending.record:
            raise ending.undone()
        return ending.record

    def _pay(self, group: list[Request], sign: _SignSome) -> list[Receipt | NoReceipt]:
        self._run(group, sign)
        endings = [(it.order, it.ending) for it in group if it.ending]
        return [end.answer(order) if isinstance(end, Used) else end for order, end in endings]

    def _run(self, group: list[Request], sign: _SignSome) -> None:
        """Gives each its ending."""
        while group := self._search_patiently(group):
            # Of those with one reference, the later ones wait for the first.
            firsts = {it.order.reference: it for it in reversed(group)}
            sending = [it for it in group if firsts[it.order.reference] is it]
            signed = sign(sending)
            del sending[len(signed) :]
            results = self._client._submit(signed)
            for request, transfer, result in zip(sending, signed, results, strict=True):
                request.take(transfer, result)
            for request in group:
                request.distrust_copies()

    def _search_patiently(self, group: list[Request]) -> list[Request]:
        """Those that are to be signed. All others have their ending."""
        began = time.monotonic()
        while group := [it for it in group if not it.ending]:
            try:
                self._search(group)
                return [it for it in group if not it.ending]
            except Unavailable as cause:
                is_hopeless = not self._client.epochs.newest.has_books
                for request in group:
                    request.distrust_copies()
                    if is_hopeless or time.monotonic() - began >= request.patience_s:
                        request.ending = request.ending or request.unknown(cause)
            time.sleep(_RETRY_S)
        return []

    def _search(self, group: list[Request]) -> None:
        if not self._client.epochs.newest.has_books:
            self._client._roster.refresh()
            if not self._client.epochs.newest.has_books:
                raise Unavailable(_UPGRADING)
        for payer in {payer for it in group if not it.carries_over for payer in it.payers}:
            payer.carry_over(partial(self._note_answers, payer.wallet))
        positions = defaultdict[WalletKeys, list[int]](list)
        for request in group:
            request.search()
            if request.wanted:
                positions[request.wanted[0]].append(request.wanted[1].position)
        records = {payer: payer.book.reads.records(it) for payer, it in positions.items()}
        for request in group:
            wanted = request.wanted
            request.conclude(records[wanted[0]][wanted[1].position] if wanted else None)

    def _note_answers(self, wallet: str, ids: dict[bytes, bytes]) -> bool:
        """It signs with the key that reads the wallet, since `sign` expects its own order."""
        if not (signer := self._client._roster.passes.signer_of(wallet)):
            return False

        def request(key: bytes) -> Request:
            note = self._note(Party(wallet, signer.key), key, carrying_memo(ids[key]))
            return Request(self._client, self._keys_of, note, carries_over=True)

        def enter(group: list[Request]) -> list[bool]:
            self._run(group, partial(_sign_some, lambda it: it.signed_by(signer)))
            return [isinstance(it.ending, Used) for it in group]

        # The folder goes on answering, so a signer that fails here stops no payment.
        with suppress(OSError):
            return all(send_all(map(request, ids), enter, Request))
        return False

    def _note(self, party: Party, key: bytes, memo: bytes) -> Order:
        return replace(self._client._order([party], Note()), reference=key, memo=memo)

    def _keys_of(self, wallet: str) -> WalletKeys:
        if wallet not in self._keys:
            keys = WalletKeys(self._client, self._folder, wallet, self._horizon)
            self._keys.setdefault(wallet, keys)
        return self._keys[wallet]

    def _request(self, order: Order) -> Request:
        return Request(self._client, self._keys_of, order)


def _sign_some(sign: Sign, group: list[Request]) -> list[Transfer]:
    due, signed = time.monotonic() + _SIGNING_S, list[Transfer]()
    for request in group:
        signed.append(_signed(request.unsigned(), sign))
        if time.monotonic() > due:
            break
    return signed


def _signed(unsigned: Transfer, sign: Sign) -> Transfer:
    if (signed := sign(unsigned)).id != unsigned.id:
        raise ValueError("a signer returned another order than it was given")
    return signed
