"""The one place that knows which keys verify an answer, and how many must sign it."""

from collections.abc import Iterable, Sequence
from functools import lru_cache

from py_arkworks_bls12381 import G2Point

from . import _bls
from ._address import canonical
from ._codec import Json, amount, uint, unhex
from .configuration import Currency
from .errors import InvalidProof

# A member may have corrected a mistake or two before it moves.
_FORMER_URLS = 3
_REMEMBERED_SIGNATURES = 1024
_REMEMBERED_KEYS = 2048


class Committee:
    """One epoch's validators and rules, from genesis or from a handover that has been verified."""

    def __init__(self, network: bytes, epoch: int, configuration: Json, began_us: int = 0) -> None:
        members = configuration["validators"]
        self.network, self.epoch = network, epoch
        self.began_us = began_us
        """The time of the last block of the epoch before, or 0."""
        self.has_seals: bool = configuration["version"] > 1
        """Whether it signs seals, and a results root in its handover."""
        self.has_books: bool = configuration["version"] > 6
        self.enters_seizures: bool = configuration["version"] > 7
        self.keeps_rejections: bool = configuration["version"] > 5
        self.has_bound_passes: bool = configuration["version"] > 5
        self.urls = {canonical(it["governance_key"]): str(it["client_url"]) for it in members}
        """Each member's address, by its governance key, in the order of their indices."""
        self._keys = [unhex(member["public_key"], 96) for member in members]
        if not members or min(len(self.urls), len(set(self._keys))) < len(members):
            raise InvalidProof("there must be validators, each with keys of its own")
        self.one_honest = (len(members) - 1) // 3 + 1
        """f+1: the fewest validators among which one is sure to be honest."""
        self.quorum = (len(members) + self.one_honest - 1) // 2 + 1
        """2f+1 of 3f+1: the fewest of which any two sets share an honest validator."""
        self.max_deadline_ahead_s: float = (
            configuration["parameters"]["max_deadline_ahead_ms"] / 1e3
        )
        self.currencies = {
            it["currency"]: Currency(
                it["currency"], it["exponent"], canonical(it["issuer"]), amount(it["reserve"])
            )
            for it in configuration["currencies"]
        }
        self.unentered_seizures = [
            it
            for it in self.currencies
            if configuration["parameters"].get(f"issuer_seizes_{it}") and not self.enters_seizures
        ]
        """The currencies of which a seizure may be in no book."""
        # A block's signature comes with each of its receipts, and costs milliseconds.
        self._check = lru_cache(_REMEMBERED_SIGNATURES)(self._check_afresh)

    def currency(self, code: str) -> Currency:
        if code not in self.currencies:
            known = ", ".join(self.currencies)
            raise ValueError(f"this network has no currency {code}, only {known}")
        return self.currencies[code]

    def former_urls(self, member: str, earlier: Sequence["Committee"]) -> list[str]:
        """Newest first, those that it has published with its present key, and nobody has now."""
        key, taken = self.voting_key(member), set(self.urls.values())
        entries = (zip(it._keys, it.urls.values(), strict=True) for it in reversed(earlier))
        urls = (url for each in entries for owner, url in each if owner == key and url not in taken)
        return list(dict.fromkeys(urls))[:_FORMER_URLS]

    def voting_key(self, member: str) -> bytes:
        return self._keys[self.index_of(member)]

    def index_of(self, member: str) -> int:
        """Raises `ValueError` for one who is no member."""
        return list(self.urls).index(member)

    def message(self, statement: bytes) -> bytes:
        """The bytes that a validator signs to make a statement, which begins with its kind."""
        return self.network + uint(self.epoch, 4) + statement

    def is_signed(self, statement: bytes, signers: Iterable[int], signature: bytes) -> bool:
        """Whether `signature` is the sum of these validators' signatures."""
        try:
            self._check(statement, self._set_of(signers), signature)
        except InvalidProof:
            return False
        return True

    def check_share(self, statement: bytes, member: str, share: Json) -> bytes:
        """The signature in `share`, if it is that member's on `statement`."""
        signature, validator = unhex(share["signature"], 96), self.index_of(member)
        if not self.is_signed(statement, [validator], signature):
            raise InvalidProof(f"the signature is not that of validator {validator}")
        return signature

    def check_certificate(self, statement: bytes, certified: Json, required_signers: int) -> None:
        if len(signers := self._set_of(certified["signers"])) < required_signers:
            raise InvalidProof("too few validators signed")
        self._check(statement, signers, unhex(certified["signature"], 96))

    def check_results(self, statement: bytes, certified: Json) -> None:
        # One honest validator can say that a block is final, but it takes a quorum to make it so.
        is_committed = certified["statement"]["basis"] == "committed"
        self.check_certificate(
            statement, certified, self.one_honest if is_committed else self.quorum
        )

    def _set_of(self, signers: Iterable[int]) -> frozenset[int]:
        """Each is checked first, since a liar can choose numbers that all have the same hash."""
        listed = list(signers)
        if not listed or not all(type(it) is int and 0 <= it < len(self._keys) for it in listed):
            raise InvalidProof("a signer is not a validator")
        return frozenset(listed)

    def _check_afresh(self, statement: bytes, signers: frozenset[int], signature: bytes) -> None:
        """It raises, so that the cache keeps no false statement, whose size a liar chooses."""
        keys = [_key(self._keys[signer]) for signer in signers]
        if not _bls.verify(keys, self.message(statement), signature, _bls.SIGNATURE_SUITE):
            raise InvalidProof(f"the signature is not that of the validators of epoch {self.epoch}")


def check_possession(member: Json) -> None:
    """For a founder. The committee that admits a later member has checked its proof."""
    data, proof = unhex(member["public_key"], 96), unhex(member["proof_of_possession"], 96)
    if not _bls.verify([_key(data)], data, proof, _bls.POSSESSION_SUITE):
        raise InvalidProof(f"{member['name']} has not proven that it holds its key")


@lru_cache(_REMEMBERED_KEYS)
def _key(data: bytes) -> G2Point:
    """Most keys last for many epochs."""
    return _bls.public_key(data)
