"""What an order can do, and the bytes of each (docs/formats.md)."""

from dataclasses import dataclass
from typing import Self

from ._address import address_bytes, canonical
from ._codec import Reader, currency, flag, sequence, uint

MAX_LEGS = 8

_PAY, _CHANGE, _FREEZE = b"\0", b"\1", b"\2"
_SIGNING_KEY, _RECOVERY_KEY, _CONSENT = b"\0", b"\1", b"\2"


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


Setting = SigningKey | RecoveryKey | Consent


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
class Other:
    """A kind that is newer than this library."""

    data: bytes

    def encode(self) -> bytes:
        return self.data


Action = Pay | Change | Freeze | Other


def decode_action(data: bytes) -> Action:
    action = _read_action(Reader(data)) or Other(data)
    if action.encode() != data:
        raise ValueError("the action is malformed")
    return action


def _read_action(reader: Reader) -> Action | None:
    kind = reader.take(1)
    if kind == _PAY:
        return Pay(tuple(Leg.decode(reader) for _ in range(reader.uint(4))))
    if kind not in (_CHANGE, _FREEZE):
        return None
    subject = reader.address(), reader.currency(), reader.uint(8)
    if kind == _FREEZE:
        return Freeze(*subject, bool(reader.uint(1)))
    if (kind := reader.take(1)) == _CONSENT:
        return Change(*subject, Consent(bool(reader.uint(1))))
    key = reader.address()
    return Change(*subject, SigningKey(key) if kind == _SIGNING_KEY else RecoveryKey(key))


def _subject(action: Change | Freeze) -> bytes:
    return address_bytes(action.wallet) + currency(action.currency) + uint(action.sequence, 8)
