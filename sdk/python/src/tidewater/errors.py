"""What can go wrong, and whether it is safe to sign anew."""

from collections.abc import Mapping
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from .proofs import Receipt

_PERMANENT = {
    "memo_too_long",
    "too_many_legs",
    "wrong_network",
    "zero_amount",
    "weak_key",
}


class TidewaterError(Exception):
    """The base of this package's errors."""


class InvalidProof(TidewaterError):
    """A receipt, a signature or a genesis file does not prove what it claims."""


class NeedsRenewal(InvalidProof):
    """A saved receipt may be genuine, but its signers have retired. `Client.resolve` renews it."""

    def __init__(self, epoch: int) -> None:
        advice = "retired keys prove nothing, so renew the receipt with `Client.resolve`"
        super().__init__(f"it is signed in epoch {epoch}, which has ended: {advice}")


class Unavailable(TidewaterError):
    """No validator, or too few, gave an answer that could be verified."""


class Undone(TidewaterError):
    """The log does not lead to where a follower stands. Waiting does not help."""

    def __init__(self) -> None:
        why = "the members have accepted a loss that undid what it has seen"
        advice = "Reconcile with a statement, and follow anew"
        super().__init__(f"the log does not lead to where this follower stands: {why}. {advice}")


class Forbidden(TidewaterError):
    """The read takes a pass, or another one. See `Client.read_as` and `Client.show_pass`."""


class Forgery(TidewaterError):
    """Two valid handovers begin one epoch: one is forged, or an accepted loss has undone it.

    A client that meets them believes nothing more.
    """

    def __init__(self, evidence: Any) -> None:
        advice = "tell the members, and start again from a trusted handover, with a new file"
        super().__init__(f"two valid handovers begin epoch {evidence['epoch']}: {advice}")
        self.evidence = evidence
        """Both chains, as JSON (sdk/README.md)."""


class HandoversNotSaved(TidewaterError):
    """Nothing is believed until they are, or the next run would believe retired keys again."""


class NoReceipt(TidewaterError):
    """A transfer ended without a receipt."""

    def __init__(self, id: bytes, why: str) -> None:
        super().__init__(f"transfer {id.hex()}: {why}")
        self.id = id


class Expired(NoReceipt):
    """Final: it never took effect and never will, so it is safe to sign anew.

    From an `Outbox` it means "not paid so far": keep the reference, or `cancel` it.
    """

    def __init__(self, id: bytes, epoch: int, signatures: Mapping[int, bytes]) -> None:
        super().__init__(id, "expired without taking effect; it is safe to sign it anew")
        self.epoch = epoch
        self.signatures = signatures
        """The proof: f+1 validators' verified signatures, by their index in that epoch."""


class Refused(NoReceipt):
    """f+1 validators call it invalid, or all that the client may ask.

    Sign anew only if `is_permanent`, and `id` is that of what you signed. Any other fault can heal,
    as when an amendment adds the currency or a co-signer corrects its signature, and is final only
    once the transfer has expired. After `wrong_network`, first ask the network for which it was
    signed: it may have been paid there.

    The reason is `busy` if it has found no room for 15 s while others have, or at once in a lasting
    overload. It may still be paid. Send the same transfer again, and fewer at once.

    From an `Outbox` it means "not paid so far", also after a rejection that has left the reference
    free. Correct the cause, and use the same reference again.
    """

    def __init__(self, id: bytes, reason: str, receipt: "Receipt | None" = None) -> None:
        advice = ": it is for another, and only that one can tell its outcome; check the genesis"
        super().__init__(id, f"refused as {reason}{advice if reason == 'wrong_network' else ''}")
        self.reason = reason
        self.is_permanent = reason in _PERMANENT
        self.receipt = receipt
        """That of a rejection which has left the reference free."""


class ReferenceInUse(NoReceipt):
    """Final: this other transfer has used up the reference. Nothing more was paid."""

    def __init__(
        self, id: bytes, why: str = "it has the same reference, and other contents"
    ) -> None:
        super().__init__(id, why)


class Cancelled(ReferenceInUse):
    """Final: this note has used up the reference, which was not paid and never will be."""

    def __init__(
        self, id: bytes, why: str = "it has cancelled the reference; use a new one"
    ) -> None:
        super().__init__(id, why)


class UnknownOutcome(NoReceipt):
    """It may have taken effect. Do not sign anew: submit or resolve it again."""

    def __init__(
        self, id: bytes, why: str = "the outcome is not known yet; ask again before signing anew"
    ) -> None:
        super().__init__(id, why)
