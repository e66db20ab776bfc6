"""One call to an outbox. It has one way to a signature, and one way to an answer."""

import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from typing import NamedTuple

from ._debits import Debits, Need
from ._finality import uses_up_reference
from ._order_files import Filed, OrderFiles
from ._owners import filing_wallets, is_owner, owners_of
from ._passes import NOBODY
from .actions import Hold, Release, Settle
from .client import Client
from .errors import (
    Contested,
    Expired,
    NoReceipt,
    ReferenceInUse,
    Refused,
    Unavailable,
    UnknownOutcome,
)
from .proofs import Outcome, Receipt, Record
from .transfer import Order, Transfer, TransferId, claiming, debited_by, has_claim

# More than any order's lifetime. A repeat's expiry may be off by as much.
_BEYOND_ANY_LIFETIME_US = 15 * 60 * 10**6
# An order with other contents is waited for this long. If it was sent, it then has a receipt (P6).
_CONTEST_WAIT_S = 10
_POLL_S = 0.25
_VETO_MEMO = b"rejected before version 6"


class Held(NamedTuple):
    """The order that holds a reference."""

    transfer: Transfer
    receipt: Receipt | None = None
    is_new: bool = False


class Request:
    """Its methods raise `Unavailable` if they cannot learn whether the reference has been paid."""

    def __init__(
        self, client: Client, files: OrderFiles, debits_of: Callable[[str], Debits], order: Order
    ) -> None:
        # Only a network's own validators can say what has expired on it.
        if order.network != client.genesis.network:
            raise Refused(order.signed_by().id, "wrong_network")
        for party in order.signers:
            client._read_for(party)
        self._client, self._files, self._debits_of, self._order = client, files, debits_of, order
        self._owners = owners_of(order, client._own_wallets)
        # A resolver of others' money may lack a pass, and has none of it among its debits.
        readable = client._own_wallets | {leg.sender for leg in order.legs}
        self._wallets_to_read = sorted(self._owners & readable)
        now_us, longest_us = client.now_us(), int(client.epochs.newest.max_deadline_ahead_s * 1e6)
        self._lifetime_us = client._lifetimes.lifetime_us(order.deadline_us, now_us, longest_us)
        # No wait moves a deadline that the caller has chosen.
        self._cut_off_us = client._lifetimes.cut_off_us(order.deadline_us)
        self._patience_s = max(self._lifetime_us, 0) / 1e6 + client._resolve_timeout_s
        # The attempts that have left the reference free, since each proof takes f+1 signatures.
        self._freed = set[bytes]()

    def take_up(self) -> Held:
        """The reference's outcome, or else an order that is stored and safe to sign."""
        began = time.monotonic()
        while True:
            if held := self.read_ahead() or self._file():
                try:
                    held = self.check(held)
                except Contested:
                    if time.monotonic() - began > _CONTEST_WAIT_S:
                        raise
                    time.sleep(_POLL_S)
                    continue
                if held.receipt or self._can_sign(held.transfer):
                    return held
                with suppress(Expired):
                    self._client.resolve(held.transfer.id)

    def check(self, held: Held) -> Held:
        """Puts in the place of what this folder holds any transfer that used up the reference."""
        if not held.receipt and _was_told(held.transfer):
            try:
                held = Held(held.transfer, self._client.resolve(held.transfer.id))
            except Expired:
                # An outbox that never heard of the rejection may have paid the reference since.
                if found := self._find_outcome(Need(after=time.monotonic())):
                    return self._if_same(found)
                why = "it was rejected before the members accepted a loss; use a new reference"
                raise ReferenceInUse(held.transfer.id, why) from None
        if not held.receipt:
            held = self._find_outcome(Need(held.transfer.order.deadline_us)) or held
        elif not held.receipt.applied:
            found = self._find_outcome(Need(after=time.monotonic()))
            held = found if found and not _is_veto(found.transfer.order) else held
        return self._tell(self._if_same(held))

    def witness(self, sent: Transfer, result: Receipt | NoReceipt) -> None:
        if isinstance(result, Receipt):
            for wallet in self._wallets_to_read:
                self._debits_of(wallet).witness(Record(sent, result))

    def conclude(self, sent: Held, result: Receipt | NoReceipt) -> Receipt | None:
        """What the end of one attempt means for the reference, or `None` if another is due.

        A receipt, an expiry and a refusal are about one transfer. So nothing says "not paid" until
        that transfer can no longer take effect, and no other has paid the reference.
        """
        transfer = sent.transfer
        # A validator that has not refused it may hold it until the fault has healed.
        if isinstance(result, Refused) and not result.is_permanent:
            with suppress(Expired):
                result = self._client.resolve(transfer.id)
        if isinstance(result, UnknownOutcome):
            raise result
        if isinstance(result, Receipt) and result.applied:
            return result
        if isinstance(result, Expired) and not sent.is_new:
            return None
        latest = self._latest() or Filed(transfer, False)
        if latest.transfer.id != transfer.id and self._holder(latest, transfer):
            return None
        if found := self._find_outcome(Need(after=time.monotonic())):
            return self._tell(self._if_same(found)).receipt
        if isinstance(result, NoReceipt):
            raise result
        if latest.is_early or self._is_final(Record(transfer, result)):
            return self._tell(Held(transfer, result)).receipt
        raise Refused(transfer.id, result.outcome.name.lower(), result)

    def unknown(self, cause: Unavailable) -> UnknownOutcome:
        """It names the stored order, if there is one."""
        latest, transfer = self._latest(), self._order.signed_by()
        if latest and self._is_same(latest.transfer):
            transfer = latest.transfer
        why = f"cannot learn whether its reference has been paid: {cause}"
        return UnknownOutcome(transfer.id, why)

    def read_ahead(self) -> Held | None:
        """Reads the debits before an order is dated, unless the stored one is applied.

        That may take longer than it would live. And a reading shows the ledger's time, so a wrong
        clock cannot store a deadline that blocks the reference.
        """
        wallets = list(map(self._debits_of, self._wallets_to_read or [NOBODY]))
        if all(debits.has_read(self._need()) for debits in wallets):
            return None
        if latest := self._latest():
            held = self._holder(latest, latest.transfer)
            if held and held.receipt and held.receipt.applied:
                return held
        # A first reading of a long statement is out of date when it ends, but makes the next quick.
        for debits in wallets * 2:
            debits.find(self._order.reference, self._need(), self._patience_s)
        return None

    def date(self) -> Transfer:
        """One deadline in each second claims. A short default life may wait for the next."""
        latest_us = self._client.now_us() + self._lifetime_us
        if self._cut_off_us is not None:
            latest_us = min(latest_us, self._cut_off_us)
        is_named = self._client.epochs.newest.has_named_payers and debited_by(self._order)
        named = self._owners if is_named else set()
        fresh = claiming(replace(self._order, deadline_us=latest_us), named)
        lost_us = latest_us - fresh.order.deadline_us
        if self._cut_off_us is not None or lost_us <= self._lifetime_us / 4:
            return fresh
        time.sleep(1 - lost_us / 1e6)
        return claiming(replace(self._order, deadline_us=latest_us + 10**6), named)

    def _tell(self, held: Held) -> Held:
        """Files what the debits may not show for ever, before the caller hears it.

        An accepted loss can undo a rejection, and a horizon hides another outbox's payment.
        """
        sent, receipt = held.transfer, held.receipt
        if not receipt or not uses_up_reference(Record(sent, receipt), self._client.epochs.chain):
            return held
        for wallet in sorted(it for it in self._owners if is_owner(it, sent)):
            if receipt.applied and not self._debits_of(wallet).has_horizon:
                continue
            if latest := self._files.latest(wallet, self._order):
                is_there = receipt.applied and latest.transfer.id == sent.id
                if is_there or latest.is_early or _was_told(latest.transfer):
                    continue
            attempt = self._files.latest_attempt(wallet, self._order) + bool(latest)
            blanks = bytes(64 * len(sent.order.signers) * receipt.applied)
            filed = Transfer(sent.data[: len(sent.data) - len(blanks)] + blanks)
            # No first attempt counts as told.
            for number in range(attempt, max(attempt, not receipt.applied) + 1):
                self._files.store_if_absent(wallet, number, filed)
        return held

    def _need(self) -> Need:
        return Need(self._client.now_us() + self._lifetime_us)

    def _is_final(self, record: Record) -> bool:
        """After a duplicate, a transfer that we may never find has used up the reference."""
        is_duplicate = record.receipt.outcome is Outcome.DUPLICATE_REFERENCE
        return is_duplicate or uses_up_reference(record, self._client.epochs.chain)

    def _is_same(self, stored: Transfer) -> bool:
        """A repeat gives a hold the same expiry, or counts the same life from a later moment."""
        order, action = stored.order, self._order.action
        if isinstance(order.action, Hold) and isinstance(action, Hold):
            gap_us = action.terms.expiry_us - order.action.terms.expiry_us
            later_us = self._order.deadline_us - order.deadline_us
            if min(abs(gap_us), abs(gap_us - later_us)) <= _BEYOND_ANY_LIFETIME_US:
                action = Hold(replace(action.terms, expiry_us=order.action.terms.expiry_us))
        return (order.action, order.memo) == (action, self._order.memo) or _is_veto(order)

    def _if_same(self, held: Held) -> Held:
        if self._is_same(held.transfer):
            return held
        raise (ReferenceInUse if held.receipt else Contested)(held.transfer.id)

    def _can_sign(self, stored: Transfer) -> bool:
        """One with a replaced key, too few payers or too late a deadline must run out unsigned."""
        if self._cut_off_us is not None and stored.order.deadline_us > self._cut_off_us:
            return False
        has_our_keys = set(stored.order.signers) == set(self._order.signers)
        return has_our_keys and all(is_owner(wallet, stored) for wallet in self._owners)

    def _find_outcome(self, need: Need) -> Held | None:
        """The transfer that has used up the reference, through whichever outbox."""
        if ended := _hold_ended_by(self._order):
            if not isinstance(hold := self._client._find(TransferId.of(ended)), Record):
                raise Unavailable(f"no validator shows the hold {ended.hex()}")
            # A hold owns its reference. Every desk would give that, and get the first's receipt.
            if hold.transfer.order.reference == self._order.reference:
                return Held(hold.transfer, hold.receipt)
        for wallet in self._wallets_to_read:
            if found := self._debits_of(wallet).fetch(
                self._order.reference, need, self._patience_s
            ):
                # The ledger ends a hold once, and a second desk must hear that it came too late.
                is_rival = ended and _hold_ended_by(found.transfer.order) == ended
                return None if is_rival else Held(found.transfer, found.receipt)
        return None

    def _file(self) -> Held | None:
        """Files the order under each of its wallets, and gives the one that holds the reference.

        All writers go through the wallets in the same order, so rivals agree on the first. It gives
        `None` if the order must be dated anew, since a proof can take longer than it lives.
        """
        chosen, order = Held(self.date(), is_new=True), self._order
        for wallet in filing_wallets(order):
            attempt = self._files.latest_attempt(wallet, order)
            while filed := self._files.store_if_absent(wallet, attempt, chosen.transfer):
                is_this, attempt = filed.transfer.id == chosen.transfer.id, attempt + 1
                if not self._concerns(wallet, filed.transfer):
                    if wallet in self._owners:
                        continue
                    break
                if filed.transfer.id in self._freed and not is_this:
                    continue
                if not (held := self._holder(filed, chosen.transfer)):
                    # A repeat within a second makes the very same order.
                    time.sleep(1 if is_this else 0)
                    if is_this and self._cut_off_us is not None:
                        self._cut_off_us -= 10**6
                    return None
                if held.receipt or not self._is_same(held.transfer):
                    return held
                chosen = chosen if is_this else held
                break
        return chosen

    def _concerns(self, wallet: str, stored: Transfer) -> bool:
        """Whether an order under this wallet is ours, or competes with it for the reference.

        It does not if the wallet only takes part in either, as a provider does.
        """
        return (wallet in self._owners and is_owner(wallet, stored)) or self._is_same(stored)

    def _latest(self) -> Filed | None:
        for wallet in sorted(self._owners):
            filed = self._files.latest(wallet, self._order)
            if filed and self._concerns(wallet, filed.transfer):
                return filed
        return None

    def _holder(self, filed: Filed, recent: Transfer) -> Held | None:
        """A filed order with its outcome, unless it leaves the reference free for a recent one."""
        stored = filed.transfer
        # A wrong clock has dated it. No reading serves such a deadline, so nobody has signed it.
        lead_us = stored.order.deadline_us - recent.order.deadline_us
        is_free, record = lead_us > _BEYOND_ANY_LIFETIME_US and has_claim(stored), None
        try:
            record = self._client.lookup(stored.id)
        except Expired:
            is_free = not _was_told(stored)
        except Unavailable:
            pass
        if record:
            is_free = not (filed.is_early or self._is_final(record))
        if is_free:
            self._freed.add(stored.id)
        return None if is_free else Held(stored, record.receipt if record else None)


def _was_told(filed: Transfer) -> bool:
    """Whether a caller has heard that it was rejected for good. It is then filed again, signed."""
    return not filed.missing()


def _is_veto(order: Order) -> bool:
    """Whether it stands for the rejection of any order under its reference."""
    return order.memo == _VETO_MEMO and any(leg.amount == 2**64 - 1 for leg in order.legs)


def _hold_ended_by(order: Order) -> bytes | None:
    return order.action.hold if isinstance(order.action, Settle | Release) else None
