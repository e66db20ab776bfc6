"""Finds what has become of the transfers that a folder or a note names by their ids."""

import re

from ._answers import BEYOND_ANY_LIFETIME_US
from .actions import Note
from .client import Client
from .errors import Expired, Unavailable
from .proofs import Outcome, Record
from .transfer import TransferId, deadline_s

_CARRIED = re.compile(rb"carried ([0-9a-f]{64})")


class Undecided(Unavailable):
    """One key has no answer yet, though the network answers. It holds up no other key."""


def look_up(client: Client, id: bytes) -> Record | None:
    """A transfer that has been told as an answer, unless an accepted loss has undone it."""
    found = client._find(TransferId(id, client.genesis.network))
    if isinstance(found, Record):
        return None if has_lost_its_claim(found) else found
    # Whoever signs a note chooses the id in it, and may choose a deadline that never comes.
    if (
        isinstance(found, Expired)
        or deadline_s(id) * 1e6 > client.now_us() + BEYOND_ANY_LIFETIME_US
    ):
        return None
    raise Undecided(f"the transfer {id.hex()} has no outcome yet")


def has_lost_its_claim(record: Record) -> bool:
    """Such a rejection says nothing of the key: another order may have paid it, or none."""
    return record.receipt.outcome in (Outcome.DUPLICATE_REFERENCE, Outcome.STALE_BOOK)


def carrying_memo(id: bytes) -> bytes:
    return f"carried {id.hex()}".encode()


def carried_by(record: Record) -> bytes | None:
    """A note that carries an answer over stands for the transfer with this id."""
    order = record.transfer.order
    named = isinstance(order.action, Note) and _CARRIED.fullmatch(order.memo)
    return bytes.fromhex(named[1].decode()) if named else None
