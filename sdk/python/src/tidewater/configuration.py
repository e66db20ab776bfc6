"""What is fixed for one epoch, in the bytes that genesis and handovers hash and sign."""

import re
from dataclasses import dataclass
from decimal import Decimal

from ._address import address_bytes
from ._codec import Json, amount, currency, exactly, sequence, text, times, uint, unhex

# Announces what version 2 has put in front of a format of version 1.
ADDITION = bytes(4)
# Each parameter of version 1 with its size in bytes, in the order in which they are hashed.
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
    "max_new_accounts": 4,
}


@dataclass(frozen=True)
class Currency:
    """A currency, as the network carries it."""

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


def encode_rules(document: Json) -> bytes:
    currencies = [
        currency(exactly(5, it)["currency"])
        + uint(it["exponent"], 1)
        + address_bytes(it["issuer"])
        + address_bytes(it["recovery_key"])
        + uint(amount(it["reserve"]), 8)
        for it in document["currencies"]
    ]
    parameters = _encode_parameters(document["parameters"])
    return uint(document["version"], 4) + parameters + sequence(currencies)


def added_parameters(parameters: Json) -> list[str]:
    """The names of those that version 1 did not have."""
    return sorted(parameters.keys() - _PARAMETERS.keys())


def _encode_parameters(parameters: Json) -> bytes:
    # The earliest networks have no `max_new_accounts`.
    present = [name for name in _PARAMETERS if name != "max_new_accounts" or name in parameters]
    first = b"".join(uint(parameters[name], _PARAMETERS[name]) for name in present)
    added = [text(name) + uint(parameters[name], 8) for name in added_parameters(parameters)]
    return ADDITION + sequence(added) + first if added or first.startswith(ADDITION) else first


def encode_members(document: Json) -> bytes:
    members = [
        text(exactly(8, it)["name"])
        + text(it["region"])
        + unhex(it["public_key"], 96)
        + unhex(it["proof_of_possession"], 96)
        + unhex(it["link_key"], 32)
        + text(it["peer_address"])
        + text(it["client_url"])
        + address_bytes(it["governance_key"])
        for it in document["validators"]
    ]
    return sequence(members)


def date_of(block: Json) -> int:
    """A block has a `date` only if that is before its timestamp."""
    date_us: int = block.get("date", block["timestamp"])
    uint(date_us, 8)
    if "date" in block and date_us >= block["timestamp"]:
        raise ValueError("a date must be before its timestamp")
    return date_us


def encode_results(results: Json) -> bytes:
    return (
        uint(results["height"], 8)
        + unhex(results["block"], 32)
        + times(results["timestamp"], date_of(results))
        + uint(results["first_position"], 8)
        + uint(results["entry_count"], 4)
        + unhex(results["root"], 32)
    )
