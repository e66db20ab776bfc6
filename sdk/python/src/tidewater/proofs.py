"""Verifying what validators say. Nothing here needs a network."""

from dataclasses import dataclass, field
from enum import Enum
from hashlib import sha256
from typing import Self

from ._codec import Json, currency, uint, unhex, untrusted
from .errors import InvalidProof
from .genesis import Genesis
from .transfer import Transfer

_RESULTS, _EXPIRED, _BALANCE = b"\x06", b"\x07", b"\x08"
_LEAF, _INNER = b"\x00", b"\x01"
_BASES = {"committed": b"\x00", "commit_voted": b"\x01"}
_MAX_SIBLINGS = 64


class Outcome(Enum):
    """What a transfer in the log did. All but `APPLIED` are rejections, which moved nothing."""

    APPLIED = 0
    INSUFFICIENT_FUNDS = 1
    OVERFLOW = 2
    BELOW_MINIMUM_FIRST_CREDIT = 3


@dataclass(frozen=True)
class Receipt:
    """A transfer's final outcome, verified."""

    id: bytes
    position: int
    outcome: Outcome
    height: int
    timestamp_us: int
    proof: Json = field(repr=False, compare=False)
    """The receipt as JSON, to store or to show to anyone who has genesis."""

    @property
    def applied(self) -> bool:
        return self.outcome is Outcome.APPLIED

    @classmethod
    def verify(cls, proof: Json, id: bytes, genesis: Genesis) -> Self:
        """Checks that `proof` is the outcome of the transfer `id`, or raises `InvalidProof`."""
        with untrusted("receipt"):
            entry, certified = proof["inclusion"]["entry"], proof["results"]
            results, position = certified["statement"], entry["position"]
            if unhex(entry["id"], 32) != id:
                raise InvalidProof("the receipt is for another transfer")
            outcome = _outcome(entry["outcome"])
            root = _root(leaf(id, position, outcome), proof["inclusion"]["path"])
            in_block = 0 <= position - results["first_position"] < results["entry_count"]
            if not in_block or root != unhex(results["root"], 32):
                raise InvalidProof("the entry is not among the signed results")
            signers, signature = set(certified["signers"]), unhex(certified["signature"], 96)
            if len(signers) < _required_signers(results["basis"], genesis):
                raise InvalidProof("too few validators signed the results")
            if not genesis.is_signed(results_statement(results), signers, signature):
                raise InvalidProof("the signature is not that of this network's validators")
            return cls(id, position, outcome, results["height"], results["timestamp"], proof)


@dataclass(frozen=True)
class Record:
    """One line of the log, verified."""

    transfer: Transfer
    receipt: Receipt

    @classmethod
    def verify(cls, line: Json, genesis: Genesis) -> Self:
        """Reads only the transfer's bytes and its receipt: the other fields prove nothing."""
        with untrusted("record"):
            transfer = Transfer(bytes.fromhex(line["transfer"]["bytes"]))
            return cls(transfer, Receipt.verify(line["receipt"], transfer.id, genesis))


@dataclass(frozen=True)
class Balance:
    """What a wallet held after the block at `height`."""

    wallet: bytes
    currency: str
    amount: int
    height: int

    def statement(self) -> bytes:
        account = self.wallet + currency(self.currency)
        return _BALANCE + account + uint(self.amount, 8) + uint(self.height, 8)


def expired_statement(id: bytes) -> bytes:
    return _EXPIRED + id


def results_statement(results: Json) -> bytes:
    return (
        _RESULTS
        + uint(results["height"], 8)
        + unhex(results["block"], 32)
        + uint(results["timestamp"], 8)
        + uint(results["first_position"], 8)
        + uint(results["entry_count"], 4)
        + unhex(results["root"], 32)
        + _BASES[results["basis"]]
    )


def _required_signers(basis: str, genesis: Genesis) -> int:
    """One honest validator can say that a block is final, but it takes a quorum to make it so."""
    return genesis.one_honest if basis == "committed" else genesis.quorum


def verify_share(share: Json, statement: bytes, validator: int, genesis: Genesis) -> bytes:
    """The signature in `share`, if it is that validator's on `statement`."""
    signature = unhex(share["signature"], 96)
    if not genesis.is_signed(statement, [validator], signature):
        raise InvalidProof(f"the signature is not that of validator {validator}")
    return signature


def leaf(id: bytes, position: int, outcome: Outcome) -> bytes:
    return sha256(_LEAF + id + uint(position, 8) + uint(outcome.value, 1)).digest()


def _outcome(value: Json) -> Outcome:
    if value == "applied":
        return Outcome.APPLIED
    rejections = {it.name.lower(): it for it in Outcome if it is not Outcome.APPLIED}
    return rejections[value["rejected"]]


def _root(node: bytes, path: Json) -> bytes:
    siblings, left_sides = path["siblings"], path["left_sides"]
    if len(siblings) > _MAX_SIBLINGS or left_sides >> len(siblings) != 0:
        raise InvalidProof("the path is malformed")
    for depth, sibling in enumerate(unhex(it, 32) for it in siblings):
        pair = sibling + node if left_sides >> depth & 1 else node + sibling
        node = sha256(_INNER + pair).digest()
    return node
