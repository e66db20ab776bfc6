"""Verifying what validators say. Nothing here needs a network."""

from dataclasses import dataclass, field
from enum import Enum
from hashlib import sha256
from typing import Self

from ._address import address_bytes, canonical
from ._anchors import check_anchor, is_under_handover, root_from, verified_path
from ._codec import Json, amount, currency, flag, times, uint, unhex, untrusted
from .actions import DailyLimit, Note, Pay, Policy, Release, Settle, optional_policy
from .committee import Committee
from .configuration import date_of, encode_results
from .epochs import Chain, Epochs
from .errors import InvalidProof, NeedsRenewal
from .genesis import Genesis
from .transfer import Transfer

_RESULTS, _EXPIRED, _BALANCE, _SETTINGS = b"\x06", b"\x07", b"\x08", b"\x10"
_DEBIT_COUNT, _SUPPLY, _HOLD_STATUS, _FREEZE_STATUS = b"\x13", b"\x14", b"\x15", b"\x16"
_BOOK_STATUS = b"\x17"
_LEAF = b"\x00"
_BASES = {"committed": b"\x00", "commit_voted": b"\x01"}
_RESULTS_FIELDS = "height block timestamp date first_position entry_count root basis epoch"
_CODES_PER_LEG = 32


class Outcome(Enum):
    """What a transfer in the log did. All but `APPLIED` are rejections, which moved nothing."""

    APPLIED = 0
    INSUFFICIENT_FUNDS = 1
    OVERFLOW = 2
    BELOW_RESERVE = 3
    WRONG_KEY = 4
    FROZEN = 5
    CONSENT_REQUIRED = 6
    WRONG_SEQUENCE = 7
    NO_ACCOUNT = 8
    SHORT_OF_SIGNATURES = 9
    LAPSED = 10
    KEY_REUSED = 11
    UNWORKABLE = 12
    NOT_AWAITED = 13
    NOT_A_MEMBER = 14
    TOO_MANY_ACCOUNTS = 15
    DUPLICATE_REFERENCE = 16
    """Another transfer has used up the reference. Do not pay it again."""
    NO_HOLD = 17
    """The hold is not open. It may have been settled: see `Client.hold_ending`."""
    HOLD_EXPIRED = 18
    TOO_MANY_HOLDS = 19
    APPROVAL_REQUIRED = 20
    STALE_BOOK = 21
    """Its claim names a head that the book has not had lately. An `Outbox` signs again."""
    NOT_OPENED = 22
    """The payee has no account, and in this currency only the issuer opens one."""
    NOT_FROZEN = 23


@dataclass(frozen=True)
class Receipt:
    """A transfer's final outcome, verified."""

    id: bytes
    position: int
    outcome: Outcome
    leg: int
    """For a rejection, the first leg that failed, counted from 0."""
    height: int
    timestamp_us: int
    """The ledger's time, which judges deadlines. To show people, use `date_us`."""
    epoch: int = field(compare=False)
    """The epoch in which this proof was given."""
    proof: Json = field(repr=False, compare=False)
    """The receipt as JSON, with its handovers, to store or to show to anyone who has genesis."""

    @property
    def date_us(self) -> int:
        """When it took effect, by the validators' clocks."""
        return date_of(self.proof["results"]["statement"])

    @property
    def applied(self) -> bool:
        return self.outcome is Outcome.APPLIED

    @property
    def lasting(self) -> bool:
        """Whether `proof` outlasts every handover. Otherwise, renew it after the next."""
        return is_under_handover(self.proof["results"])

    @classmethod
    def verify(cls, proof: Json, id: bytes, known: Genesis | Epochs) -> Self:
        """Checks that a saved `proof` is the outcome of transfer `id`, or raises `InvalidProof`.

        A `Genesis` stands for the handovers that its clients have kept. If a known handover with
        a results root comes after the receipt's signers, this raises `NeedsRenewal`. If the proof
        has another valid handover than a known one, this raises `Forgery`: either may be the true.
        """
        epochs = known if isinstance(known, Epochs) else Epochs(known)
        epochs.check_no_forgery()
        with untrusted("receipt"):
            chain = epochs.extended_by_file(proof.get("handovers", []))
            if not epochs.is_trusted(chain):
                raise InvalidProof("the handovers do not include the trusted one")
            committee = chain.signers_of(proof["results"]["statement"], id)
            receipt = cls._check(proof, id, committee, chain)
        later = chain.handovers[committee.epoch :]
        is_retired = any("results_root" in it["statement"] for it in later)
        if is_retired and not is_under_handover(proof["results"]):
            raise NeedsRenewal(committee.epoch)
        return receipt

    @classmethod
    def answered(cls, proof: Json, id: bytes, epochs: Epochs) -> Self:
        """The same for a validator's new answer, which the newest committee must have signed."""
        with untrusted("receipt"):
            receipt = cls._check(proof, id, epochs.judge_of(cls.epoch_of(proof)), epochs.chain)
        epochs.note_height(receipt.height)
        return receipt

    @staticmethod
    def epoch_of(proof: Json) -> int:
        """The epoch that an unverified receipt names."""
        epoch: int = proof["results"]["statement"]["epoch"]
        return epoch

    @classmethod
    def _check(cls, proof: Json, id: bytes, committee: Committee, chain: Chain) -> Self:
        inclusion, certified = proof["inclusion"], proof["results"]
        entry, results = inclusion["entry"], certified["statement"]
        if unhex(entry["id"], 32) != id:
            raise InvalidProof("the receipt is for another transfer")
        position, (outcome, leg) = entry["position"], _outcome(entry["outcome"])
        root = root_from(leaf(id, position, outcome, leg), inclusion["path"])
        in_block = 0 <= position - results["first_position"] < results["entry_count"]
        if not in_block or root != unhex(results["root"], 32):
            raise InvalidProof("the entry is not among the signed results")
        anchored = {}
        if "anchor" in certified:
            anchored["anchor"] = check_anchor(certified, committee, chain)
        else:
            committee.check_results(results_statement(results), certified)
        proof = _verified_part(inclusion, certified)
        proof["results"] |= anchored
        # It must verify with these alone, even if its signers have handed over just now.
        end = None if is_under_handover(certified) else committee.epoch
        proof["handovers"] = chain.handovers[:end]
        height, timestamp_us = results["height"], results["timestamp"]
        return cls(id, position, outcome, leg, height, timestamp_us, committee.epoch, proof)


@dataclass(frozen=True)
class Record:
    """One line of the log, verified."""

    transfer: Transfer
    receipt: Receipt
    hold: Transfer | None = field(default=None, compare=False)
    """The transfer that placed the hold which this one has ended. See `Client.with_holds`."""

    @property
    def paid(self) -> bool:
        """Whether it took effect, and is neither a note nor the ISO 20022 gateway's rejection.

        Earlier gateways kept a rejection as a payment to oneself.
        """
        order = self.transfer.order
        is_rejection = order.memo.startswith(b"RJCT ") and isinstance(order.action, Pay)
        is_rejection &= all(leg.sender == leg.payee for leg in order.legs)
        return self.receipt.applied and not (is_rejection or isinstance(order.action, Note))

    @property
    def reference(self) -> bytes | None:
        """The one that its payers chose. That of a settlement or a release is its `hold`'s."""
        if isinstance(self.transfer.order.action, Settle | Release):
            return self.hold.order.reference if self.hold else None
        return self.transfer.order.reference

    @property
    def resolver_reference(self) -> bytes | None:
        """The resolver's own name for its order to end a hold, unless that is the hold's."""
        order = self.transfer.order
        if isinstance(order.action, Settle | Release) and order.reference != self.reference:
            is_resolvers = order.signers[0].wallet == order.action.terms.resolver
            return order.reference if is_resolvers else None
        return None

    @classmethod
    def answered(cls, line: Json, epochs: Epochs) -> Self:
        """Reads only the transfer's bytes and its receipt: the other fields prove nothing."""
        with untrusted("record"):
            transfer = Transfer(bytes.fromhex(line["transfer"]["bytes"]))
            return cls(transfer, Receipt.answered(line["receipt"], transfer.id, epochs))


@dataclass(frozen=True)
class Balance:
    """What an account held after the block at `height`, reserves included."""

    wallet: str
    currency: str
    amount: int
    """In minor units."""
    count: int
    """How many applied transfers have had a leg from or to the account."""
    height: int
    timestamp_us: int
    lead_us: int = 0
    """How far the ledger's time was ahead of the date."""

    @property
    def date_us(self) -> int:
        """When that block was made, by the validators' clocks."""
        return self.timestamp_us - self.lead_us

    @classmethod
    def read(cls, wallet: str, currency: str, answer: Json) -> Self:
        lead_us = answer["timestamp"] - date_of(answer)
        numbers = answer["count"], answer["height"], answer["timestamp"], lead_us
        return cls(wallet, currency, amount(answer["amount"]), *numbers)

    def statement(self) -> bytes:
        numbers = _u64s(self.amount, self.count, self.height)
        numbers += times(self.timestamp_us, self.date_us)
        return _BALANCE + address_bytes(self.wallet) + currency(self.currency) + numbers


class DebitCount(Balance):
    """Its count is of the transfers that have a leg from the account, and its amount is 0."""

    def statement(self) -> bytes:
        return _DEBIT_COUNT + super().statement().removeprefix(_BALANCE)


class FreezeStatus(Balance):
    """Its amount is 1 if the account is frozen, and its count is of its freezes and thaws."""

    def statement(self) -> bytes:
        return _FREEZE_STATUS + super().statement().removeprefix(_BALANCE)


class Supply(Balance):
    """Its amount is all that is in circulation, and its wallet is the issuer."""

    def statement(self) -> bytes:
        return _SUPPLY + super().statement().removeprefix(_BALANCE)


@dataclass(frozen=True)
class HoldStatus:
    """Whether a hold was open after the block at `height`."""

    id: bytes
    open: bool
    """False if it has been settled or released, or was never placed."""
    height: int
    timestamp_us: int

    @classmethod
    def read(cls, id: bytes, answer: Json) -> Self:
        return cls(id, answer["open"], answer["height"], answer["timestamp"])

    def statement(self) -> bytes:
        return _HOLD_STATUS + self.id + flag(self.open) + _u64s(self.height, self.timestamp_us)


@dataclass(frozen=True)
class BookStatus:
    """The hash and the length of a wallet's list of used keys, after the block at `height`."""

    wallet: str
    head: bytes
    count: int
    height: int
    timestamp_us: int

    @classmethod
    def read(cls, wallet: str, answer: Json) -> Self:
        head = unhex(answer["head"], 20)
        return cls(wallet, head, answer["count"], answer["height"], answer["timestamp"])

    def statement(self) -> bytes:
        numbers = _u64s(self.count, self.height, self.timestamp_us)
        return _BOOK_STATUS + address_bytes(self.wallet) + self.head + numbers


@dataclass(frozen=True, kw_only=True)
class Settings:
    """Who controlled a wallet after the block at `height`, and the state of one of its accounts."""

    wallet: str
    currency: str
    signing_key: str
    recovery_key: str | None
    consent: bool
    sequence: int
    recovery_sequence: int
    locked: int
    """The minor units that the account keeps as reserves, and cannot spend."""
    frozen: bool
    freeze_sequence: int
    height: int
    timestamp_us: int
    held: int = 0
    """What the account has in open holds. That is no part of its balance."""
    policy: Policy | None = None
    spent_today: int = 0
    """How much of the policy's daily limit has been used."""

    @classmethod
    def read(cls, wallet: str, currency: str, answer: Json) -> Self:
        recovery_key, policy = answer["recovery_key"], answer.get("policy")
        return cls(
            wallet=wallet,
            currency=currency,
            signing_key=canonical(answer["signing_key"]),
            recovery_key=None if recovery_key is None else canonical(recovery_key),
            consent=answer["consent"],
            sequence=answer["sequence"],
            recovery_sequence=answer["recovery_sequence"],
            locked=amount(answer["locked"]),
            frozen=answer["frozen"],
            freeze_sequence=answer["freeze_sequence"],
            height=answer["height"],
            timestamp_us=answer["timestamp"],
            held=amount(answer.get("held", "0")),
            policy=None if policy is None else _policy(policy),
            spent_today=amount(answer.get("spent_today", "0")),
        )

    def statement(self) -> bytes:
        more = _u64s(self.held) + optional_policy(self.policy) + _u64s(self.spent_today)
        return (
            _SETTINGS
            + address_bytes(self.wallet)
            + currency(self.currency)
            + address_bytes(self.signing_key)
            + flag(self.recovery_key is not None)
            + (address_bytes(self.recovery_key) if self.recovery_key else b"")
            + flag(self.consent)
            + _u64s(self.sequence, self.recovery_sequence, self.locked)
            + flag(self.frozen)
            + _u64s(self.freeze_sequence, self.height, self.timestamp_us)
            + (more if any(more) else b"")
        )


def expired_statement(id: bytes) -> bytes:
    return _EXPIRED + id


def results_statement(results: Json) -> bytes:
    return _RESULTS + encode_results(results) + _BASES[results["basis"]] + uint(results["epoch"], 4)


def leaf(id: bytes, position: int, outcome: Outcome, leg: int) -> bytes:
    code = outcome.value + _CODES_PER_LEG * leg
    return sha256(_LEAF + id + uint(position, 8) + uint(code, 1)).digest()


def _policy(fields: Json) -> Policy:
    limits = (DailyLimit(it["currency"], amount(it["amount"])) for it in fields["daily_limits"])
    return Policy(fields["keys"], fields["threshold"], tuple(limits))


def _u64s(*numbers: int) -> bytes:
    return b"".join(uint(number, 8) for number in numbers)


def _outcome(value: Json) -> tuple[Outcome, int]:
    if value == "applied":
        return Outcome.APPLIED, 0
    rejections = {it.name.lower(): it for it in Outcome if it is not Outcome.APPLIED}
    uint(value["leg"], 1)
    return rejections[value["rejected"]], value["leg"]


def _verified_part(inclusion: Json, certified: Json) -> Json:
    """A liar can pad a genuine receipt with other fields, or with one signer a million times."""
    entry, path, results = inclusion["entry"], inclusion["path"], certified["statement"]
    outcome, leg = _outcome(entry["outcome"])
    rejection = {"rejected": outcome.name.lower(), "leg": leg}
    return {
        "inclusion": {
            "entry": {
                "id": entry["id"],
                "position": entry["position"],
                "outcome": "applied" if outcome is Outcome.APPLIED else rejection,
            },
            "path": verified_path(path),
        },
        "results": {
            "statement": {
                name: results[name] for name in _RESULTS_FIELDS.split() if name in results
            },
            "signers": sorted(set(certified["signers"])),
            "signature": certified["signature"],
        },
    }
