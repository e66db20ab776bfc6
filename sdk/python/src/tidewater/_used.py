"""A key's final answer, and what it means for an order that repeats the key."""

import re
from dataclasses import replace
from typing import NamedTuple

from .actions import Hold, Note
from .client import Client
from .errors import Cancelled, Expired, NoReceipt, ReferenceInUse, Unavailable
from .proofs import Outcome, Receipt, Record
from .transfer import Order, TransferId

# More than any order's lifetime. A repeat's expiry may be off by as much.
BEYOND_ANY_LIFETIME_US = 15 * 60 * 10**6
_VETO_MEMO = b"rejected before version 6"
_CARRIED = re.compile(rb"carried ([0-9a-f]{64})")


class Used(NamedTuple):
    id: bytes
    record: Record | None
    """It is missing if a caller has heard a "no", and an accepted loss has undone its cause."""

    @property
    def is_paid(self) -> bool:
        return bool(self.record and self.record.paid)

    def undone(self) -> ReferenceInUse:
        why = "it was used up before the members accepted a loss; use a new reference"
        return ReferenceInUse(self.id, why)

    def conflicts_with(self, order: Order) -> bool:
        return not isinstance(order.action, Note) and isinstance(self.answer(order), NoReceipt)

    def answer(self, repeat: Order) -> Receipt | NoReceipt:
        if not self.record:
            return self.undone()
        first = self.record.transfer.order
        if isinstance(first.action, Note):
            return Cancelled(self.id)
        return self.record.receipt if _is_repeat(first, repeat) else ReferenceInUse(self.id)


def look_up(client: Client, id: bytes) -> Used:
    """A transfer that has been told as an answer. Raises `Unavailable` if it has no outcome yet."""
    found = client._find(TransferId(id, client.genesis.network))
    if isinstance(found, Record):
        return Used(id, None if has_lost_its_claim(found) else found)
    if isinstance(found, Expired):
        return Used(id, None)
    raise Unavailable(f"the transfer {id.hex()} has no outcome yet")


def has_lost_its_claim(record: Record) -> bool:
    """Such a rejection says nothing of the key: another order may have paid it, or none."""
    return record.receipt.outcome in (Outcome.DUPLICATE_REFERENCE, Outcome.STALE_BOOK)


def carrying_memo(id: bytes) -> bytes:
    return f"carried {id.hex()}".encode()


def used_by(client: Client, key: bytes, record: Record) -> Used:
    """A note that carries an answer over stands for the transfer that it names."""
    order = record.transfer.order
    if isinstance(order.action, Note) and (named := _CARRIED.fullmatch(order.memo)):
        carried = look_up(client, bytes.fromhex(named[1].decode()))
        # Any one key of a policy can make a note, and must not make a key look paid.
        if not carried.record or carried.record.transfer.order.reference == key:
            return carried
    return Used(record.transfer.id, record)


def _is_repeat(first: Order, repeat: Order) -> bool:
    """A repeat gives a hold the same expiry, or counts the same life from a later moment."""
    action = repeat.action
    if isinstance(first.action, Hold) and isinstance(action, Hold):
        gap_us = action.terms.expiry_us - first.action.terms.expiry_us
        later_us = repeat.deadline_us - first.deadline_us
        if min(abs(gap_us), abs(gap_us - later_us)) <= BEYOND_ANY_LIFETIME_US:
            action = Hold(replace(action.terms, expiry_us=first.action.terms.expiry_us))
    # A veto stands for the rejection of any order under its reference.
    is_veto = first.memo == _VETO_MEMO and any(leg.amount == 2**64 - 1 for leg in first.legs)
    return (first.action, first.memo) == (action, repeat.memo) or is_veto
