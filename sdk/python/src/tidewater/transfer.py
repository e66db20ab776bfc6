"""Orders, and the layouts of a transfer's bytes (docs/spec/formats.md)."""

import re
import secrets
import unicodedata
import uuid
from contextlib import suppress
from copy import copy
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
    Seize,
    Settle,
    SigningKey,
    decode_action,
)

MAX_MEMO_BYTES = 4096

# By whether the layout is the short one, and whether it has room for claims and a text.
_TAGS = {
    (True, False): b"\x11T",
    (False, False): b"\x11O",
    (True, True): b"\x11C",
    (False, True): b"\x11B",
}
_LAYOUTS = {tag: layout for layout, tag in _TAGS.items()}
_Spends = Pay | Hold
_Moves = _Spends | Settle | Release | Seize
_SIGNATURE_BYTES = 64
_MAX_TEXT_BYTES = 255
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


class Claim(NamedTuple):
    """Asks the ledger to use up a key in a signer's book, which must lately have had this head."""

    signer: int
    """An index into the order's signers."""
    head: bytes
    key: bytes


class LongReference(bytes):
    """A reference whose 16 bytes do not show the text that they were made from."""

    text: str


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
    claims: tuple[Claim, ...] = ()
    """An `Outbox` sets these."""
    text: bytes = b""
    """What a long reference was made from. An `Outbox` sets it, and validators ignore it."""

    @property
    def legs(self) -> tuple[Leg, ...]:
        """The money that it moves, if it is applied."""
        return self.action.legs if isinstance(self.action, _Moves) else ()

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
        blanks = bytes(_SIGNATURE_BYTES * len(self.signers))
        unsigned = Transfer(self._before_memo() + self.memo + blanks)
        return unsigned.signed_by(*signers) if signers else unsigned

    def _is_short(self) -> bool:
        pays_one = isinstance(self.action, Pay) and len(self.legs) == 1
        claimed = [(it.signer, it.key) for it in self.claims]
        fits = claimed == [(0, self.reference)] or not (self.claims or self.text)
        return pays_one and fits and self.signers == _first_key_of(self.legs[0])

    def _before_memo(self) -> bytes:
        if len(self.memo) > MAX_MEMO_BYTES:
            raise ValueError(f"the memo is longer than {MAX_MEMO_BYTES} bytes")
        is_short, has_books = self._is_short(), bool(self.claims or self.text)
        start = _TAGS[is_short, has_books] + sized(self.network, 16)
        terms = sized(self.reference, 16) + uint(self.deadline_us, 8) + uint(len(self.memo), 2)
        text = uint(len(self.text), 1) + self.text
        if is_short:
            claim = sized(self.claims[0].head, 20) + text if has_books else b""
            return start + self.legs[0].encode() + terms + claim
        action = self.action.encode()
        signers = b"".join(address_bytes(it) for party in self.signers for it in party)
        sizes = uint(len(action), 2) + uint(len(self.signers), 1)
        each = (uint(it.signer, 1) + sized(it.head, 20) + sized(it.key, 16) for it in self.claims)
        claims = text + uint(len(self.claims), 1) + b"".join(each) if has_books else b""
        return start + terms + sizes + signers + action + claims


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
        signed = copy(self)
        signed.data = self._signed + b"".join(new.get(party.key, old) for party, old in places)
        return signed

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


def debited_by(order: Order) -> set[str]:
    """The wallets that a payment or a hold debits. The end of a hold is no new payment."""
    return {leg.sender for leg in order.action.legs} if isinstance(order.action, _Spends) else set()


def payers_of(order: Order, own: set[str]) -> set[str]:
    """Those to whom its reference belongs: the debited wallets that are `own`, or else all.

    The reference of any other order, such as a hold's end, is its signer's.
    """
    debited = debited_by(order)
    return debited & own or debited or {order.signers[0].wallet}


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
    data = encoded.ljust(16, b"\0") if len(encoded) <= 16 else sha256(encoded).digest()[:16]
    if reference_text(data) == text or len(encoded) > _MAX_TEXT_BYTES:
        return data
    long = LongReference(data)
    long.text = text
    return long


def carried_text(data: bytes) -> bytes:
    """What travels beside a reference, so that its readers can show it."""
    return data.text.encode() if isinstance(data, LongReference) else b""


def reference_text(data: bytes) -> str:
    """The text that a reference was made from, where that is known, and otherwise a UUID."""
    if isinstance(data, LongReference):
        return data.text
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


def _with_text(name: bytes, text: bytes) -> bytes:
    """Anybody can put any text there, so it counts only if it gives these bytes."""
    with suppress(ValueError):
        if text and (made := reference(text.decode())) == name:
            return made
    return name


def _decode(reader: Reader) -> Order:
    tag, network = reader.take(2), reader.take(16)
    if tag not in _LAYOUTS:
        raise ValueError("not a transfer")
    is_short, has_books = _LAYOUTS[tag]
    leg = Leg.decode(reader) if is_short else None
    name, deadline_us, memo_size = reader.take(16), reader.uint(8), reader.uint(2)
    action: Action
    if leg:
        signers, action = _first_key_of(leg), Pay((leg,))
        claims = [Claim(0, reader.take(20), name)] if has_books else []
        text = reader.take(reader.uint(1)) if has_books else b""
    else:
        action_size, count = reader.uint(2), reader.uint(1)
        signers = tuple(Party(reader.address(), reader.address()) for _ in range(count))
        action = decode_action(reader.take(action_size))
        text = reader.take(reader.uint(1)) if has_books else b""
        claimed = range(reader.uint(1) if has_books else 0)
        claims = [Claim(reader.uint(1), reader.take(20), reader.take(16)) for _ in claimed]
    memo = reader.take(memo_size)
    if not signers or len(reader.rest) != _SIGNATURE_BYTES * len(signers):
        raise ValueError("a transfer has one signature for each of its signers")
    if any(it.signer >= len(signers) for it in claims):
        raise ValueError("a claim names no signer")
    return Order(
        network=network,
        signers=signers,
        action=action,
        deadline_us=deadline_us,
        reference=_with_text(name, text),
        memo=memo,
        claims=tuple(claims),
        text=text,
    )
