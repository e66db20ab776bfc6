"""Holds the connectors' answers, proposals and feeds against the log. Spoiled ones must fail."""

import json
import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

from formats import HOLD, NOTE, PAY, RELEASE, SETTLE, Leg, Transfer, address, key_of, sha256
from judge import Judge, reference_of

Json = dict[str, Any]
Movement = tuple[str, str, str, int]  # the transfer's id, the side, the currency and the amount
# A feed numbers its movements so.
NUMBERS_PER_POSITION = 16


def cents(amount: str) -> int:
    return int(amount.replace(".", ""))


def wallet_of(judge: Judge, name: str) -> bytes:
    """A BIC or an address."""
    wallet: bytes = key_of(judge.events["corridor"][0]["wallets"].get(name, name))
    return wallet


def legs_of(judge: Judge, event: Json) -> list[Leg]:
    legs = [event["payment"] | {"from": event["firm"]}, *event["payment"].get("more_legs", [])]
    ends = [(wallet_of(judge, it["from"]), wallet_of(judge, it["to"])) for it in legs]
    return [(*end, it["currency"], cents(it["amount"])) for end, it in zip(ends, legs, strict=True)]


def orders_by_key(judge: Judge) -> dict[str, list[int]]:
    """The positions of all that bears one of the connectors' keys."""
    keys = {it["key"] for it in judge.events["key"]}
    positions = defaultdict(list)
    for position, transfer in enumerate(judge.transfers):
        if reference_of(transfer) in keys:
            positions[reference_of(transfer)].append(position)
    return positions


def payments_among(judge: Judge, positions: list[int]) -> list[int]:
    return [it for it in positions if judge.log[it][3] == 0 and judge.transfers[it].kind != NOTE]


def answer_of(event: Json) -> str:
    if event["status"] == 200:
        return str(event["body"]["status"])
    return "conflict" if event["status"] == 409 else str(event["status"])


def keys_pay_once(judge: Judge) -> Iterator[str]:
    """Among rival connectors, SDKs and commands, a key pays once, and final answers are true."""
    orders = orders_by_key(judge)
    ended_at: dict[str, int] = {}
    for key, positions in orders.items():
        judge.seen["keys of connectors"] += 1
        judge.seen["keys for which two orders raced"] += len(positions) > 1
        if len(payments_among(judge, positions)) > 1:
            yield f"{key} was paid at {payments_among(judge, positions)}"
    for event in judge.events["key"]:
        key, answer = event["key"], answer_of(event)
        paid = [judge.transfers[it] for it in payments_among(judge, orders[key])]
        is_ours = [it.legs() for it in paid] == [legs_of(judge, event)]
        judge.seen[f"connectors said: {answer}"] += 1
        if answer == "applied":
            told = event["body"]["id"], event["body"]["position"]
            is_true = [(it.id, judge.positions[it.id]) for it in paid] == [told]
            is_true &= is_ours or event["ask"] != "pay"
            judge.seen["keys that a connector found paid by another program"] += key[:4] == "PAY-"
        elif answer in ("rejected", "cancelled"):
            is_true = bool(orders[key]) and not paid
        elif answer == "conflict":
            is_true = bool(orders[key]) and not is_ours
        elif answer == "404":
            is_true = event["ask"] == "look up" and event["sent"] < ended_at.get(key, 2**63)
        else:
            is_true = answer in ("0", "422", "503")
        if not is_true:
            yield f"the log has {orders[key]} for this: {event}"
        if event["status"] in (200, 409):
            ended_at.setdefault(key, event["time"])
    for event in judge.events["open_keys"]:
        yield from (f"{it} never got a final answer" for it in event["keys"])


def corridor_orders(judge: Judge) -> list[Transfer]:
    paid = (it for each in orders_by_key(judge).values() for it in payments_among(judge, each))
    return [judge.transfers[it] for it in paid if len(judge.transfers[it].legs()) > 1]


def firms_pay_only_what_they_accepted(judge: Judge) -> Iterator[str]:
    """Each firm's bank has accepted that very order. The log has only the hash of its details."""
    firms, accepted = judge.events["corridor"][0]["copies"], {}
    for event in judge.events["proposal"]:
        if event["is_accepted"]:
            matter = event["body"]["payment"]
            accepted[matter["id"], wallet_of(judge, firms[event["copy"]])] = matter
    refused = {it["key"] for it in judge.answered("key") if "refused_by" in it["body"]}
    judge.seen["remittances that a bank refused"] = len(refused)
    for transfer in corridor_orders(judge):
        judge.seen["payments through the corridor"] += 1
        for firm in (it[1] for it in transfer.legs()):
            if not (matter := accepted.get((transfer.id, firm))):
                yield f"the bank of {address(firm)} has not accepted {transfer.id}"
                continue
            shown = [
                (
                    wallet_of(judge, it["from"]),
                    wallet_of(judge, it["to"]),
                    it["currency"],
                    cents(it["amount"]),
                )
                for it in matter["legs"]
            ]
            if shown != transfer.legs():
                yield f"{transfer.id} was shown as {matter}"
            if matter["details"]:
                text = json.dumps(matter["details"], separators=(",", ":"), sort_keys=True)
                digest = sha256(bytes.fromhex(matter["salt"]) + text.encode()).hex()
                if f"details:{digest}".encode() not in transfer.data:
                    yield f"{transfer.id} lacks the hash of {matter}"
    yield from (f"{it.id} shows a name" for it in judge.transfers if b"Private Name" in it.data)


def refunds_keep_their_cap(judge: Judge) -> Iterator[str]:
    """The refunds of a remittance, by rival connectors, add up to no more than was received."""
    refunded: Counter[str] = Counter()
    for transfer in corridor_orders(judge):
        if tag := re.search(rb"refund:([0-9a-f]{64})", transfer.data):
            refunded[tag[1].decode()] += transfer.legs()[0][3]
            judge.seen["refunds"] += 1
    capped = {it["key"] for it in judge.answered("key") if it["body"].get("reason") == "AM09"}
    judge.seen["refunds over the cap"] = len(capped)
    for name, amount in refunded.items():
        if amount > (received := judge.transfers[judge.positions[name]].legs()[-1][3]):
            yield f"{amount} of {name} went back, and {received} had come"


def movements_of(transfer: Transfer, wallet: bytes) -> Iterator[Movement]:
    """By docs/connector.md, for a transfer that is applied."""
    for index, (source, target, currency, amount) in enumerate(transfer.legs()):
        moves = [(source, "debit", amount), (target, "credit", amount)]
        if transfer.kind == HOLD:
            moves = moves[:1]
        elif transfer.kind in (SETTLE, RELEASE):
            paid = transfer.action[2][index] if transfer.kind == SETTLE else 0
            moves = [(source, "credit", amount), (source, "debit", paid), (target, "credit", paid)]
        for whose, side, moved in moves:
            if whose == wallet and moved:
                yield transfer.id, side, currency, moved


def name_of(movement: Json) -> tuple[int, int, str]:
    return movement["position"], movement["leg"], movement["side"]


def differences(judge: Judge, copy: int, told: list[Json], excused: list[range]) -> Iterator[str]:
    wallet = wallet_of(judge, judge.events["corridor"][0]["copies"][copy])
    ends = [it["end"] for it in judge.events["feed_end"] if it["copy"] == copy]
    if not ends:
        yield f"the feed of connector {copy} never reached the end"
    found: dict[int, list[Movement]] = defaultdict(list)
    for it in told:
        found[it["position"]].append((it["id"], it["side"], it["currency"], cents(it["amount"])))
        if key_of(it["wallet"]) != wallet:
            yield f"connector {copy} does not watch the wallet of {it}"
    end = max([*ends, *(it + 1 for it in found)], default=0)
    for position in range(end):
        is_applied = position < len(judge.log) and judge.log[position][3] == 0
        due = sorted(movements_of(judge.transfers[position], wallet)) if is_applied else []
        given = sorted(found.get(position, []))
        if given != due and not (set(given) <= set(due) and any(position in it for it in excused)):
            yield f"at {position}, connector {copy} gave {given} in place of {due}"


def feeds_are_exact(judge: Judge) -> Iterator[str]:
    """A reader gets each movement exactly once and in order, or is told that it has been pruned."""
    for copy in range(len(judge.events["corridor"][0]["copies"])):
        told, pruned = [], []
        for event in (it for it in judge.events["feed"] if it["copy"] == copy):
            if event["status"] == 200:
                told += event["body"]["movements"]
            elif found := re.search(r"deleted the movements up to after=(\d+)", str(event["body"])):
                first, last = (it // NUMBERS_PER_POSITION for it in [event["after"], int(found[1])])
                pruned.append(range(first, last + 1))
            elif event["status"] not in (0, 503):
                yield f"the feed answered {event}"
        judge.seen["movements read"] += len(told)
        judge.seen["readers told of pruning"] += len(pruned)
        positions = [it["position"] for it in told]
        if len(set(map(name_of, told))) < len(told) or positions != sorted(positions):
            yield f"connector {copy} gave a movement twice, or out of order"
        yield from differences(judge, copy, told, pruned)


def webhooks_get_everything(judge: Judge) -> Iterator[str]:
    """A webhook takes each movement at least once, in order, and never two under one name."""
    for copy in range(len(judge.events["corridor"][0]["copies"])):
        taken: dict[tuple[int, int, str], Json] = {}
        pages = (it for it in judge.events["delivery"] if it["copy"] == copy and it["is_accepted"])
        for movement in (it for page in pages for it in page["body"]["movements"]):
            judge.seen["movements that a webhook got again"] += name_of(movement) in taken
            if taken.setdefault(name_of(movement), movement) != movement:
                yield f"connector {copy} posted {taken[name_of(movement)]}, and then {movement}"
        judge.seen["movements posted"] += len(taken)
        if (positions := [it[0] for it in taken]) != sorted(positions):
            yield f"connector {copy} posted out of order"
        yield from differences(judge, copy, list(taken.values()), [])


def last_answer(judge: Judge, answer: str) -> Json:
    told: list[Json] = [it for it in judge.events["key"] if it["ask"] == "pay"]
    return [it for it in told if answer_of(it) == answer][-1]


def let_a_loser_pay(judge: Judge) -> None:
    for positions in orders_by_key(judge).values():
        for position in positions * bool(payments_among(judge, positions)):
            if judge.transfers[position].kind == PAY:
                judge.log[position][3] = 0


def cancel_what_was_paid(judge: Judge) -> None:
    last_answer(judge, "applied")["body"]["status"] = "cancelled"


def call_a_paid_key_a_conflict(judge: Judge) -> None:
    last_answer(judge, "applied")["status"] = 409


def answer_for_other_contents(judge: Judge) -> None:
    last_answer(judge, "applied")["payment"]["amount"] = "0.98"


def forget_a_paid_key(judge: Judge) -> None:
    event = last_answer(judge, "applied")
    judge.events["key"].append(event | {"ask": "look up", "status": 404, "sent": event["time"] + 1})


def leave_a_key_open(judge: Judge) -> None:
    judge.events["open_keys"][0]["keys"].append("KEY-")


def proposals_of_a_remittance(judge: Judge) -> list[Json]:
    name = next(it.id for it in corridor_orders(judge) if b"details:" in it.data)
    return [it for it in judge.events["proposal"] if it["body"]["payment"]["id"] == name]


def pay_what_a_bank_refused(judge: Judge) -> None:
    for event in proposals_of_a_remittance(judge):
        event["is_accepted"] = False


def show_a_bank_another_price(judge: Judge) -> None:
    for event in proposals_of_a_remittance(judge):
        event["body"]["payment"]["legs"][1]["amount"] = "0.01"


def show_a_bank_another_name(judge: Judge) -> None:
    for event in proposals_of_a_remittance(judge):
        event["body"]["payment"]["details"]["debtor.name"] = "Another"


def refund_a_cent_too_much(judge: Judge) -> None:
    refund = next(it for it in corridor_orders(judge) if b"refund:" in it.data)
    refund.action[0] = (*refund.action[0][:3], 2041)


def middle_page(judge: Judge, kind: str) -> list[Json]:
    taken = [it for it in judge.events[kind] if it.get("status") == 200 or it.get("is_accepted")]
    pages = [it["body"]["movements"] for it in taken if it["copy"] == 0 and it["body"]["movements"]]
    page: list[Json] = pages[len(pages) // 2]
    return page


def lose_a_movement(judge: Judge) -> None:
    middle_page(judge, "feed").pop()


def file_a_movement_twice(judge: Judge) -> None:
    middle_page(judge, "feed").append(middle_page(judge, "feed")[-1])


def prune_in_silence(judge: Judge) -> None:
    judge.events["feed"][:] = [it for it in judge.events["feed"] if it["status"] != 409]


def never_post_a_movement(judge: Judge) -> None:
    lost = middle_page(judge, "delivery")[0]
    for event in judge.events["delivery"]:
        event["body"]["movements"] = [it for it in event["body"]["movements"] if it != lost]


CHECKS = [
    keys_pay_once,
    firms_pay_only_what_they_accepted,
    refunds_keep_their_cap,
    feeds_are_exact,
    webhooks_get_everything,
]
TAMPERINGS = [
    (let_a_loser_pay, keys_pay_once),
    (cancel_what_was_paid, keys_pay_once),
    (call_a_paid_key_a_conflict, keys_pay_once),
    (answer_for_other_contents, keys_pay_once),
    (forget_a_paid_key, keys_pay_once),
    (leave_a_key_open, keys_pay_once),
    (pay_what_a_bank_refused, firms_pay_only_what_they_accepted),
    (show_a_bank_another_price, firms_pay_only_what_they_accepted),
    (show_a_bank_another_name, firms_pay_only_what_they_accepted),
    (refund_a_cent_too_much, refunds_keep_their_cap),
    (lose_a_movement, feeds_are_exact),
    (file_a_movement_twice, feeds_are_exact),
    (prune_in_silence, feeds_are_exact),
    (never_post_a_movement, webhooks_get_everything),
]
