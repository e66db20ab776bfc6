"""A key that is held in this process's memory."""

import json
from os import PathLike
from pathlib import Path
from typing import Self

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from ._address import address as address_of
from ._address import canonical
from .transfer import Party


class Wallet:
    """A wallet, and a key that acts for it. The two differ once its first key has been replaced."""

    def __init__(self, seed: bytes, address: str | None = None) -> None:
        self._secret = Ed25519PrivateKey.from_private_bytes(seed)
        self.key = address_of(self._secret.public_key().public_bytes_raw())
        self.address = canonical(address or self.key)
        self.party = Party(self.address, self.key)

    @classmethod
    def load(cls, path: str | PathLike[str]) -> Self:
        """Reads a key file that the `tidewater` command made."""
        file = json.loads(Path(path).read_bytes())
        return cls(bytes.fromhex(file["seed"]), file["wallet"])

    def sign(self, message: bytes) -> bytes:
        return self._secret.sign(message)
