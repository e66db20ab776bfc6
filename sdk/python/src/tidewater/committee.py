"""The one place that knows which keys verify an answer, and how many must sign it."""

from collections.abc import Iterable
from functools import lru_cache

from py_arkworks_bls12381 import G2Point

from . import _bls
from ._codec import Json, uint, unhex
from .errors import InvalidProof

_EPOCH = 0
_REMEMBERED_SIGNATURES = 1024


class Committee:
    def __init__(self, network: bytes, members: Json) -> None:
        """Checks that each member of genesis has a key of its own, and holds it."""
        self._network, self._keys = network, [_proven_key(member) for member in members]
        if not members or len({member["public_key"].lower() for member in members}) < len(members):
            raise InvalidProof("genesis must list validators, each with a key of its own")
        self.one_honest = (len(members) - 1) // 3 + 1
        """f+1: the fewest validators among which one is sure to be honest."""
        self.quorum = (len(members) + self.one_honest - 1) // 2 + 1
        """2f+1 of 3f+1: the fewest of which any two sets share an honest validator."""
        self.newest_height = 0
        """The greatest height in any receipt that has been verified."""
        # A block's signature comes with each of its receipts, and costs milliseconds.
        self._verify = lru_cache(_REMEMBERED_SIGNATURES)(self._verify_afresh)

    def message(self, statement: bytes) -> bytes:
        """The bytes that a validator signs to make a statement, which begins with its kind."""
        return self._network + uint(_EPOCH, 4) + statement

    def is_signed(self, statement: bytes, signers: Iterable[int], signature: bytes) -> bool:
        """Whether `signature` is the sum of these validators' signatures."""
        return self._verify(statement, frozenset(signers), signature)

    def check_share(self, statement: bytes, validator: int, share: Json) -> bytes:
        """The signature in `share`, if it is that validator's on `statement`."""
        signature = unhex(share["signature"], 96)
        if not self.is_signed(statement, [validator], signature):
            raise InvalidProof(f"the signature is not that of validator {validator}")
        return signature

    def check_results(self, statement: bytes, certified: Json) -> None:
        signers, results = set(certified["signers"]), certified["statement"]
        # One honest validator can say that a block is final, but it takes a quorum to make it so.
        if len(signers) < (self.one_honest if results["basis"] == "committed" else self.quorum):
            raise InvalidProof("too few validators signed the results")
        if not self.is_signed(statement, signers, unhex(certified["signature"], 96)):
            raise InvalidProof("the signature is not that of this network's validators")
        self.newest_height = max(self.newest_height, results["height"])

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
