"""One order on its way through an outbox: search, sign, submit, and search again.

Only a key's entry is final. So after any result but "applied", the books are searched anew.
"""

import logging
import math
import random
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import replace

from ._answers import Answer, Kind, Use, final_answer, is_cancellation
from ._book_entries import Entry, rank
from ._deadline_claims import not_claiming
from ._used import Undecided, carried_by, look_up
from ._wallet_keys import WalletKeys
from .actions import HELD, Release, Seize, Settle
from .client import Client
from .errors import Expired, NoReceipt, Refused, Unavailable, UnknownOutcome
from .proofs import Outcome, Receipt, Record
from .transfer import Claim, Order, Transfer, TransferId, carried_text, payers_of

_MAX_SIGNATURES = 4
# An order with less time left is not signed again.
_LEAST_LIFETIME_US = 10**6
# Up to this much is taken off a cut-off, so that a repeat is not the very order that has failed.
_JITTER_US = 100_000
_TOO_LATE = Outcome.NO_HOLD, Outcome.HOLD_EXPIRED
_UNCLEAR = (
    "it has used up the reference, and these were paid under that without an outbox: {}. It is not "
    "known whether they are fees, so check the statement before you pay under a new reference"
)
_LOG = logging.getLogger(__package__)


class Request:
    """Its methods raise `Unavailable` if they cannot learn whether the reference has been paid."""

    def __init__(
        self,
        client: Client,
        keys_of: Callable[[str], WalletKeys],
        order: Order,
        carries_over: bool = False,
    ) -> None:
        """A note that `carries_over` heeds only the book, which lacks what the folder has."""
        # Only a network's own validators can say what has expired on it.
        if order.network != client.genesis.network:
            raise Refused(order.signed_by().id, "wrong_network")
        for party in order.signers:
            client._read_for(party)
        self.order, self.carries_over, self._client = order, carries_over, client
        self.payers = list(map(keys_of, sorted(payers_of(order, client._own_wallets))))
        self.ending: Answer | NoReceipt | None = None
        self.wanted: list[tuple[WalletKeys, Entry]] = []
        """The entries that a search has found, whose records `conclude` needs."""
        self.late_id: bytes | None = None
        """That of its late end of a hold (O4). No book has it yet."""
        now_us, longest_us = client.now_us(), int(client.epochs.newest.max_deadline_ahead_s * 1e6)
        self._lifetime_us = client._lifetimes.lifetime_us(order.deadline_us, now_us, longest_us)
        # No wait moves a deadline that the caller has chosen.
        self._cut_off_us = client._lifetimes.cut_off_us(order.deadline_us)
        self._patience_s = max(self._lifetime_us, 0) / 1e6 + client._resolve_timeout_s
        self._began, self._fresh = time.monotonic(), -math.inf
        self._heads: dict[str, bytes] = {}
        self._failing_since = math.inf
        self._old_answers: list[Use] = []
        self._told: list[tuple[str, bytes]] = []
        # By wallet, what a reading of the whole book has found.
        self._older: dict[str, list[Entry]] = {}
        self._last: tuple[Transfer, Receipt | NoReceipt] | None = None
        self._signatures = 0

    def distrust_copies(self) -> None:
        self._fresh = time.monotonic()

    def fail(self, cause: Unavailable, began: float, is_hopeless: bool) -> None:
        """A search that `began` then has failed. The request ends once that has lasted long."""
        self.distrust_copies()
        self._failing_since = min(self._failing_since, began)
        if is_hopeless or time.monotonic() - self._failing_since >= self._patience_s:
            self.ending = self.ending or self._unknown(cause)

    def search(self) -> None:
        self._search_books()
        is_used = self.wanted or self._told or self._old_answers
        if is_used and not any(entry.is_paid for _, entry in self.wanted) and self._may_be_old():
            self._search_books()

    def _may_be_old(self) -> bool:
        """True at most once. From then on, copies catch up to the start of the request."""
        may_be_old, self._fresh = self._fresh < self._began, max(self._fresh, self._began)
        return may_be_old

    def _search_books(self) -> None:
        key, self.wanted, self._heads = self.order.reference, [], {}
        for payer in self.payers:
            found = payer.book.search(key, self._fresh)
            # A cancellation says that nothing was paid, so it needs the whole book (O8).
            is_short = payer.book.since_us and payer.wallet not in self._older
            if is_short and is_cancellation(self.order):
                self._older[payer.wallet] = payer.book.search_whole(key)
                found = payer.book.search(key, self._fresh)
            if isinstance(found, bytes):
                self._heads[payer.wallet], found = found, []
            entries = dict.fromkeys(self._older.get(payer.wallet, []) + found)
            self.wanted += [(payer, it) for it in entries]
        self.wanted.sort(key=lambda it: rank(it[1].word))
        if not self.carries_over:
            # After the books, so that a head from after a loss is claimed for no key that it freed.
            self._old_answers = [use for it in self.payers if (use := it.old_answer(key))]
            self._told = [(it.wallet, id) for it in self.payers if (id := it.told_id(key))]

    def conclude(self, records: Mapping[int, Record]) -> bool:
        """Says whether an order is to be signed. `records` has the `wanted` ones, by position."""
        uses = self._uses(records) or self._hold_with_this_key()
        self._failing_since = math.inf
        if answer := self._answer(uses):
            # Only "applied" cannot have changed since the copy was read.
            if answer.kind is Kind.APPLIED or not self._may_be_old():
                self._tell(answer, uses)
            return False
        if not self._last or self._is_worth_another(self._last[1]):
            return True
        sent, result = self._last
        if isinstance(result, Receipt) and result.outcome in _TOO_LATE:
            self.late_id = sent.id if self._keep(self.payers, sent.id) else None
        else:
            self.ending = _unpaid_so_far(sent, result)
        return False

    def _answer(self, uses: list[Use]) -> Answer | None:
        wallets = [it.wallet for it in self.payers]
        return final_answer(self.order.reference, wallets, self.order, uses)

    def _uses(self, records: Mapping[int, Record]) -> list[Use]:
        entered = [(payer.wallet, records[entry.position]) for payer, entry in self.wanted]
        for (payer, entry), (wallet, record) in zip(self.wanted, entered, strict=True):
            if not entry.stands_for(wallet, record):
                self._older.clear()
                payer.book.forget()
                raise Unavailable("the log has changed under the copy of a book")
        known: dict[bytes, Record | None] = {it.transfer.id: it for _, it in entered}

        def named(wallet: str, id: bytes, is_carried: bool = False) -> Use:
            if id not in known:
                known[id] = look_up(self._client, id)
            return Use(wallet, id, known[id], is_carried)

        uses = self._old_answers + [named(*it) for it in self._told]
        for wallet, record in entered:
            carried = None if self.carries_over else carried_by(record)
            uses.append(named(wallet, carried or record.transfer.id, bool(carried)))
        if isinstance(self.order.action, Seize) or is_cancellation(self.order):
            for payer in self.payers:
                for it in payer.old_seizures.under(self.order.reference, self._began):
                    uses += [Use(payer.wallet, it.transfer.id, it)] * (it.transfer.id not in known)
        return uses

    def _hold_with_this_key(self) -> list[Use]:
        """A hold owns its reference. Every desk would give that, and get the first's receipt."""
        if not isinstance(action := self.order.action, Settle | Release):
            return []
        if not isinstance(hold := self._client._find(TransferId.of(action.hold)), Record):
            raise Undecided(f"no validator shows the hold {action.hold.hex()}")
        is_its_own = hold.transfer.order.reference == self.order.reference
        return [Use(HELD, hold.transfer.id, hold)] if is_its_own else []

    def _tell(self, answer: Answer, uses: list[Use]) -> None:
        """The folder first gets what a loss could undo (O3), or a later copy could lack (O7)."""
        record, wallets = answer.use.record, {it.wallet for it in uses if it.id == answer.use.id}
        keepers = [
            it
            for it in self.payers
            if it.wallet in wallets
            and (answer.is_kept or (record and record.receipt.timestamp_us < it.book.since_us))
        ]
        for payer in () if self.carries_over else self.payers:
            payer.fence_if_lacking(self.order.reference)
        if not self._keep(keepers, answer.use.id):
            return
        self.ending, plain = answer, ", ".join(it.hex() for it in answer.plain)
        if answer.kind is Kind.UNCLEAR and not self.carries_over:
            self.ending = UnknownOutcome(answer.use.id, _UNCLEAR.format(plain))
        elif plain:
            _LOG.warning("others were paid under this reference without an outbox, by %s", plain)

    def _keep(self, keepers: list[WalletKeys], id: bytes) -> bool:
        try:
            for payer in keepers:
                payer.told.add({self.order.reference: id})
        except OSError as error:
            self.ending = self._unknown(error)
        return not self.ending

    def _is_worth_another(self, result: Receipt | NoReceipt) -> bool:
        if self._signatures >= _MAX_SIGNATURES:
            return False
        outcome = result.outcome if isinstance(result, Receipt) else None
        if self._cut_off_us is None:
            return outcome is Outcome.STALE_BOOK
        has_time = self._cut_off_us - self._client.now_us() > _LEAST_LIFETIME_US
        return has_time and (outcome is Outcome.STALE_BOOK or isinstance(result, Expired))

    def unsigned(self) -> Transfer:
        """With the heads of the last search."""
        key, wallets = self.order.reference, [it.wallet for it in self.order.signers]
        if strangers := set(self._heads) - set(wallets):
            raise ValueError(f"the wallet {min(strangers)} is debited, but is no signer")
        claims = tuple(Claim(wallets.index(it), head, key) for it, head in self._heads.items())
        deadline_us = self._client.now_us() + self._lifetime_us
        if self._cut_off_us is not None and deadline_us >= self._cut_off_us - _JITTER_US:
            deadline_us = max(self._cut_off_us - random.randrange(_JITTER_US), 0)
        self._signatures += 1
        deadline_us, text = max(not_claiming(deadline_us), 0), carried_text(key)
        return replace(self.order, claims=claims, text=text, deadline_us=deadline_us).signed_by()

    def take(self, sent: Transfer, result: Receipt | NoReceipt) -> None:
        # A validator that has not refused it may hold it until the fault has healed.
        if isinstance(result, Refused) and not result.is_permanent and result.reason != "busy":
            with suppress(Expired):
                try:
                    result = self._client.resolve(sent.id)
                except UnknownOutcome as unknown:
                    result = unknown
        self._last = sent, result
        for payer in self.payers:
            payer.book.expect(self.order.reference)
        if isinstance(result, UnknownOutcome):
            self.ending = result
        elif isinstance(result, Receipt) and result.applied:
            answer = self._answer([Use(self.payers[0].wallet, sent.id, Record(sent, result))])
            self.ending = answer if answer and answer.kind is Kind.APPLIED else None

    def _unknown(self, cause: Exception) -> UnknownOutcome:
        transfer = self._last[0] if self._last else self.order.signed_by()
        why = f"cannot learn whether its reference has been paid: {cause}"
        return UnknownOutcome(transfer.id, why)


def _unpaid_so_far(sent: Transfer, result: Receipt | NoReceipt) -> NoReceipt:
    if isinstance(result, NoReceipt):
        return result
    if result.outcome is Outcome.DUPLICATE_REFERENCE or result.applied:
        return UnknownOutcome(sent.id, "its reference is used up, by a transfer that was not found")
    return Refused(sent.id, result.outcome.name.lower(), result)
