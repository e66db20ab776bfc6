"""The one place that makes a final answer for a key (sdk/once.md, O1 to O3). It does no I/O."""

import time
from collections.abc import Collection, Sequence
from dataclasses import replace
from enum import Enum, auto
from typing import NamedTuple

from ._deadline_claims import has_claim
from .actions import Hold, Leg, Note, Pay, Release, Seize, Settle
from .proofs import Record
from .transfer import Order, debited_by

# More than any order's lifetime. A repeat's expiry may be off by as much.
BEYOND_ANY_LIFETIME_US = 15 * 60 * 10**6
CANCELLED_MEMO = b"cancelled"
_VETO_MEMO = b"rejected before version 6"


class Use(NamedTuple):
    """A transfer that has used up a key of this wallet."""

    wallet: str
    id: bytes
    record: Record | None
    """It is missing if an accepted loss has undone the transfer."""
    is_carried: bool = False
    """Whether a note carries it, or an earlier release has stored it."""


class Kind(Enum):
    APPLIED = auto()
    REJECTED = auto()
    CANCELLED = auto()
    HELD = auto()
    CONFLICT = auto()
    UNDONE = auto()


class Answer(NamedTuple):
    kind: Kind
    use: Use
    is_repeat: bool
    """Whether the use has the order's contents, so that its receipt is the order's."""
    is_kept: bool
    """Whether the folder must have it before the caller does, since a loss could undo it."""


def final_answer(
    key: bytes, wallets: Collection[str], order: Order | None, uses: Sequence[Use]
) -> Answer | None:
    """None if the key is free. `uses` are in the order of sdk/once.md. A look-up has no `order`."""

    def is_repeat(use: Use) -> bool:
        return bool(order and use.record and _repeats(use.record, key, order))

    def is_callers(use: Use) -> bool:
        return bool(use.record and _is_callers(use.record.transfer.order, key, wallets))

    def line_of(use: Use) -> int:
        if not (record := use.record):
            return 4
        if record.receipt.applied and is_repeat(use):
            return 1
        claims = use.is_carried or record.transfer.order.claims or has_claim(record.transfer)
        if record.paid and claims and is_callers(use):
            return 2
        if record.paid and is_callers(use) and _credit_of(record) in rejected_credits:
            return 3
        return 5 if _is_veto(record) else 4

    if not uses:
        return None
    rejected = (it for it in uses if it.record and not it.record.receipt.applied and is_callers(it))
    rejected_credits = {_credit_of(it.record) for it in rejected if it.record} - {None}
    use = uses[0] if len(uses) == 1 else min(uses, key=line_of)
    if not (record := use.record):
        return Answer(Kind.UNDONE, use, is_repeat=False, is_kept=True)
    is_look_up, repeats = order is None or is_cancellation(order), is_repeat(use)
    if repeats and not is_look_up:
        kind = Kind.APPLIED if record.receipt.applied else Kind.REJECTED
    elif record.receipt.applied and not record.paid:
        kind = Kind.CANCELLED
    else:
        kind = _looked_up(record) if is_look_up and is_callers(use) else Kind.CONFLICT
    is_note = order is not None and isinstance(order.action, Note)
    loses_nothing = is_note and record.paid and is_callers(use)
    return Answer(kind, use, repeats, kind not in (Kind.APPLIED, Kind.HELD) and not loses_nothing)


def is_cancellation(order: Order) -> bool:
    is_refusal = order.memo == CANCELLED_MEMO or order.memo[:5] == b"RJCT "
    return isinstance(order.action, Note) and is_refusal


def _credit_of(record: Record) -> tuple[str, str, int] | None:
    """What a payment's main leg gives to whom. A fee may stand anywhere, and anyone may bear it."""
    if not isinstance(action := record.transfer.order.action, Pay):
        return None
    legs = action.legs

    def weight(leg: Leg) -> tuple[bool, int, int]:
        same = [it for it in legs if it.currency == leg.currency]
        others = [it for it in legs if it.currency != leg.currency]
        is_bought = any(it.payee == leg.sender for it in others)
        is_sold = any(it.sender == leg.payee for it in others)
        gains = {
            payee: sum(it.amount * ((it.payee == payee) - (it.sender == payee)) for it in same)
            for payee in (it.payee for it in same)
        }
        gain = gains[leg.payee]
        return is_bought and not is_sold and gain == max(gains.values()), gain, leg.amount

    main = max(reversed(legs), key=weight)
    return main.payee, main.currency, main.amount


def _looked_up(record: Record) -> Kind:
    action = record.transfer.order.action
    if not record.receipt.applied:
        return Kind.REJECTED
    if isinstance(action, Pay | Settle | Seize):
        return Kind.APPLIED
    return Kind.HELD if isinstance(action, Hold | Release) else Kind.CONFLICT


def _is_callers(used: Order, key: bytes, wallets: Collection[str]) -> bool:
    """Any one key of a policy can claim a key for an outsider's order, or for another reference."""
    if isinstance(action := used.action, Settle | Release):
        owners = {action.terms.resolver, *(leg.sender for leg in action.terms.legs)}
    else:
        owners = debited_by(used) or {used.signers[0].wallet}
    return used.reference == key and not owners.isdisjoint(wallets)


def _repeats(record: Record, key: bytes, order: Order) -> bool:
    """By bytes, since a caller may give a list for a tuple, or an address in capitals."""
    first, action = record.transfer.order, order.action
    if first.reference != key:
        return False
    if _is_veto(record):
        return not isinstance(action, Note)
    # A repeat gives a hold the same expiry, or counts the same life from a later moment.
    if isinstance(first.action, Hold) and isinstance(action, Hold):
        gap_us = action.terms.expiry_us - first.action.terms.expiry_us
        later_us = order.deadline_us - first.deadline_us
        # Deadlines go by the ledger's time, so they do not always show how much later it is.
        age_us = time.time_ns() // 1000 - record.receipt.date_us
        if min(abs(gap_us - it) for it in (0, later_us, age_us)) <= BEYOND_ANY_LIFETIME_US:
            action = Hold(replace(action.terms, expiry_us=first.action.terms.expiry_us))
    is_same_action = first.action == action or first.action.encode() == action.encode()
    return is_same_action and first.memo == bytes(order.memo)


def _is_veto(record: Record) -> bool:
    """By such a hold, an earlier release had the ledger keep the rejection of any order."""
    order = record.transfer.order
    is_marked = order.memo == _VETO_MEMO and not record.receipt.applied
    return is_marked and any(leg.amount == 2**64 - 1 for leg in order.legs)
