"""The one file that a client must trust."""

import json
import re
from dataclasses import dataclass
from decimal import Decimal
from hashlib import sha256
from os import PathLike
from pathlib import Path
from typing import Self

from ._address import address_bytes, canonical
from ._codec import Json, amount, currency, sequence, text, uint, unhex, untrusted
from .committee import Committee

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
    "key_change_interval_ms": 4,
}


@dataclass(frozen=True)
class Currency:
    """A currency, as genesis lists it."""

    code: str
    exponent: int
    """The number of digits after the point."""
    issuer: str
    reserve: int
    """The minor units that an account must keep for as long as it exists."""

    def parse(self, decimal: str | Decimal) -> int:
        """The minor units in an amount such as "25.00". It never rounds."""
        text = f"{decimal:f}" if isinstance(decimal, Decimal) else decimal
        if not re.fullmatch(r"[0-9]+(\.[0-9]+)?", text):
            raise ValueError("write an amount as digits and a point, such as 25.00")
        whole, _, fraction = text.partition(".")
        if len(fraction) > self.exponent:
            raise ValueError(f"{self.code} has {self.exponent} digits after the point")
        if (minor_units := int(whole + fraction.ljust(self.exponent, "0"))) >= 1 << 64:
            raise ValueError("the amount is too large")
        return minor_units

    def format(self, minor_units: int) -> str:
        """An amount such as "25.00"."""
        return f"{Decimal(f'{minor_units}e-{self.exponent}'):f}"


class Genesis:
    """A network: its validators, whose keys are checked on loading, its currencies and limits."""

    def __init__(self, document: Json) -> None:
        with untrusted("genesis"):
            self.hash = sha256(text("tidewater genesis") + _encode(document)).digest()
            """What members compare. Check it against a source that you trust."""
            self.network = self.hash[:16]
            self.committee = Committee(self.network, document["validators"])
        self.urls: list[str] = [member["client_url"] for member in document["validators"]]
        self.max_deadline_ahead_s: float = document["parameters"]["max_deadline_ahead_ms"] / 1000
        self._currencies = {
            it["currency"]: Currency(
                it["currency"], it["exponent"], canonical(it["issuer"]), amount(it["reserve"])
            )
            for it in document["currencies"]
        }

    @classmethod
    def load(cls, path: str | PathLike[str]) -> Self:
        return cls(json.loads(Path(path).read_bytes()))

    def currency(self, code: str) -> Currency:
        if code not in self._currencies:
            known = ", ".join(self._currencies)
            raise ValueError(f"this network has no currency {code}, only {known}")
        return self._currencies[code]


def _encode(document: Json) -> bytes:
    parameters = document["parameters"]
    if parameters.keys() != _PARAMETERS.keys():
        raise ValueError("its parameters are those of another version")
    currencies = [
        currency(it["currency"])
        + uint(it["exponent"], 1)
        + address_bytes(it["issuer"])
        + address_bytes(it["recovery_key"])
        + uint(amount(it["reserve"]), 8)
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
        + address_bytes(it["governance_key"])
        for it in document["validators"]
    ]
    return (
        text(document["name"])
        + uint(document["version"], 4)
        + b"".join(uint(parameters[name], size) for name, size in _PARAMETERS.items())
        + sequence(currencies)
        + unhex(document["opening_balances"], 32)
        + sequence(members)
    )
