"""Transfers, and the keys that sign them."""

import json
import secrets
import struct
from dataclasses import dataclass, field
from hashlib import sha256
from os import PathLike
from pathlib import Path
from typing import Self

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from . import _codec

MAX_MEMO_BYTES = 4096

_TAG = b"\x11T"
# tag, network, sender, payee, currency, amount, reference, deadline, memo size
_HEAD = struct.Struct("<2s16s32s32s3sQ16sQH")
_SIGNATURE_BYTES = 64


@dataclass(frozen=True, kw_only=True)
class Order:
    """A transfer before it is signed."""

    network: bytes
    sender: bytes
    payee: bytes
    currency: str
    amount: int
    """In minor units."""
    deadline_us: int
    """The latest block timestamp at which it can take effect, since the Unix epoch."""
    reference: bytes = field(default_factory=lambda: secrets.token_bytes(16))
    """The sender's own 16-byte name for it, such as `uuid.bytes` of a UETR."""
    memo: bytes = b""

    def signed_bytes(self) -> bytes:
        """What to sign with plain Ed25519. These bytes and the signature are the `Transfer`."""
        if len(self.memo) > MAX_MEMO_BYTES:
            raise ValueError(f"the memo is longer than {MAX_MEMO_BYTES} bytes")
        return (
            _TAG
            + _codec.sized(self.network, 16)
            + _codec.sized(self.sender, 32)
            + _codec.sized(self.payee, 32)
            + _codec.currency(self.currency)
            + _codec.uint(self.amount, 8)
            + _codec.sized(self.reference, 16)
            + _codec.uint(self.deadline_us, 8)
            + _codec.uint(len(self.memo), 2)
            + self.memo
        )


class Transfer:
    """A signed order. Save `data` before sending it; `Transfer(data)` brings it back."""

    def __init__(self, data: bytes) -> None:
        if len(data) < _HEAD.size + _SIGNATURE_BYTES:
            raise ValueError("too short for a transfer")
        signed = data[:-_SIGNATURE_BYTES]
        _, network, sender, payee, code, amount, reference, deadline_us, _ = _HEAD.unpack_from(data)
        self.data = data
        self.order = Order(
            network=network,
            sender=sender,
            payee=payee,
            currency=code.decode(),
            amount=amount,
            deadline_us=deadline_us,
            reference=reference,
            memo=signed[_HEAD.size :],
        )
        if self.order.signed_bytes() != signed:
            raise ValueError("not a transfer: its tag or its memo size is wrong")
        self.id: bytes = deadline_us.to_bytes(8, "big") + sha256(signed).digest()[:24]

    def __repr__(self) -> str:
        return f"Transfer({self.id.hex()})"


def deadline_s(id: bytes) -> float:
    """A transfer's deadline as a Unix time, which its id begins with."""
    return int.from_bytes(id[:8], "big") / 1e6


class Wallet:
    """A wallet's secret key. With an HSM, sign `Order.signed_bytes()` there instead."""

    def __init__(self, seed: bytes) -> None:
        self._key = Ed25519PrivateKey.from_private_bytes(seed)
        self.id = self._key.public_key().public_bytes_raw()

    @classmethod
    def load(cls, path: str | PathLike[str]) -> Self:
        """Reads a key file made by `tidewater wallet new`."""
        return cls(bytes.fromhex(json.loads(Path(path).read_bytes())["seed"]))

    def sign(self, order: Order) -> Transfer:
        if order.sender != self.id:
            raise ValueError("the order is from another wallet")
        signed = order.signed_bytes()
        return Transfer(signed + self._key.sign(signed))
