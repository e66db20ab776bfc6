"""Whose reference it is. Filing, reading and signing all go by this."""

from .transfer import Order, Transfer, debited_by, has_claim, named_payers


def owners_of(order: Order, own: set[str]) -> set[str]:
    """The debited wallets that are the caller's own, or else all that it debits.

    The reference of any other order, such as a hold's end, is its signer's.
    """
    debited = debited_by(order)
    return debited & own or debited or {order.signers[0].wallet}


def is_owner(wallet: str, made: Transfer) -> bool:
    """Whether an order that has been made uses up the reference of this wallet."""
    return wallet in owners_of(made.order, named_payers(made))


def counts_for(wallet: str, debit: Transfer) -> bool:
    """The same for one of its debits. The end of a hold counts only if an outbox has made it."""
    return is_owner(wallet, debit) and (has_claim(debit) or bool(debited_by(debit.order)))


def filing_wallets(order: Order) -> list[str]:
    """All that any caller could take for its owners, in the order that all writers keep."""
    return sorted(owners_of(order, set()))
