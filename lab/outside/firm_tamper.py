"""Spoils what a record says of holds, policies, claims and supplies, in one way at a time."""

import formats
from firm_checks import true_debits, true_holds, true_policies, true_supplies
from judge import Judge
from state import codes
from tamper import last


def apply_despite(judge: Judge, kind: int, reason: str, prefix: bytes = b"") -> None:
    """The first order of this kind that was so rejected, and whose reference begins so."""
    for entry, transfer in zip(judge.log, judge.transfers, strict=True):
        is_meant = transfer.kind == kind and transfer.reference.startswith(prefix)
        if is_meant and entry[3] in codes(0, **{reason: True}):
            entry[3] = 0
            return


def pay_a_hold_twice(judge: Judge) -> None:
    apply_despite(judge, formats.SETTLE, "no_hold")


def settle_after_the_expiry(judge: Judge) -> None:
    apply_despite(judge, formats.SETTLE, "hold_expired")


def pass_the_daily_limit(judge: Judge) -> None:
    apply_despite(judge, formats.PAY, "approval_required")


def pay_a_claim_twice(judge: Judge) -> None:
    apply_despite(judge, formats.PAY, "duplicate_reference", b"CLAIM-")


def reopen_a_hold(judge: Judge) -> None:
    event = last(judge, "hold", lambda it: "signed" not in it["path"] and not it["body"]["open"])
    event["body"]["open"] = True


def redate_a_signed_hold(judge: Judge) -> None:
    last(judge, "hold", lambda it: "signed" in it["path"])["body"]["timestamp"] += 1


def tell_of_a_hold_as_it_was(judge: Judge) -> None:
    last(judge, "hold", lambda it: "height" not in it["path"])["body"]["height"] = 1


def hide_from_settings(judge: Judge, field: str) -> None:
    unsigned = (it["body"] for it in judge.honest("settings") if "signed=true" not in it["path"])
    del [it for it in unsigned if it.get(field) not in (None, "0")][-1][field]


def hide_a_policy(judge: Judge) -> None:
    hide_from_settings(judge, "policy")


def hide_what_was_spent(judge: Judge) -> None:
    hide_from_settings(judge, "spent_today")


def hide_what_is_held(judge: Judge) -> None:
    hide_from_settings(judge, "held")


def add_a_cent_to_a_supply(judge: Judge) -> None:
    body = last(judge, "supply")["body"]
    body["amount"] = str(int(body["amount"]) + 1)


def miscount_debits(judge: Judge) -> None:
    last(judge, "debits")["body"]["count"] += 1


def leave_out_a_debit(judge: Judge) -> None:
    del last(judge, "debit_page", lambda it: len(it["body"]["records"]) > 2)["body"]["records"][1]


TAMPERINGS = [
    (pay_a_hold_twice, Judge.honest_money),
    (settle_after_the_expiry, Judge.honest_money),
    (pass_the_daily_limit, Judge.honest_money),
    (pay_a_claim_twice, Judge.honest_money),
    (reopen_a_hold, true_holds),
    (redate_a_signed_hold, true_holds),
    (tell_of_a_hold_as_it_was, Judge.nothing_is_stale),
    (hide_a_policy, true_policies),
    (hide_what_was_spent, true_policies),
    (hide_what_is_held, true_policies),
    (add_a_cent_to_a_supply, true_supplies),
    (miscount_debits, true_debits),
    (leave_out_a_debit, true_debits),
]
