"""Orders, and the two layouts of a transfer's bytes (docs/formats.md)."""

import re
import secrets
import unicodedata
import uuid
from dataclasses import dataclass, field, replace
from hashlib import sha256
from typing import NamedTuple, Protocol, Self

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from ._address import address_bytes, canonical
from ._codec import Reader, sized, uint
from .actions import (
    Action,
    Change,
    Hold,
    Leg,
    Pay,
    RecoveryKey,
    Release,
    Settle,
    SigningKey,
    decode_action,
)

MAX_MEMO_BYTES = 4096

_PLAIN_TAG, _ORDER_TAG = b"\x11T", b"\x11O"
_SIGNATURE_BYTES = 64
# A payment whose deadline has this fraction of a second claims its reference (E22). Each further
# microsecond names one more of its first signers as a payer.
_CLAIMING_US = 999_983
_MAX_PAYERS = 8
_UUID = r"[0-9a-f]{32}|[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}"
# A space is allowed only between other characters. U+FFFD stands for one that decoding has lost.
_INVISIBLE = (
    r"\A | \Z|[\x00-\x1f\x7f-\xa0\xad\u034f\u061c\u115f\u1160\u1680\u17b4\u17b5\u180b-\u180f"
    r"\u2000-\u200f\u2028-\u202f\u205f-\u206f\u3000\u3164\ufe00-\ufe0f\ufeff\uffa0"
    r"\ufff0-\uffff\U0001bca0-\U0001bca3\U0001d173-\U0001d17a\U000e0000-\U000e0fff]"
)


class Signer(Protocol):
    """An Ed25519 key, wherever it is kept. `Wallet` is one; implement this for an HSM."""

    @property
    def key(self) -> str:
        """The public key, as an address."""

    def sign(self, message: bytes) -> bytes:
        """A plain RFC 8032 signature: no prehash, and no context."""


class TransferId(bytes):
    """A transfer's 32-byte id, which also knows the network that it was signed for.

    Only its own network can call a transfer expired, so keep `full()` in order to ask later.
    """

    network: bytes | None

    def __new__(cls, id: bytes, network: bytes | None = None) -> Self:
        self = super().__new__(cls, sized(id, 32))
        self.network = network
        return self

    @classmethod
    def of(cls, id: bytes | str) -> Self:
        """From `full()`, or from a bare id as bytes or in hexadecimal."""
        if not isinstance(id, str):
            return id if isinstance(id, cls) else cls(id)
        bare, at, network = id.partition("@")
        return cls(bytes.fromhex(bare), sized(bytes.fromhex(network), 16) if at else None)

    def full(self) -> str:
        """`ID@NETWORK`, in hexadecimal."""
        return f"{self.hex()}@{self.network.hex()}" if self.network else self.hex()


class Party(NamedTuple):
    """A wallet that must sign, and the key that it signs with."""

    wallet: str
    key: str


@dataclass(frozen=True, kw_only=True)
class Order:
    """Everything that the parties of a transfer sign. `Client` makes orders."""

    network: bytes
    signers: tuple[Party, ...]
    action: Action
    deadline_us: int
    """The latest block timestamp at which it can take effect, since the Unix epoch."""
    reference: bytes = field(default_factory=lambda: secrets.token_bytes(16))
    """The caller's own name for it, from `reference`."""
    memo: bytes = b""
    """Public, and kept for ever: put no personal data here."""

    @property
    def legs(self) -> tuple[Leg, ...]:
        """The money that it moves, if it is applied."""
        return self.action.legs if isinstance(self.action, Pay | Hold | Settle | Release) else ()

    def with_keys(self, wallet: str, *keys: str) -> Self:
        """With these keys of its policy to sign for `wallet`, in place of those that it lists."""
        wallet, action = canonical(wallet), self.action
        setting = action.setting if isinstance(action, Change) else None
        # A new key stays last.
        end = len(self.signers) - isinstance(setting, SigningKey | RecoveryKey)
        ours = dict.fromkeys(Party(wallet, canonical(key)) for key in keys)
        others = (it for it in self.signers[:end] if it.wallet != wallet)
        return replace(self, signers=(*ours, *others, *self.signers[end:]))

    def signed_by(self, *signers: Signer) -> "Transfer":
        """With the signatures of these keys. Any others can be added to the result later."""
        pays_one = isinstance(self.action, Pay) and len(self.legs) == 1
        is_plain = pays_one and self.signers == _first_key_of(self.legs[0])
        return self._unsigned(is_plain).signed_by(*signers)

    def _unsigned(self, is_plain: bool) -> "Transfer":
        blanks = bytes(_SIGNATURE_BYTES * len(self.signers))
        return Transfer(self._head(is_plain) + self.memo + blanks)

    def _head(self, is_plain: bool) -> bytes:
        if len(self.memo) > MAX_MEMO_BYTES:
            raise ValueError(f"the memo is longer than {MAX_MEMO_BYTES} bytes")
        network = sized(self.network, 16)
        terms = sized(self.reference, 16) + uint(self.deadline_us, 8) + uint(len(self.memo), 2)
        if is_plain:
            return _PLAIN_TAG + network + self.legs[0].encode() + terms
        action = self.action.encode()
        signers = b"".join(address_bytes(it) for party in self.signers for it in party)
        sizes = uint(len(action), 2) + uint(len(self.signers), 1)
        return _ORDER_TAG + network + terms + sizes + signers + action


class Transfer:
    """An order with the signatures that it has so far. It can be submitted once none is missing.

    Parties pass it around as `str(transfer)`, and read it with `Transfer.parse`. Each looks at
    `order` before it signs.
    """

    def __init__(self, data: bytes) -> None:
        self.data, self.order = data, _decode(Reader(data))
        self._signed = data[: len(data) - _SIGNATURE_BYTES * len(self.order.signers)]
        id = self.order.deadline_us.to_bytes(8) + sha256(self._signed).digest()[:24]
        self.id = TransferId(id, self.order.network)
        """The same before and after signing."""

    @classmethod
    def parse(cls, hexadecimal: str) -> Self:
        return cls(bytes.fromhex(hexadecimal))

    def signed_by(self, *signers: Signer) -> "Transfer":
        """A copy with these signatures added."""
        places = self._places()
        if strangers := {it.key for it in signers} - {party.key for party, _ in places}:
            raise ValueError(f"the key {min(strangers)} is not among the order's signers")
        new = {it.key: sized(it.sign(self._signed), _SIGNATURE_BYTES) for it in signers}
        return Transfer(self._signed + b"".join(new.get(party.key, old) for party, old in places))

    def missing(self) -> list[Party]:
        """The signers whose signature is absent or false."""
        return [by for by, it in self._places() if not is_signature(it, by.key, self._signed)]

    def _places(self) -> list[tuple[Party, bytes]]:
        signatures = Reader(self.data[len(self._signed) :])
        return [(party, signatures.take(_SIGNATURE_BYTES)) for party in self.order.signers]

    def __str__(self) -> str:
        return self.data.hex()

    def __repr__(self) -> str:
        return f"Transfer({self.id.hex()})"


def is_signature(signature: bytes, key: str, message: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(address_bytes(key)).verify(signature, message)
    except InvalidSignature:
        return False
    return True


def claiming(order: Order, payers: set[str]) -> Transfer:
    """Unsigned, in the form in which a payment claims its reference for these payers."""
    excess_us = (order.deadline_us - _CLAIMING_US - len(payers)) % 10**6
    firsts = {it.wallet: it for it in reversed(order.signers) if it.wallet in payers}
    signers = tuple(sorted(order.signers, key=lambda it: it not in firsts.values()))
    deadline_us = max(order.deadline_us - excess_us, 0)
    return replace(order, signers=signers, deadline_us=deadline_us)._unsigned(False)


def not_claiming(deadline_us: int) -> int:
    """The latest deadline up to this one with which a payment claims nothing."""
    count = deadline_us % 10**6 - _CLAIMING_US
    return deadline_us - count - 1 if 0 <= count <= _MAX_PAYERS else deadline_us


def debited_by(order: Order) -> set[str]:
    """The wallets that a payment or a hold debits. The end of a hold is no new payment."""
    return {leg.sender for leg in order.legs if isinstance(order.action, Pay | Hold)}


def has_claim(transfer: Transfer) -> bool:
    """Whether it has the layout and the deadline that an outbox gives an order."""
    deadline_us = transfer.order.deadline_us
    return transfer.data.startswith(_ORDER_TAG) and not_claiming(deadline_us) != deadline_us


def named_payers(transfer: Transfer) -> set[str]:
    """The wallets for which it claims its reference by name, if any (E22)."""
    order = transfer.order
    count = order.deadline_us % 10**6 - _CLAIMING_US if has_claim(transfer) else 0
    named = [it.wallet for it in order.signers[:count] if it.wallet in debited_by(order)]
    return set(named) if len(named) == count else set()


def reference(text: str) -> bytes:
    """A reference from a UETR, an invoice number or any other text."""
    if not text:
        raise ValueError("a reference cannot be empty")
    # A second spelling of a reference would be paid again.
    if re.search(_INVISIBLE, text):
        raise ValueError(f"the reference {text!a} has a lost or invisible character")
    if not unicodedata.is_normalized("NFC", text):
        raise ValueError(f"the reference {text!a} must be in Unicode's composed form, NFC")
    if _is_misread(text):
        raise ValueError(f"the reference {text!a} is UTF-8 that was read in another encoding")
    if re.fullmatch(_UUID, text, re.IGNORECASE):
        return uuid.UUID(text).bytes
    encoded = text.encode()
    return encoded.ljust(16, b"\0") if len(encoded) <= 16 else sha256(encoded).digest()[:16]


def reference_text(data: bytes) -> str:
    """The text that a reference was made from, where it holds that text, and otherwise a UUID."""
    is_text = re.fullmatch(rb"[ -~]+\0*", data)
    return data.rstrip(b"\0").decode() if is_text else str(uuid.UUID(bytes=data))


def deadline_s(id: bytes) -> float:
    """A transfer's deadline as a Unix time, which its id begins with."""
    return int.from_bytes(id[:8], "big") / 1e6


def _is_misread(text: str) -> bool:
    """Whether it is UTF-8 that was read as Windows-1252, which has every letter of Latin-1."""
    # Pairs of these are valid UTF-8 by chance, in Czech and Slovak words such as VÝŠKU.
    if all(it.isascii() or it in "ÉÍÓÔÚÝŠŽšž" for it in text):
        return False
    try:
        return text.encode("cp1252").decode() != text
    except UnicodeError:
        return False


def _first_key_of(leg: Leg) -> tuple[Party, ...]:
    return (Party(leg.sender, leg.sender),)


def _decode(reader: Reader) -> Order:
    tag, network = reader.take(2), reader.take(16)
    if tag not in (_PLAIN_TAG, _ORDER_TAG):
        raise ValueError("not a transfer")
    leg = Leg.decode(reader) if tag == _PLAIN_TAG else None
    name, deadline_us, memo_size = reader.take(16), reader.uint(8), reader.uint(2)
    action: Action
    if leg:
        signers, action = _first_key_of(leg), Pay((leg,))
    else:
        action_size, count = reader.uint(2), reader.uint(1)
        signers = tuple(Party(reader.address(), reader.address()) for _ in range(count))
        action = decode_action(reader.take(action_size))
    memo = reader.take(memo_size)
    if not signers or len(reader.rest) != _SIGNATURE_BYTES * len(signers):
        raise ValueError("a transfer has one signature for each of its signers")
    return Order(
        network=network,
        signers=signers,
        action=action,
        deadline_us=deadline_us,
        reference=name,
        memo=memo,
    )
