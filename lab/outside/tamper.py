"""Spoils a record in one way at a time, to show that each check can fail."""

import formats
from judge import Judge


def last(judge, kind, condition=lambda _: True):
    return [it for it in judge.honest(kind) if condition(it)][-1]


def last_receipt(judge):
    answers = (it for event in judge.honest("submit") for it in event["body"]["answers"])
    return [it["receipt"] for it in answers if it.get("receipt")][-1]


def fork_a_log(judge):
    judge.events["digest"][-1]["digest"] = "00"


def lose_an_acked_transfer(judge):
    del judge.log[last_receipt(judge)["inclusion"]["entry"]["position"] :]


def drop_a_signer(judge):
    last_receipt(judge)["results"]["signers"].pop()


def execute_twice(judge):
    judge.log.append([len(judge.log), *judge.log[-1][1:]])


def pay_a_reference_twice(judge):
    entry = next(
        it for it in judge.log if formats.parse(bytes.fromhex(it[4])).reference[:4] == b"PAY-"
    )
    judge.log.append([*entry[:4], entry[4][:218] + "ff" + entry[4][220:]])


def skip_an_entry(judge):
    del judge.log[1000]


def refuse_what_was_applied(judge):
    answers = last(judge, "submit", lambda it: it["body"]["answers"][0].get("receipt"))["body"][
        "answers"
    ]
    answers[0] = {"status": "refused", "refusal": {"reason": "bad_signature"}}


def stall_for_eleven_seconds(judge):
    began = judge.events["stable"][3]["time"]
    judge.events["submit"][:] = [
        it for it in judge.events["submit"] if not 0 < it["time"] - began < 11e6
    ]
    for kind in ["lookup", "page", "statement"]:
        judge.events[kind].clear()


def apply_half_a_payment(judge):
    next(it for it in judge.log if it[3] >= 32)[3] = 0


def pay_with_a_replaced_key(judge):
    next(it for it in judge.log if it[3] == 4)[3] = 0


def forge_a_signature(judge):
    judge.log[1000][4] = judge.log[1000][4][:-16] + "00" * 8


def add_a_cent(judge):
    body = last(judge, "balance", lambda it: "signed" not in it["path"])["body"]
    body["amount"] = str(int(body["amount"]) + 1)


def hide_a_freeze(judge):
    last(judge, "settings", lambda it: it["body"]["frozen"])["body"]["frozen"] = False


def expire_what_was_applied(judge):
    last(judge, "lookup", lambda it: it["body"]["status"] == "expired")["id"] = judge.transfers[
        0
    ].id


def leave_out_of_a_statement(judge):
    del last(judge, "statement", lambda it: len(it["body"]["records"]) > 2)["body"]["records"][1]


def answer_from_an_old_disk(judge):
    last(judge, "balance", lambda it: "height" not in it["path"])["body"]["height"] = 1


def call_an_acked_transfer_pending(judge):
    event = last(judge, "lookup", lambda it: it["body"].get("receipt"))
    event["body"] = {"status": "pending"}


def call_a_repeat_pending(judge):
    def is_repeat(event):
        return first_acks.get(event["numbers"][0], event["sent"]) < event["sent"]

    first_acks = {}
    for event in judge.honest("submit"):
        for number, answer in zip(event["numbers"], event["body"]["answers"], strict=False):
            if answer.get("receipt"):
                first_acks.setdefault(number, event["time"])
    last(judge, "submit", is_repeat)["body"]["answers"][0] = {"status": "pending"}


def end_the_log_early(judge):
    event = last(judge, "page")
    event["start"], event["body"]["records"] = 1000, []


def hide_the_newest_movements(judge):
    pages = (it for it in judge.honest("statement") if it["cursor"] is None)
    [it for it in pages if it["body"]["next"] is not None][-1]["body"]["records"].clear()


def refuse_a_copy_for_good(judge):
    event = last(judge, "copy", lambda it: it["id"] in judge.positions)
    event["body"]["answers"][0] = {"refusal": {"reason": "weak_key"}}


def alter_a_handover(judge):
    for event in judge.events["handovers"]:
        event["body"]["handovers"][-1]["statement"]["configuration"]["version"] += 1


def end_an_epoch_earlier(judge):
    judge.chain[0]["statement"]["last"]["timestamp"] -= 5_000_000


def accuse_the_honest(judge):
    judge.events["evidence"][0]["body"] += [{"signer": it} for it in range(7)]


def revive_an_epoch(judge):
    judge.events["alone"][-1]["status"] = 200


def last_belief(judge, ask, status):
    return [it for it in judge.believed(status) if it["ask"] == ask][-1]


def believe_a_false_outcome(judge):
    last_belief(judge, "pay", "receipt")["outcome"] = 1


def believe_a_borrowed_receipt(judge):
    last_belief(judge, "lookup", "receipt")["subject"] = judge.transfers[0].id


def believe_a_false_expiry(judge):
    last_belief(judge, "submit", "receipt")["status"] = "expired"


def believe_a_false_refusal(judge):
    last_belief(judge, "submit", "receipt").update(status="refused", reason="zero_amount")


def let_both_banks_pay(judge):
    judge.log.append(judge.log[last_belief(judge, "pay", "receipt")["position"]])


def believe_a_false_balance(judge):
    last_belief(judge, "balance", "state")["facts"]["amount"] += "0"


def believe_an_old_balance(judge):
    first = next(it for it in judge.believed("state") if it["ask"] == "balance")
    last_belief(judge, "balance", "state").update(height=first["height"], facts=first["facts"])


def believe_a_false_freeze(judge):
    last_belief(judge, "settings", "state")["facts"]["frozen"] ^= True


def believe_a_short_statement(judge):
    statements = (it["statement"] for it in judge.believed("statement"))
    [it for it in statements if it["lines"]][-1].update(lines=[], closing="0.00")


def give_up_on_a_liar(judge):
    next(it for it in judge.events["sdk"] if it["liars"])["status"] = "unknown"


def crash_an_sdk(judge):
    judge.events["sdk"][-1]["status"] = "crashed"


TAMPERINGS = [
    (fork_a_log, Judge.one_log),
    (lose_an_acked_transfer, Judge.acked_is_saved),
    (drop_a_signer, Judge.acked_is_saved),
    (execute_twice, Judge.at_most_once),
    (pay_a_reference_twice, Judge.at_most_once),
    (skip_an_entry, Judge.no_skipping),
    (refuse_what_was_applied, Judge.every_answer_is_documented),
    (stall_for_eleven_seconds, Judge.recovery),
    (apply_half_a_payment, Judge.honest_money),
    (pay_with_a_replaced_key, Judge.honest_money),
    (forge_a_signature, Judge.honest_money),
    (add_a_cent, Judge.true_reads),
    (hide_a_freeze, Judge.true_reads),
    (expire_what_was_applied, Judge.expired_is_safe),
    (leave_out_of_a_statement, Judge.statements_are_complete),
    (answer_from_an_old_disk, Judge.catches_up_first),
    (call_an_acked_transfer_pending, Judge.nothing_is_stale),
    (call_a_repeat_pending, Judge.nothing_is_stale),
    (end_the_log_early, Judge.nothing_is_stale),
    (hide_the_newest_movements, Judge.nothing_is_stale),
    (refuse_a_copy_for_good, Judge.every_answer_is_documented),
    (alter_a_handover, Judge.handovers),
    (end_an_epoch_earlier, Judge.saved_proofs_stay_valid),
    (accuse_the_honest, Judge.nobody_honest_is_accused),
    (revive_an_epoch, Judge.no_epoch_is_revived),
    (believe_a_false_outcome, Judge.sdks_believe_no_false_outcome),
    (believe_a_borrowed_receipt, Judge.sdks_believe_no_false_outcome),
    (believe_a_false_expiry, Judge.sdks_believe_no_false_outcome),
    (believe_a_false_refusal, Judge.sdks_believe_no_false_outcome),
    (let_both_banks_pay, Judge.sdks_believe_no_false_outcome),
    (believe_a_false_balance, Judge.sdks_believe_no_false_state),
    (believe_an_old_balance, Judge.sdks_believe_no_false_state),
    (believe_a_false_freeze, Judge.sdks_believe_no_false_state),
    (believe_a_short_statement, Judge.sdks_believe_no_false_state),
    (give_up_on_a_liar, Judge.sdks_get_past_liars),
    (crash_an_sdk, Judge.sdks_get_past_liars),
]
