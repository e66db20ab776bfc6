"""Pay through Tidewater, and verify every answer against genesis.

Any f of the 3f+1 validators may be dead, silent or lying. `Client` fails over past them, sends
only the same signed bytes again, and returns nothing that it has not verified.
"""

from .client import Client
from .endpoint import Endpoint
from .errors import (
    Expired,
    InvalidProof,
    NoReceipt,
    Refused,
    TidewaterError,
    Unavailable,
    UnknownOutcome,
)
from .genesis import Genesis
from .proofs import Balance, Outcome, Receipt, Record
from .transfer import Order, Transfer, Wallet

__all__ = [
    "Balance",
    "Client",
    "Endpoint",
    "Expired",
    "Genesis",
    "InvalidProof",
    "NoReceipt",
    "Order",
    "Outcome",
    "Receipt",
    "Record",
    "Refused",
    "TidewaterError",
    "Transfer",
    "Unavailable",
    "UnknownOutcome",
    "Wallet",
]
