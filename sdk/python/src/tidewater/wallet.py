"""A wallet's key: in this process's memory, or behind an outside signer."""

import json
from os import PathLike
from pathlib import Path
from typing import Self

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from ._address import address as address_of
from ._address import canonical
from .signers import CommandSigner, ResidentSigner
from .transfer import Party, Signer


class Wallet:
    """A wallet, and a key that acts for it. The two differ once its first key has been replaced."""

    def __init__(self, seed: bytes | Signer, address: str | None = None) -> None:
        """`seed` is the secret key, or a `Signer` that keeps it."""
        if isinstance(seed, bytes | bytearray | memoryview):
            secret = Ed25519PrivateKey.from_private_bytes(seed)
            self._secret: Ed25519PrivateKey | Signer = secret
            self.key = address_of(secret.public_key().public_bytes_raw())
        else:
            self._secret, self.key = seed, canonical(seed.key)
        self.address = canonical(address or self.key)
        self.party = Party(self.address, self.key)

    @classmethod
    def load(cls, path: str | PathLike[str]) -> Self:
        """Reads a key file that the `tidewater` command made.

        It may name a signer command, which signing runs. So trust it as you would a script.
        """
        file = json.loads(Path(path).read_bytes())
        if "signer" not in file:
            return cls(bytes.fromhex(file["seed"]), file["wallet"])
        if Path(path).stat().st_mode & 0o022:
            raise PermissionError(f"other users can change the command in {path}; `chmod 600` it")
        kind = ResidentSigner if file.get("resident") else CommandSigner
        return cls(kind(file["key"], file["signer"]), file["wallet"])

    def sign(self, message: bytes) -> bytes:
        return self._secret.sign(message)
