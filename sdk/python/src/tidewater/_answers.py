"""The one place that makes a final answer for a key (sdk/once.md, O1 to O3). It does no I/O."""

import time
from collections import Counter
from collections.abc import Collection, Iterable, Sequence
from dataclasses import replace
from enum import Enum, auto
from typing import NamedTuple

from ._book_entries import MOST_PAID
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
    UNCLEAR = auto()


class Answer(NamedTuple):
    kind: Kind
    use: Use
    is_repeat: bool
    """Whether the use has the order's contents, so that its receipt is the order's."""
    is_kept: bool
    """Whether the folder must have it before the caller does, since a loss could undo it."""
    plain: tuple[bytes, ...] = ()
    """The ids of what was paid under the key without an outbox, if the answer names that."""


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
        if record.paid and is_callers(use) and _credits_of(record) in rejected_credits:
            return 3
        return 5 if _is_veto(record) else 4

    if not uses:
        return None
    own = [it.record for it in uses if it.record and is_callers(it)]
    rejected = [it for it in own if not it.receipt.applied]
    rejected_credits = set(map(_credits_of, rejected)) - {None}
    use = uses[0] if len(uses) == 1 else min(uses, key=line_of)
    answer = _judge(use, order, is_repeat(use), is_callers(use))
    if answer.kind in (Kind.APPLIED, Kind.HELD) or len(uses) == 1 or line_of(use) == 2:
        return answer
    # The ledger cannot tell a fee from a corrected payment.
    plain = {it.transfer.id: it.transfer.order for it in own if it.paid}
    asked = [it.transfer.order for it in rejected] + ([order] if order else [])
    is_plain = use.id in plain
    if _may_lack_some(uses) or (not is_plain and _payees(plain.values()) & _payees(asked)):
        return answer._replace(kind=Kind.UNCLEAR, is_repeat=False, plain=tuple(plain))
    return answer if is_plain else answer._replace(plain=tuple(plain))


def _judge(use: Use, order: Order | None, repeats: bool, is_callers: bool) -> Answer:
    if not (record := use.record):
        return Answer(Kind.UNDONE, use, is_repeat=False, is_kept=True)
    is_look_up = order is None or is_cancellation(order)
    if repeats and not is_look_up:
        kind = Kind.APPLIED if record.receipt.applied else Kind.REJECTED
    elif record.receipt.applied and not record.paid:
        kind = Kind.CANCELLED
    else:
        kind = _looked_up(record) if is_look_up and is_callers else Kind.CONFLICT
    is_note = order is not None and isinstance(order.action, Note)
    loses_nothing = is_note and record.paid and is_callers
    return Answer(kind, use, repeats, kind not in (Kind.APPLIED, Kind.HELD) and not loses_nothing)


def is_cancellation(order: Order) -> bool:
    is_refusal = order.memo == CANCELLED_MEMO or order.memo[:5] == b"RJCT "
    return isinstance(order.action, Note) and is_refusal


def _credits_of(record: Record) -> tuple[tuple[str, str, int], ...] | None:
    """What a payment gives, and to whom."""
    if not isinstance(action := record.transfer.order.action, Pay):
        return None
    return tuple((it.payee, it.currency, it.amount) for it in action.legs)


def _payees(orders: Iterable[Order]) -> set[str]:
    """In small letters, since a caller may give an address in capitals."""
    legs = list[Leg]()
    for action in (it.action for it in orders):
        if isinstance(action, Pay):
            legs += action.legs
        elif isinstance(action, Hold | Settle):
            legs += action.terms.legs
    return {it.payee.lower() for it in legs}


def _may_lack_some(uses: Sequence[Use]) -> bool:
    """Whether a copy has as many paid entries for the key as it keeps."""
    paid = {
        (wallet, id)
        for wallet, id, record, _ in uses
        if record and record.receipt.applied and not isinstance(record.transfer.order.action, Note)
    }
    return any(count >= MOST_PAID for count in Counter(wallet for wallet, _ in paid).values())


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
