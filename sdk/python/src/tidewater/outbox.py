"""Pays each reference at most once, across crashes, even if the folder is lost or has a rival.

The ledger keeps each wallet's used references in a *book* (docs/paying-once.md). An outbox
searches its copy, and signs the head of what it has searched. Threads and processes may share a
folder, also with the other SDKs and the command line.
"""

import os
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import replace
from datetime import timedelta
from functools import partial
from itertools import takewhile
from pathlib import Path

from ._answers import CANCELLED_MEMO, Answer, Kind
from ._request import Request
from ._used import Undecided, carrying_memo
from ._wallet_keys import WalletKeys
from ._window import send_all
from .actions import Note
from .client import Client
from .errors import Cancelled, NoReceipt, ReferenceInUse, Unavailable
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
_UNDONE = "it was used up before the members accepted a loss; use a new reference"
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
        It applies only when the folder first meets a wallet, so no copy ever gets shorter.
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
        this reference. Any one of the wallet's signing keys may cancel. Raises as `submit` does:
        `ReferenceInUse` names a hold, which may yet be settled, or another's transfer. `Cancelled`
        says that nothing will be paid, and that an accepted loss has undone the record.
        """
        note = self._note(self._client._meet(owner), reference, CANCELLED_MEMO)
        request = self._request(note)
        self._run([request], partial(_sign_some, lambda it: it.signed_by(owner)))
        if isinstance(ending := request.ending, NoReceipt):
            raise ending
        assert ending
        if not ending.use.record:
            raise Cancelled(ending.use.id, _UNDONE)
        if ending.kind in (Kind.HELD, Kind.CONFLICT):
            raise ReferenceInUse(
                ending.use.id, "it has used up the reference, and may move money; look it up"
            )
        return ending.use.record

    def _pay(self, group: list[Request], sign: _SignSome) -> list[Receipt | NoReceipt]:
        self._run(group, sign)
        return [_result(it.ending) for it in group if it.ending]

    def _run(self, group: list[Request], sign: _SignSome) -> None:
        """Gives each its ending."""
        while group := [it for it in group if not it.ending]:
            free, has_failed = self._search_patiently(group)
            self._carry_late_ends(group)
            if free:
                self._send(free, sign)
            elif has_failed:
                time.sleep(_RETRY_S)

    def _send(self, free: list[Request], sign: _SignSome) -> None:
        # Of those with one reference, the later ones wait for the first.
        firsts = {it.order.reference: it for it in reversed(free)}
        sending = [it for it in free if firsts[it.order.reference] is it]
        for payer in {payer for it in sending if not it.carries_over for payer in it.payers}:
            payer.fence(it.order.reference for it in sending if payer in it.payers)
        signed = sign(sending)
        results = self._client._submit(signed)
        for request, transfer, result in zip(sending, signed, results, strict=False):
            request.take(transfer, result)
        for request in free:
            request.distrust_copies()

    def _search_patiently(self, group: list[Request]) -> tuple[list[Request], bool]:
        """Those that are to be signed, and whether any search has failed."""
        began, failures = time.monotonic(), dict[Request, Unavailable]()
        try:
            free = self._search(group, failures)
        except Unavailable as cause:
            free, failures = [], dict.fromkeys(group, cause)
        for request, failure in failures.items():
            request.fail(failure, began, is_hopeless=not self._client.epochs.newest.has_books)
        return free, bool(failures)

    def _search(self, group: list[Request], failures: dict[Request, Unavailable]) -> list[Request]:
        """It raises if the network fails. What is wrong with one key goes into `failures`."""
        if not self._client.epochs.newest.has_books:
            self._client._roster.refresh()
            if not self._client.epochs.newest.has_books:
                raise Unavailable(_UPGRADING)
        for payer in {payer for it in group if not it.carries_over for payer in it.payers}:
            payer.carry_over(partial(self._note_answers, payer.wallet))
        positions, records = defaultdict[WalletKeys, list[int]](list), dict[int, Record]()
        for request in group:
            with _apart(request, failures):
                request.search()
                for payer, entry in request.wanted:
                    positions[payer].append(entry.position)
        for payer, wanted in positions.items():
            records |= payer.book.reads.records(wanted)
        free = list[Request]()
        for request in [it for it in group if it not in failures]:
            with _apart(request, failures):
                free += [request] * request.conclude(records)
        return free

    def _carry_late_ends(self, group: list[Request]) -> None:
        """The folder answers for their keys by now, and the ledger should too (O4)."""
        owed = defaultdict[WalletKeys, dict[bytes, bytes]](dict)
        for request in group:
            if request.late_id:
                owed[request.payers[0]][request.order.reference] = request.late_id
                request.late_id = None
        for payer, ids in owed.items():
            if not self._note_answers(payer.wallet, ids):
                payer.carry_over_later()
            for request in group:
                request.distrust_copies()

    def _note_answers(self, wallet: str, ids: dict[bytes, bytes]) -> bool:
        """It signs with the key that reads the wallet, since `sign` expects its own order."""
        if not (signer := self._client._roster.passes.signer_of(wallet)):
            return False

        def request(key: bytes) -> Request:
            note = self._note(Party(wallet, signer.key), key, carrying_memo(ids[key]))
            return Request(self._client, self._keys_of, note, carries_over=True)

        def enter(group: list[Request]) -> list[bool]:
            self._run(group, partial(_sign_some, lambda it: it.signed_by(signer)))
            return [isinstance(it.ending, Answer) for it in group]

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


@contextmanager
def _apart(request: Request, failures: dict[Request, Unavailable]) -> Iterator[None]:
    try:
        yield
    except Undecided as cause:
        failures[request] = cause


def _result(ending: Answer | NoReceipt) -> Receipt | NoReceipt:
    if isinstance(ending, NoReceipt):
        return ending
    if not ending.use.record:
        return ReferenceInUse(ending.use.id, _UNDONE)
    if ending.is_repeat:
        return ending.use.record.receipt
    return (Cancelled if ending.kind is Kind.CANCELLED else ReferenceInUse)(ending.use.id)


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
