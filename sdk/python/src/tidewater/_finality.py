"""Which receipts are final for a reference, and not only for their own transfer."""

from .actions import Release, Settle
from .epochs import Chain
from .proofs import Outcome, Record
from .transfer import named_payers

_NOT_KEPT = {
    Outcome.WRONG_KEY,
    Outcome.APPROVAL_REQUIRED,
    Outcome.DUPLICATE_REFERENCE,
    Outcome.NO_ACCOUNT,
}


def debited_accounts(record: Record, chain: Chain) -> set[tuple[str, str]]:
    """The wallets and currencies that count this entry of the log among their debits (E23, E33)."""
    receipt, legs = record.receipt, record.transfer.order.legs
    if receipt.applied:
        return {(leg.sender, leg.currency) for leg in legs}
    if receipt.outcome in _NOT_KEPT or not chain.committee_at(receipt.height).keeps_rejections:
        return set()
    firsts = {leg.sender: leg.currency for leg in reversed(legs)}
    return {(payer, firsts[payer]) for payer in named_payers(record.transfer)}


def uses_up_reference(record: Record, chain: Chain) -> bool:
    """Whether no outbox will carry out this order again, even if the one that made it is lost."""
    ends_hold = isinstance(record.transfer.order.action, Settle | Release)
    is_gone = record.receipt.outcome in (Outcome.NO_HOLD, Outcome.HOLD_EXPIRED)
    return (
        record.receipt.applied or (ends_hold and is_gone) or bool(debited_accounts(record, chain))
    )
