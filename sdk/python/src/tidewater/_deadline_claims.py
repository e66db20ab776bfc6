"""How an order without explicit claims says whose reference it has (E22).

Before books, an outbox put that into the microseconds of the deadline. Such orders stay in the log
and in old folders, and no new order may have such a deadline by chance.
"""

from .epochs import Chain
from .proofs import Outcome, Record
from .transfer import Transfer, debited_by, payers_of

_ORDER_TAG = b"\x11O"
# Each further microsecond names one more of the first signers as a payer.
_CLAIMING_US = 999_983
_MAX_PAYERS = 8
_NOT_KEPT = {
    Outcome.WRONG_KEY,
    Outcome.APPROVAL_REQUIRED,
    Outcome.DUPLICATE_REFERENCE,
    Outcome.NO_ACCOUNT,
    Outcome.STALE_BOOK,
}


def not_claiming(deadline_us: int) -> int:
    """The latest deadline up to this one with which a payment claims nothing."""
    count = deadline_us % 10**6 - _CLAIMING_US
    return deadline_us - count - 1 if 0 <= count <= _MAX_PAYERS else deadline_us


def has_claim(transfer: Transfer) -> bool:
    deadline_us = transfer.order.deadline_us
    return transfer.data.startswith(_ORDER_TAG) and not_claiming(deadline_us) != deadline_us


def is_payer(wallet: str, transfer: Transfer) -> bool:
    """Whether its reference is this wallet's."""
    return wallet in payers_of(transfer.order, _named_payers(transfer))


def counts_for(wallet: str, debit: Transfer) -> bool:
    """The same for one of its debits. The end of a hold counts only if an outbox has made it.

    One with explicit claims counts only in the books that those name.
    """
    is_payment = has_claim(debit) or bool(debited_by(debit.order))
    return is_payment and is_payer(wallet, debit) and not debit.order.claims


def debited_accounts(record: Record, chain: Chain) -> set[tuple[str, str]]:
    """The wallets and currencies that count this entry of the log among their debits (E23, E33)."""
    receipt, legs = record.receipt, record.transfer.order.legs
    if receipt.applied:
        return {(leg.sender, leg.currency) for leg in legs}
    if receipt.outcome in _NOT_KEPT or not chain.committee_at(receipt.height).keeps_rejections:
        return set()
    firsts = {leg.sender: leg.currency for leg in reversed(legs)}
    return {(payer, firsts[payer]) for payer in _named_payers(record.transfer)}


def _named_payers(transfer: Transfer) -> set[str]:
    order = transfer.order
    count = order.deadline_us % 10**6 - _CLAIMING_US if has_claim(transfer) else 0
    named = [it.wallet for it in order.signers[:count] if it.wallet in debited_by(order)]
    return set(named) if len(named) == count else set()
