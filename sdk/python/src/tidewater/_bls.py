"""BLS12-381 with signatures in G1 and proofs of possession."""

import time
from collections.abc import Iterable, Sequence
from contextvars import ContextVar

from py_arkworks_bls12381 import GT, G1Point, G2Point

SIGNATURE_SUITE = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
POSSESSION_SUITE = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"

# The processor time that this thread has spent in `verify`.
spent_s = ContextVar("spent_s", default=0.0)


def public_key(data: bytes) -> G2Point:
    """Raises `ValueError` unless this is a point of the group, other than zero."""
    key = G2Point.from_compressed_bytes(data)
    if key == G2Point.identity():
        raise ValueError("the public key is zero")
    return key


def aggregate(signatures: Iterable[bytes]) -> bytes:
    """The sum of signatures that have been verified."""
    points = map(G1Point.from_xy_bytes_be, signatures)
    return bytes(sum(points, G1Point.identity()).to_xy_bytes_be())


def verify(keys: Sequence[G2Point], message: bytes, signature: bytes, suite: bytes) -> bool:
    """Whether `signature` is the sum of these keys' signatures on `message`."""
    began = time.thread_time()
    try:
        point = G1Point.from_xy_bytes_be(signature)
    except ValueError:
        return False
    if point == G1Point.identity():
        return False
    joint_key = sum(keys, G2Point.identity())
    hashed = G1Point.hash_to_curve(message, suite)
    is_signed: bool = GT.pairing_check([point, -hashed], [G2Point(), joint_key])
    spent_s.set(spent_s.get() + time.thread_time() - began)
    return is_signed
