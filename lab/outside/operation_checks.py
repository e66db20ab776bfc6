"""Holds clean stops, and the dates on answers, against their promises."""

from collections.abc import Iterator
from typing import Any

from judge import Judge
from tamper import last

# docs/operations.md: 4 s for the clients, and 25 s for the archive.
STOP_LIMIT_US = 29_000_000
# T2 of docs/spec/protocol.md: two tolerances, for a block that carries no date.
DATE_TOLERANCE_US = 4_000_000


def stops_pass_the_lead_on(judge: Judge) -> Iterator[str]:
    """After SIGTERM a leader exits with 0 in time, and no round times out."""
    for event in judge.events["stop"]:
        name = "slowest stop in ms"
        judge.seen[name] = max(judge.seen[name], event["took_us"] // 1000)
        if event["code"] or event["took_us"] > STOP_LIMIT_US or event["failed_rounds"]:
            yield f"the stop went otherwise: {event}"


def date_of(answer: dict[str, Any]) -> int:
    return int(answer.get("date", answer["timestamp"]))


def dates_are_true(judge: Judge) -> Iterator[str]:
    """A receipt's date lies between the signing and the answer. A latest balance is dated now."""
    signed = {it["id"]: it["signed"] for it in judge.events["signed"]}
    dated = [(it, block, signed.get(entry["id"], 0)) for it, entry, block in judge.receipts[0]]
    # A confirmed balance may be 20 s old.
    latest = (it for it in judge.honest("balance") if "height=" not in it["path"])
    dated += [(it, it["body"], it["sent"] - 20 * 10**6) for it in latest]
    for event, answer, earliest in dated:
        date = date_of(answer)
        judge.seen["answers with a date before the ledger's time"] += "date" in answer
        is_in_time = earliest - DATE_TOLERANCE_US <= date <= event["time"] + DATE_TOLERANCE_US
        if not is_in_time or date > answer["timestamp"]:
            yield f"{event['node']} gave {answer} at {event['time']}, of {earliest} or later"


def leave_the_lead_to_a_timeout(judge: Judge) -> None:
    judge.events["stop"][0]["failed_rounds"] += 1


def stop_with_an_error(judge: Judge) -> None:
    judge.events["stop"][-1]["code"] = 1


def show_the_ledgers_time_as_the_date(judge: Judge) -> None:
    for event in judge.honest("balance"):
        event["body"].pop("date", None)


def date_a_balance_back(judge: Judge) -> None:
    last(judge, "balance", lambda it: "height=" not in it["path"])["body"]["date"] = 0


CHECKS = [stops_pass_the_lead_on, dates_are_true]
TAMPERINGS = [
    (leave_the_lead_to_a_timeout, stops_pass_the_lead_on),
    (stop_with_an_error, stops_pass_the_lead_on),
    (show_the_ledgers_time_as_the_date, dates_are_true),
    (date_a_balance_back, dates_are_true),
]
