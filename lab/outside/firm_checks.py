"""Holds the answers about holds, policies, supplies and debits against the replay."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterator

import formats
from formats import key_of
from judge import VERIFIED, Judge, compact


def true_holds(judge: Judge) -> Iterator[str]:
    """A hold is open at just the heights at which the replay has it open, and is signed so."""
    claims = []
    for event in judge.honest("hold"):
        told = event["body"]
        judge.seen[f"holds said to be {'open' if told['open'] else 'not open'}"] += 1
        if told["open"] != judge.replayed[0].is_open(event["id"], told["height"]):
            yield f"the replay says otherwise: {event}"
        if "signed=true" in event["path"]:
            signed = formats.hold_status_bytes(event["id"], told)
            claims.append(judge.share_claim(formats.HOLD_STATUS, signed, told["share"]))
    judge.verify(claims)
    yield from (f"a hold's status does not verify: {it}" for it in claims if not VERIFIED[it])


def true_policies(judge: Judge) -> Iterator[str]:
    """A wallet's policy, what it has spent today and what it has on hold are the replay's."""
    replay = judge.replayed[0]
    for event in judge.honest("settings"):
        told, name = event["body"], (key_of(event["wallet"]), event["currency"])
        account, wallet = (replay.get(it, told["height"]) for it in [name, name[0]])
        truth = account.held, wallet.spent_on_day_of(told["timestamp"])[name[1]], wallet.policy
        held, spent = (int(told.get(it) or 0) for it in ["held", "spent_today"])
        judge.seen["settings with money on hold"] += bool(held)
        judge.seen["settings with a used daily limit"] += bool(spent)
        if (held - account.unissued, spent, formats.policy_of(told)) != truth:
            yield f"{event['node']} said {told}, and the replay says {truth}"


def true_supplies(judge: Judge) -> Iterator[str]:
    """A currency's supply is the replay's at its height."""
    for event in judge.honest("supply"):
        truth = judge.replayed[0].get(event["currency"], event["body"]["height"])
        judge.seen["supply answers"] += 1
        if int(event["body"]["amount"]) != truth:
            yield f"the supply was {truth}: {event}"


def true_debits(judge: Judge) -> Iterator[str]:
    """An account's debits are counted and listed in full, with its kept rejections."""
    replay = judge.replayed[0]
    judge.seen["kept rejections"] = replay.kept_rejections
    for event in judge.honest("debits"):
        debits = replay.debits[key_of(event["wallet"]), event["currency"]]
        truth = bisect_left(debits, bisect_right(judge.heights, event["body"]["height"]))
        judge.seen["debit counts"] += 1
        if event["body"]["count"] != truth:
            yield f"the debit count was {truth}: {event}"
    for event in judge.honest("debit_page"):
        debits = replay.debits[key_of(event["wallet"]), event["currency"]]
        page, cursor = list(map(compact, event["body"]["records"])), event["body"]["next"]
        first = 0 if cursor is None else cursor + 1
        end = max(judge.length_acked_before(event), page[0][0] + 1 if page else 0)
        judge.seen["pages of debits"] += bool(page)
        if page != [judge.log[it] for it in reversed(debits) if first <= it < end]:
            yield f"{event['node']} gave a wrong page for {event['path']}"


CHECKS = [true_holds, true_policies, true_supplies, true_debits]
