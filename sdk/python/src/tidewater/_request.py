"""One order on its way through an outbox: search, sign, submit, and search again.

Only a key's entry is final. So after any result but "applied", the books are searched anew.
"""

import math
import random
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace

from ._book_entries import Entry, rank
from ._deadline_claims import not_claiming
from ._used import Used, used_by
from ._wallet_keys import WalletKeys
from .actions import Release, Settle
from .client import Client
from .errors import Expired, NoReceipt, Refused, Unavailable, UnknownOutcome
from .proofs import Outcome, Receipt, Record
from .transfer import Claim, Order, Transfer, TransferId, carried_text, payers_of

_MAX_SIGNATURES = 4
# An order with less time left is not signed again.
_LEAST_LIFETIME_US = 10**6
# Up to this much is taken off a cut-off, so that a repeat is not the very order that has failed.
_JITTER_US = 100_000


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
        self.ending: Used | Receipt | NoReceipt | None = None
        self.wanted: tuple[WalletKeys, Entry] | None = None
        """The entry that a search has found, whose record `conclude` needs."""
        now_us, longest_us = client.now_us(), int(client.epochs.newest.max_deadline_ahead_s * 1e6)
        self._lifetime_us = client._lifetimes.lifetime_us(order.deadline_us, now_us, longest_us)
        # No wait moves a deadline that the caller has chosen.
        self._cut_off_us = client._lifetimes.cut_off_us(order.deadline_us)
        self.patience_s = max(self._lifetime_us, 0) / 1e6 + client._resolve_timeout_s
        self._began, self._fresh = time.monotonic(), -math.inf
        self._heads: dict[str, bytes] = {}
        self._folders_answers: list[Used] = []
        self._last: tuple[Transfer, Receipt | NoReceipt] | None = None
        self._signatures = 0

    def distrust_copies(self) -> None:
        self._fresh = time.monotonic()

    def search(self) -> None:
        self._search_books()
        # Only "paid" cannot have changed since the copy was read.
        is_no = self._folders_answers or (self.wanted and not self.wanted[1].is_paid)
        if self._fresh < self._began and is_no:
            self._fresh = self._began
            self._search_books()

    def _search_books(self) -> None:
        key, found, self._heads = self.order.reference, list[tuple[WalletKeys, Entry]](), {}
        for payer in self.payers:
            if isinstance(result := payer.book.search(key, self._fresh), Entry):
                found.append((payer, result))
            else:
                self._heads[payer.wallet] = result
        self.wanted = min(found, key=lambda it: rank(it[1].word), default=None)
        # After the books, so that a head from after a loss is claimed for no key that it freed.
        answers = [] if self.carries_over else [it.folders_answer(key) for it in self.payers]
        self._folders_answers = list(filter(None, answers))

    def conclude(self, record: Record | None) -> None:
        """Ends the request, unless an order is to be signed. `record` is the `wanted` one."""
        answers = list(self._folders_answers)
        if self.wanted and record:
            payer, entry = self.wanted
            if not entry.stands_for(payer.wallet, record):
                payer.book.forget()
                raise Unavailable("the log has changed under the copy of a book")
            answers.append(used_by(self._client, entry.key, record))
        if used := min(answers, key=lambda it: not it.is_paid, default=None):
            self.ending = self._tell(used)
        elif hold := self._hold_with_this_key():
            self.ending = Used(hold.transfer.id, hold)
        elif self._last and not self._is_worth_another(self._last[1]):
            self.ending = _unpaid_so_far(*self._last)

    def _tell(self, used: Used) -> Used | NoReceipt:
        """An accepted loss can undo a "no", so the folder has it before the caller does."""
        key = self.order.reference
        # Another's payment is a "no" too, but not to a note.
        is_no = not used.is_paid or used.conflicts_with(self.order)
        try:
            for payer in self.payers:
                if is_no and payer.wallet not in self._heads:
                    payer.told.add({key: used.id})
        except OSError as error:
            return self.unknown(error)
        return used

    def _hold_with_this_key(self) -> Record | None:
        """A hold owns its reference. Every desk would give that, and get the first's receipt."""
        if not isinstance(action := self.order.action, Settle | Release):
            return None
        if not isinstance(hold := self._client._find(TransferId.of(action.hold)), Record):
            raise Unavailable(f"no validator shows the hold {action.hold.hex()}")
        return hold if hold.transfer.order.reference == self.order.reference else None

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
        elif isinstance(result, Receipt) and Record(sent, result).paid:
            self.ending = Used(sent.id, Record(sent, result))

    def unknown(self, cause: Exception) -> UnknownOutcome:
        transfer = self._last[0] if self._last else self.order.signed_by()
        why = f"cannot learn whether its reference has been paid: {cause}"
        return UnknownOutcome(transfer.id, why)


def _unpaid_so_far(sent: Transfer, result: Receipt | NoReceipt) -> Receipt | NoReceipt:
    if isinstance(result, NoReceipt) or result.outcome in (Outcome.NO_HOLD, Outcome.HOLD_EXPIRED):
        return result
    if result.outcome is Outcome.DUPLICATE_REFERENCE or result.applied:
        return UnknownOutcome(sent.id, "its reference is used up, by a transfer that was not found")
    return Refused(sent.id, result.outcome.name.lower(), result)
