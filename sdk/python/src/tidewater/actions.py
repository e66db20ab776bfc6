"""What an order can do, and the bytes of each (docs/spec/formats.md)."""

from dataclasses import dataclass, replace
from typing import NamedTuple, Self

from ._address import address, address_bytes, canonical
from ._codec import Reader, currency, flag, optional, sequence, sized, uint

MAX_LEGS = 8
HELD = address(b"\1" + bytes(31))
"""Stands in legs and statements for the place where held money is."""

_PAY, _CHANGE, _FREEZE = b"\0", b"\1", b"\2"
_HOLD, _SETTLE, _RELEASE, _NOTE, _SEIZE = b"\4", b"\5", b"\6", b"\7", b"\x08"
_SIGNING_KEY, _RECOVERY_KEY, _CONSENT, _POLICY = b"\0", b"\1", b"\2", b"\3"


@dataclass(frozen=True)
class Leg:
    """One movement of money within a payment."""

    sender: str
    payee: str
    currency: str
    amount: int
    """In minor units."""

    def __post_init__(self) -> None:
        object.__setattr__(self, "sender", canonical(self.sender))
        object.__setattr__(self, "payee", canonical(self.payee))

    def touches(self, wallet: str, currency: str) -> bool:
        return self.currency == currency and wallet in (self.sender, self.payee)

    def encode(self) -> bytes:
        parties = address_bytes(self.sender) + address_bytes(self.payee)
        return parties + currency(self.currency) + uint(self.amount, 8)

    @classmethod
    def decode(cls, reader: Reader) -> Self:
        return cls(reader.address(), reader.address(), reader.currency(), reader.uint(8))


@dataclass(frozen=True)
class Pay:
    """The legs apply in order, or none does."""

    legs: tuple[Leg, ...]

    def __post_init__(self) -> None:
        if not 1 <= len(self.legs) <= MAX_LEGS:
            raise ValueError(f"a payment has from 1 to {MAX_LEGS} legs")

    def encode(self) -> bytes:
        return _PAY + sequence([leg.encode() for leg in self.legs])


@dataclass(frozen=True)
class HoldTerms:
    """What a hold keeps, for whom, and who decides until when."""

    legs: tuple[Leg, ...]
    resolver: str
    """The wallet that may settle it, or release it early."""
    expiry_us: int
    """At most 30 days ahead. After it nobody can settle the hold, and anyone may release it."""
    lock: bytes | None = None
    """The SHA-256 of a secret of 32 bytes, which a settlement must then show."""

    def __post_init__(self) -> None:
        object.__setattr__(self, "legs", Pay(tuple(self.legs)).legs)
        object.__setattr__(self, "resolver", canonical(self.resolver))

    def part(self, first_amount: int) -> tuple[int, ...]:
        """So much of the first leg, and the same share of the others, rounded down."""
        return tuple(leg.amount * first_amount // self.legs[0].amount for leg in self.legs)

    def encode(self) -> bytes:
        legs = sequence([leg.encode() for leg in self.legs])
        return legs + address_bytes(self.resolver) + uint(self.expiry_us, 8) + _hash(self.lock)

    @classmethod
    def decode(cls, reader: Reader) -> Self:
        return cls(_read_legs(reader), reader.address(), reader.uint(8), _read_hash(reader))


@dataclass(frozen=True)
class Hold:
    """Takes money from its senders, and keeps it until it is settled or released."""

    terms: HoldTerms

    @property
    def legs(self) -> tuple[Leg, ...]:
        return tuple(replace(leg, payee=HELD) for leg in self.terms.legs)

    def encode(self) -> bytes:
        return _HOLD + self.terms.encode()


@dataclass(frozen=True)
class Release:
    """Gives all of a hold back."""

    terms: HoldTerms
    hold: bytes
    """The id of the transfer that placed it."""

    @property
    def legs(self) -> tuple[Leg, ...]:
        return tuple(replace(leg, sender=HELD, payee=leg.sender) for leg in self.terms.legs)

    def encode(self) -> bytes:
        return _RELEASE + self.terms.encode() + sized(self.hold, 32)


@dataclass(frozen=True)
class Settle:
    """Pays a hold out, with one amount for each of its legs. The rest goes back."""

    terms: HoldTerms
    hold: bytes
    amounts: tuple[int, ...]
    secret: bytes | None = None

    @property
    def legs(self) -> tuple[Leg, ...]:
        """It gives all back, and then pays."""
        pairs = zip(self.terms.legs, self.amounts, strict=False)
        paid = tuple(replace(leg, amount=amount) for leg, amount in pairs if amount)
        return Release(self.terms, self.hold).legs + paid

    def encode(self) -> bytes:
        amounts = sequence([uint(amount, 8) for amount in self.amounts])
        return _SETTLE + self.terms.encode() + sized(self.hold, 32) + amounts + _hash(self.secret)


@dataclass(frozen=True)
class SigningKey:
    """The key that signs the wallet's payments."""

    key: str

    def encode(self) -> bytes:
        return _SIGNING_KEY + address_bytes(self.key)


@dataclass(frozen=True)
class RecoveryKey:
    """The key that can change any setting, such as after a theft. It signs no payments."""

    key: str

    def encode(self) -> bytes:
        return _RECOVERY_KEY + address_bytes(self.key)


@dataclass(frozen=True)
class Consent:
    """Whether the wallet must sign the payments that credit it."""

    required: bool

    def encode(self) -> bytes:
        return _CONSENT + flag(self.required)


class DailyLimit(NamedTuple):
    """What all orders of a day in UTC may spend, if each has fewer keys than the threshold."""

    currency: str
    amount: int


@dataclass(frozen=True)
class Policy:
    """Any `threshold` of up to 8 keys act for the wallet. Its other keys then count for nothing."""

    keys: tuple[str, ...]
    threshold: int
    daily_limits: tuple[DailyLimit, ...] = ()

    def __post_init__(self) -> None:
        object.__setattr__(self, "keys", tuple(map(canonical, self.keys)))
        object.__setattr__(self, "daily_limits", tuple(map(DailyLimit._make, self.daily_limits)))

    def encode(self) -> bytes:
        return _POLICY + optional_policy(self)

    @classmethod
    def decode(cls, reader: Reader) -> Self:
        keys, threshold = tuple(reader.address() for _ in range(reader.uint(4))), reader.uint(1)
        limits = (DailyLimit(reader.currency(), reader.uint(8)) for _ in range(reader.uint(4)))
        return cls(keys, threshold, tuple(limits))


@dataclass(frozen=True)
class NoPolicy:
    """Ends a policy. The order's first signer is then the wallet's only key."""

    def encode(self) -> bytes:
        return _POLICY + optional_policy(None)


Setting = SigningKey | RecoveryKey | Consent | Policy | NoPolicy


def optional_policy(policy: Policy | None) -> bytes:
    if policy is None:
        return optional(None)
    keys = sequence([address_bytes(key) for key in policy.keys])
    limits = sequence([currency(code) + uint(amount, 8) for code, amount in policy.daily_limits])
    return optional(keys + uint(policy.threshold, 1) + limits)


@dataclass(frozen=True)
class Change:
    """Changes one setting of a wallet. The first change locks a reserve in `currency`."""

    wallet: str
    currency: str
    sequence: int
    setting: Setting

    def encode(self) -> bytes:
        return _CHANGE + _subject(self) + self.setting.encode()


@dataclass(frozen=True)
class Freeze:
    """An issuer freezes or thaws an account in its own currency."""

    wallet: str
    currency: str
    sequence: int
    frozen: bool

    def encode(self) -> bytes:
        return _FREEZE + _subject(self) + flag(self.frozen)


@dataclass(frozen=True)
class Seize:
    """An issuer takes money from a frozen account."""

    leg: Leg
    """From that account to the issuer."""

    @property
    def legs(self) -> tuple[Leg, ...]:
        return (self.leg,)

    def encode(self) -> bytes:
        return _SEIZE + self.leg.encode()


@dataclass(frozen=True)
class Note:
    """Moves nothing, and uses up the keys that its order claims."""

    def encode(self) -> bytes:
        return _NOTE


@dataclass(frozen=True)
class Other:
    """A kind that is newer than this library."""

    data: bytes

    def encode(self) -> bytes:
        return self.data


Action = Pay | Change | Freeze | Seize | Hold | Settle | Release | Note | Other


def decode_action(data: bytes) -> Action:
    action = _read_action(Reader(data)) or Other(data)
    if action.encode() != data:
        raise ValueError("the action is malformed")
    return action


def _read_action(reader: Reader) -> Action | None:
    kind = reader.take(1)
    if kind == _PAY:
        return Pay(_read_legs(reader))
    if kind == _NOTE:
        return Note()
    if kind == _SEIZE:
        return Seize(Leg.decode(reader))
    if kind == _HOLD:
        return Hold(HoldTerms.decode(reader))
    if kind == _RELEASE:
        return Release(HoldTerms.decode(reader), reader.take(32))
    if kind == _SETTLE:
        terms, hold = HoldTerms.decode(reader), reader.take(32)
        amounts = tuple(reader.uint(8) for _ in range(reader.uint(4)))
        return Settle(terms, hold, amounts, _read_hash(reader))
    if kind not in (_CHANGE, _FREEZE):
        return None
    subject = reader.address(), reader.currency(), reader.uint(8)
    if kind == _FREEZE:
        return Freeze(*subject, bool(reader.uint(1)))
    if (kind := reader.take(1)) == _CONSENT:
        return Change(*subject, Consent(bool(reader.uint(1))))
    if kind == _POLICY:
        return Change(*subject, Policy.decode(reader) if reader.uint(1) else NoPolicy())
    key = reader.address()
    return Change(*subject, SigningKey(key) if kind == _SIGNING_KEY else RecoveryKey(key))


def _read_legs(reader: Reader) -> tuple[Leg, ...]:
    return tuple(Leg.decode(reader) for _ in range(reader.uint(4)))


def _hash(value: bytes | None) -> bytes:
    return optional(None if value is None else sized(value, 32))


def _read_hash(reader: Reader) -> bytes | None:
    return reader.take(32) if reader.uint(1) else None


def _subject(action: Change | Freeze) -> bytes:
    return address_bytes(action.wallet) + currency(action.currency) + uint(action.sequence, 8)
