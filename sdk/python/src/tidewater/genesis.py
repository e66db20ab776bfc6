"""The one file that a client must trust."""

import json
from collections.abc import Iterable
from functools import lru_cache
from hashlib import sha256
from os import PathLike
from pathlib import Path
from typing import Self

from py_arkworks_bls12381 import G2Point

from . import _bls
from ._codec import Json, currency, sequence, text, uint, unhex, untrusted
from .errors import InvalidProof

# Each parameter with its size in bytes, in the order in which they are hashed.
_PARAMETERS = {
    "max_deadline_ahead_ms": 4,
    "max_clock_skew_ms": 4,
    "max_batch_lifetime_ms": 4,
    "max_batch_bytes": 4,
    "max_block_certificates": 4,
    "author_rate_bytes_per_s": 8,
    "author_window_bytes": 8,
    "author_window_batches": 4,
    "batch_interval_ms": 4,
    "block_interval_ms": 4,
}
_EPOCH = 0
_REMEMBERED_SIGNATURES = 1024


class Genesis:
    """A network: its validators, whose keys are checked on loading, and its limits."""

    def __init__(self, document: Json) -> None:
        with untrusted("genesis"):
            self.hash = sha256(text("tidewater genesis") + _encode(document)).digest()
            """What members compare. Check it against a source that you trust."""
            members = document["validators"]
            self._keys = [_proven_key(member) for member in members]
        if not members or len({member["public_key"].lower() for member in members}) < len(members):
            raise InvalidProof("genesis must list validators, each with a key of its own")
        self.network = self.hash[:16]
        self.urls: list[str] = [member["client_url"] for member in members]
        self.max_deadline_ahead_s: float = document["parameters"]["max_deadline_ahead_ms"] / 1000
        self.one_honest = (len(members) - 1) // 3 + 1
        """f+1: the fewest validators among which one is sure to be honest."""
        self.quorum = (len(members) + self.one_honest - 1) // 2 + 1
        """2f+1 of 3f+1: the fewest of which any two sets share an honest validator."""
        # A block's signature comes with each of its receipts, and costs milliseconds.
        self._verify = lru_cache(_REMEMBERED_SIGNATURES)(self._verify_afresh)

    @classmethod
    def load(cls, path: str | PathLike[str]) -> Self:
        return cls(json.loads(Path(path).read_bytes()))

    def message(self, statement: bytes) -> bytes:
        """The bytes that a validator signs to make a statement, which begins with its kind."""
        return self.network + uint(_EPOCH, 4) + statement

    def is_signed(self, statement: bytes, signers: Iterable[int], signature: bytes) -> bool:
        """Whether `signature` is the sum of these validators' signatures."""
        return self._verify(statement, frozenset(signers), signature)

    def _verify_afresh(self, statement: bytes, signers: frozenset[int], signature: bytes) -> bool:
        if not signers or not signers <= set(range(len(self._keys))):
            return False
        keys = [self._keys[signer] for signer in signers]
        return _bls.verify(keys, self.message(statement), signature, _bls.SIGNATURE_SUITE)


def _proven_key(member: Json) -> G2Point:
    data, proof = unhex(member["public_key"], 96), unhex(member["proof_of_possession"], 96)
    key = _bls.public_key(data)
    if not _bls.verify([key], data, proof, _bls.POSSESSION_SUITE):
        raise InvalidProof(f"{member['name']} has not proven that it holds its key")
    return key


def _encode(document: Json) -> bytes:
    parameters = document["parameters"]
    if parameters.keys() != _PARAMETERS.keys():
        raise ValueError("its parameters are those of another version")
    currencies = [
        currency(it["currency"]) + unhex(it["issuer"], 32) + uint(it["minimum_first_credit"], 8)
        for it in document["currencies"]
    ]
    members = [
        text(it["name"])
        + text(it["region"])
        + unhex(it["public_key"], 96)
        + unhex(it["proof_of_possession"], 96)
        + unhex(it["link_key"], 32)
        + text(it["peer_address"])
        + text(it["client_url"])
        for it in document["validators"]
    ]
    return (
        text(document["name"])
        + b"".join(uint(parameters[name], size) for name, size in _PARAMETERS.items())
        + sequence(currencies)
        + unhex(document["opening_balances"], 32)
        + sequence(members)
    )
