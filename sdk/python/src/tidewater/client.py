"""The client: paying, and reading the ledger."""

import random
import secrets
import time
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial

from ._codec import Json, sized, uint, untrusted
from ._roster import Roster
from ._submission import GROUP_SIZE, Submission
from .endpoint import CallFailed, Connection, Endpoint
from .errors import (
    Expired,
    InvalidProof,
    NoReceipt,
    Refused,
    TidewaterError,
    Unavailable,
    UnknownOutcome,
)
from .genesis import Genesis
from .proofs import Balance, Receipt, Record, expired_statement, verify_share
from .transfer import Order, Transfer, Wallet, deadline_s

_GROUPS_AT_ONCE = 8
_POLL_S = 0.2


class Client:
    """A connection to a whole network. Threads may share one."""

    def __init__(
        self,
        genesis: Genesis,
        endpoints: Sequence[Endpoint] | None = None,
        *,
        resolve_timeout_s: float = 30,
    ) -> None:
        """`endpoints` are in order of preference: by default all of genesis, shuffled.

        Proving "expired" or a balance takes f+1 of them. `resolve_timeout_s` is how long past a
        deadline to keep asking what became of a transfer.
        """
        if endpoints is None:
            listed = [Endpoint(index, url) for index, url in enumerate(genesis.urls)]
            endpoints = random.sample(listed, len(listed))
        self.genesis = genesis
        self._roster = Roster(endpoints)
        self._resolve_timeout_s = resolve_timeout_s

    def sign(
        self,
        wallet: Wallet,
        payee: bytes,
        currency: str,
        amount: int,
        *,
        reference: bytes | None = None,
        memo: bytes = b"",
        valid_for_s: float | None = None,
    ) -> Transfer:
        """Signs a transfer that is valid, by default, for half as long as genesis allows."""
        lifetime_s = self.genesis.max_deadline_ahead_s / 2 if valid_for_s is None else valid_for_s
        order = Order(
            network=self.genesis.network,
            sender=wallet.id,
            payee=payee,
            currency=currency,
            amount=amount,
            deadline_us=int((time.time() + lifetime_s) * 1e6),
            reference=secrets.token_bytes(16) if reference is None else reference,
            memo=memo,
        )
        return wallet.sign(order)

    def submit(self, transfer: Transfer) -> Receipt:
        """Returns the verified receipt, which says whether it was *applied or rejected*.

        Submitting the same transfer again, at any time and from any process, is safe and gives
        the same outcome. Raises `Expired`, `Refused` or `UnknownOutcome`.
        """
        return _unwrap(self.submit_many([transfer])[0])

    def submit_many(self, transfers: Iterable[Transfer]) -> list[Receipt | NoReceipt]:
        """Like `submit` for each, in order, but errors are returned: one harms no other."""
        given = list(transfers)
        groups = [given[at : at + GROUP_SIZE] for at in range(0, len(given), GROUP_SIZE)]
        with ThreadPoolExecutor(_GROUPS_AT_ONCE) as threads:
            return [result for group in threads.map(self._submit, groups) for result in group]

    def resolve(self, id: bytes) -> Receipt:
        """Waits for a transfer's outcome without sending it. Raises as `submit` does."""
        return _unwrap(self._resolve(id, time.time()))

    def lookup(self, id: bytes) -> Record | None:
        """Asks once: the transfer and its receipt, or `None` if nothing is certain yet.

        Raises `Expired` once f+1 validators have signed that, and `Unavailable`.
        """
        signatures: dict[int, bytes] = {}
        pending = 0
        for validator, answer in self._roster.canvass(partial(self._ask_about, sized(id, 32))):
            if isinstance(answer, Record):
                return answer
            if answer is None:
                pending += 1
            else:
                signatures[validator] = answer
            if len(signatures) == self.genesis.one_honest:
                raise Expired(id, signatures)
            if pending == self.genesis.one_honest:
                break
        return None

    def balance(self, wallet: bytes, currency: str) -> Balance:
        """A wallet's balance at a recent height, signed by f+1 validators."""
        path = f"wallets/{wallet.hex()}/{currency}/balance"

        def latest(connection: Connection) -> int:
            height: int = connection.call(path)["height"]
            uint(height, 8)
            return height

        def signed(height: int, connection: Connection) -> Balance:
            answer = _patiently(connection, f"{path}?height={height}&signed=true")
            balance = Balance(wallet, currency, answer["amount"], height)
            verify_share(answer["share"], balance.statement(), connection.validator, self.genesis)
            return balance

        heights, enough = self._roster.canvass(latest), self.genesis.one_honest
        while True:
            height, votes = next(heights), Counter[Balance]()
            with suppress(Unavailable):
                for balance in self._roster.canvass(partial(signed, height), enough):
                    votes[balance] += 1
                    if votes[balance] == enough:
                        return balance

    def statement(self, wallet: bytes, currency: str) -> Iterator[Record]:
        """A wallet's applied transfers, in and out, newest first.

        Each record is verified, but a validator could leave one out. To rule that out, check that
        the records add up to `balance`.
        """
        path = f"wallets/{wallet.hex()}/{currency}/statement?proofs=true"

        def page(cursor: int | None, connection: Connection) -> tuple[list[Record], int | None]:
            answer = connection.call(path if cursor is None else f"{path}&cursor={cursor}")
            records = [Record.verify(line, self.genesis) for line in answer["records"]]
            newer = 1 << 64 if cursor is None else cursor + 1
            for record in records:
                order, receipt = record.transfer.order, record.receipt
                is_ours = wallet in (order.sender, order.payee) and order.currency == currency
                if not (is_ours and receipt.applied and receipt.position < newer):
                    raise InvalidProof("a record does not belong in this statement")
                newer = receipt.position
            if answer["next"] is not None and not (records and 0 <= answer["next"] < newer):
                raise InvalidProof("the cursor does not advance")
            return records, answer["next"]

        cursor = None
        while True:
            records, cursor = next(self._roster.canvass(partial(page, cursor)))
            yield from records
            if cursor is None:
                return

    def follow(self, position: int = 0) -> Iterator[Record]:
        """The log from `position` on, verified, without gaps or repeats, and without end.

        To resume, save `record.receipt.position + 1`.
        """
        while True:
            # A validator that withholds looks like an idle network, so silence ends its turn too.
            for connection in self._roster.line():
                with suppress(TidewaterError), untrusted("stream"):
                    for line in connection.lines(f"log/stream?from={position}&proofs=true"):
                        record = Record.verify(line, self.genesis)
                        if record.receipt.position != position:
                            break
                        position += 1
                        yield record
                time.sleep(_POLL_S)

    def _submit(self, group: list[Transfer]) -> list[Receipt | NoReceipt]:
        sent = {it.id: it for it in reversed(group)}
        firsts = [it for it in group if sent[it.id] is it]
        results = Submission(firsts, self.genesis, self._roster).run()
        now = time.time()

        def result(transfer: Transfer) -> Receipt | NoReceipt:
            found = results.get(transfer.id)
            # An id leaves out the signature, so this copy may be sound where the one sent was not.
            if isinstance(found, Refused) and transfer.data != sent[transfer.id].data:
                return self._submit([transfer])[0]
            return found or self._resolve(transfer.id, now)

        return [result(it) for it in group]

    def _resolve(self, id: bytes, since: float) -> Receipt | NoReceipt:
        deadline = min(deadline_s(id), since + self.genesis.max_deadline_ahead_s)
        while time.time() < max(deadline, since) + self._resolve_timeout_s:
            try:
                if record := self.lookup(id):
                    return record.receipt
            except Expired as expired:
                return expired
            except Unavailable:
                pass
            time.sleep(_POLL_S)
        return UnknownOutcome(id)

    def _ask_about(self, id: bytes, connection: Connection) -> tuple[int, Record | bytes | None]:
        """One validator's verified record, its signature on "expired", or `None` for pending."""
        answer, validator = connection.call(f"transfers/{id.hex()}"), connection.validator
        if answer["status"] == "pending":
            return validator, None
        if answer["status"] == "behind":
            raise Unavailable(f"validator {validator} is behind")
        if answer["status"] == "expired":
            statement = expired_statement(id)
            return validator, verify_share(answer["share"], statement, validator, self.genesis)
        record = Record.verify(answer, self.genesis)
        if record.transfer.id != id:
            raise InvalidProof("the answer is about another transfer")
        return validator, record


def _unwrap(result: Receipt | NoReceipt) -> Receipt:
    if isinstance(result, NoReceipt):
        raise result
    return result


def _patiently(connection: Connection, path: str) -> Json:
    """A validator may reach a height a moment after the one that named it."""
    try:
        return connection.call(path)
    except CallFailed as failure:
        if failure.retry_after_s is None:
            raise
    time.sleep(_POLL_S)
    return connection.call(path)
