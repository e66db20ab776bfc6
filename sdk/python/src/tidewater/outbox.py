"""Pays each reference at most once, across crashes, even if the folder is lost or has a rival.

An order is on disk before anyone signs it, and a repeat takes that order up again. A new one takes
its place only when it is proven never to take effect. What other folders have paid is among the
wallets' debits, which are read before anything is signed. What they pay after that, the ledger lets
nobody pay again (E22). Threads and processes may share a folder, also with the other SDKs and the
command line (sdk/README.md).
"""

import os
import threading
from collections.abc import Callable, Iterable
from contextlib import suppress
from datetime import timedelta
from itertools import takewhile
from pathlib import Path

from ._debits import Debits
from ._order_files import OrderFiles
from ._request import Held, Request
from ._window import send_all
from .client import Client
from .errors import NoReceipt, ReferenceInUse, Unavailable
from .proofs import Receipt
from .transfer import Order, Transfer

Sign = Callable[[Transfer], Transfer]


class Outbox:
    """Keep one for all your payments, which then share its readings of the statements.

    A reference belongs to a payment's payers: the debited wallets that were given to
    `Client.read_as` or `Client.pay_as`. If there is none, every debited wallet is a payer.
    """

    def __init__(
        self, client: Client, folder: str | os.PathLike[str], horizon: timedelta | None = None
    ) -> None:
        """With a new folder, the first payment from a wallet waits until all its debits are read.

        A `horizon` bounds that, and the memory, to the debits of this last stretch of time. An
        older reference is then paid again if its order is not in the folder.
        """
        if horizon is not None and horizon < timedelta(0):
            raise ValueError("a horizon cannot be negative")
        self._client, self._folder, self._horizon = client, Path(folder).absolute(), horizon
        self._files = OrderFiles(self._folder)
        self._debits: dict[str, Debits] = {}

    def submit(self, order: Order, sign: Sign) -> Receipt:
        """Submits the order, or returns the receipt that its reference already has.

        `sign` adds every signature, also those of other parties. If it raises, a party may still
        hold a complete copy, so the payment has not failed until it has expired.

        A receipt is final for the reference. After `Expired`, `Refused` or `UnknownOutcome`, call
        again with the same one. Raises `ReferenceInUse` or `Contested` if it names other contents,
        and `Forbidden` if the client may not read a payer's wallet.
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

        def pay(group: list[Request]) -> list[Receipt | NoReceipt]:
            with turn:
                if failures:
                    raise failures[0]
                signed, failure = self._sign_new(group, sign_in_turn)
            results = self._client._submit(list(signed.values())) if signed else []
            ended = dict(zip(signed, zip(signed.values(), results, strict=True), strict=True))
            for request, ending in ended.items():
                request.witness(*ending)
            return [
                it.unknown(failure)
                if failure and it not in ended
                else self._finish(it, ended.get(it), sign_in_turn)
                for it in group
            ]

        requests = map(self._request, takewhile(lambda _: not failures, orders))
        results = send_all(requests, pay, Request)
        for debits in list(self._debits.values()):
            debits.save_witnessed()
        return results

    def _sign_new(
        self, group: list[Request], sign: Sign
    ) -> tuple[dict[Request, Transfer], Unavailable | None]:
        """Signs those that neither this folder nor the statements have, or says why it cannot."""
        signed = dict[Request, Transfer]()
        try:
            unpaid = [it for it in group if not it.read_ahead()]
            fresh = [it.date() for it in unpaid]
            for at in sorted(self._files.store_together(fresh)):
                with suppress(ReferenceInUse):
                    if not unpaid[at].check(Held(fresh[at])).receipt:
                        signed[unpaid[at]] = _signed(fresh[at], sign)
        except Unavailable as failure:
            return signed, failure
        return signed, None

    def _finish(
        self, request: Request, ended: tuple[Transfer, Receipt | NoReceipt] | None, sign: Sign
    ) -> Receipt | NoReceipt:
        """A repeat and an expiry go the way of a single order."""
        try:
            receipt = request.conclude(Held(ended[0]), ended[1]) if ended else None
            return receipt or self._pay(request, sign)
        except Unavailable as cause:
            return request.unknown(cause)
        except NoReceipt as error:
            return error

    def _pay(self, request: Request, sign: Sign) -> Receipt:
        try:
            while not (receipt := (held := request.take_up()).receipt):
                held = held._replace(transfer=_signed(held.transfer, sign))
                [result] = self._client._submit([held.transfer])
                request.witness(held.transfer, result)
                if receipt := request.conclude(held, result):
                    break
        except Unavailable as cause:
            raise request.unknown(cause) from cause
        return receipt

    def _debits_of(self, wallet: str) -> Debits:
        if wallet not in self._debits:
            debits = Debits(self._client, self._folder, wallet, self._horizon)
            self._debits.setdefault(wallet, debits)
        return self._debits[wallet]

    def _request(self, order: Order) -> Request:
        return Request(self._client, self._files, self._debits_of, order)


def _signed(stored: Transfer, sign: Sign) -> Transfer:
    if (signed := sign(stored)).id != stored.id:
        raise ValueError("a signer returned another order than it was given")
    return signed
