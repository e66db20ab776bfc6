"""Pay through Tidewater, and verify every answer against genesis and the handovers since.

Any f of the 3f+1 validators may be dead, silent or lying. `Client` fails over past them, sends
only the same signed bytes again, and returns nothing that it has not verified.
"""

from ._address import address, address_bytes
from .actions import (
    HELD,
    Change,
    Consent,
    DailyLimit,
    Freeze,
    Hold,
    HoldTerms,
    Leg,
    NoPolicy,
    Note,
    Pay,
    Policy,
    RecoveryKey,
    Release,
    Seize,
    Settle,
    SigningKey,
)
from .client import Client
from .configuration import Currency
from .endpoint import Endpoint
from .epochs import Epochs
from .errors import (
    Cancelled,
    Expired,
    Forbidden,
    Forgery,
    HandoversNotSaved,
    InvalidProof,
    NeedsRenewal,
    NoReceipt,
    ReferenceInUse,
    Refused,
    TidewaterError,
    Unavailable,
    Undone,
    UnknownOutcome,
)
from .genesis import Genesis
from .outbox import Outbox
from .proofs import Balance, HoldStatus, Outcome, Receipt, Record, Settings
from .signers import CommandSigner, ResidentSigner
from .statement import Line, Statement
from .transfer import Order, Party, Signer, Transfer, TransferId, reference, reference_text
from .wallet import Wallet

__all__ = [
    "Balance",
    "Cancelled",
    "Change",
    "Client",
    "CommandSigner",
    "Consent",
    "Currency",
    "DailyLimit",
    "Endpoint",
    "Epochs",
    "Expired",
    "Forbidden",
    "Forgery",
    "Freeze",
    "Genesis",
    "HELD",
    "HandoversNotSaved",
    "Hold",
    "HoldStatus",
    "HoldTerms",
    "InvalidProof",
    "Leg",
    "Line",
    "NeedsRenewal",
    "NoPolicy",
    "NoReceipt",
    "Note",
    "Order",
    "Outbox",
    "Outcome",
    "Party",
    "Pay",
    "Policy",
    "Receipt",
    "Record",
    "RecoveryKey",
    "ReferenceInUse",
    "Refused",
    "Release",
    "Settings",
    "ResidentSigner",
    "Seize",
    "Settle",
    "Signer",
    "SigningKey",
    "Statement",
    "TidewaterError",
    "Transfer",
    "TransferId",
    "Unavailable",
    "Undone",
    "UnknownOutcome",
    "Wallet",
    "address",
    "address_bytes",
    "reference",
    "reference_text",
]
