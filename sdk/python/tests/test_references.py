"""A reference is paid once, and no "no" is false. Each case runs through all three outboxes."""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from datetime import UTC, datetime

from conftest import BINARY
from payers import PROVIDER, Payer, for_each_sdk

from tidewater import Outbox, reference

TOO_MUCH = 150_000_000
ISSUER = "localnet/wallets/issuer.key"
SLOW_SIGNER = """
import pathlib, sys, time, tidewater
message, gate = sys.stdin.buffer.read(), pathlib.Path(sys.argv[2])
if message[:2] in (b"\\x11B", b"\\x11C"):
    gate.touch()
    while gate.exists():
        time.sleep(0.05)
sys.stdout.buffer.write(tidewater.Wallet.load(sys.argv[1]).sign(message))
"""


def fund(localnet, wallet, amount="2000000"):
    localnet.run("send", "--from", ISSUER, "--to", wallet, "--amount", amount)


def wait_for(holds, run):
    while not holds():
        assert not run.done(), run.result()
        time.sleep(0.05)


def slow_key(payer):
    """A key file whose signer makes a file for each order, and waits until that is gone."""
    key, gate = f"{payer.sdk}.key", payer.localnet.folder / f"{payer.sdk}.gate"
    gate.with_suffix(".py").write_text(SLOW_SIGNER)
    line = f"exec {sys.executable} {payer.sdk}.py {payer.key} {gate}"
    payer.localnet.run("wallet", "new", key, "--signer", line, "--public-key", payer.wallet.key)
    return key, gate


def test_a_rejection_outlasts_its_outbox(localnet):
    def case(payer):
        assert payer.pay("R", TOO_MUCH) == "rejected"
        fund(localnet, payer.key)
        assert payer.pay("ANEW", TOO_MUCH) == "applied"
        payer.lose_outbox()
        assert [payer.pay("R", TOO_MUCH), payer.pay("R")] == ["rejected", "referenceinuse"]
        assert payer.pay("ANEW", TOO_MUCH) == "applied"
        assert [payer.paid("R"), payer.paid("ANEW")] == [0, 1]

    for_each_sdk(localnet, case)


def amend(localnet, name, *changes):
    key = "localnet/validator-0/governance.key"
    localnet.run("governance", "draft", *changes, "--out", name)
    localnet.run("governance", "sign", name, "--key", key, "--out", f"{name}.0")
    localnet.run("governance", "submit", name, f"{name}.0")
    localnet.run("governance", "wait", name)


def test_a_settlement_of_ones_own_money_finds_its_reference_without_the_outbox(localnet):
    def case(payer):
        assert payer.pay("R") == "applied"
        payer.lose_outbox()
        hold = f"--json hold --from {payer.key} --resolver {payer.key} --to {payer.to}"
        id = json.loads(localnet.run(*hold.split(), "--amount=5", "--expires-in=1h"))["id"]
        assert payer.pay("R", hold=id) == "referenceinuse"

    for_each_sdk(localnet, case)
    # So it was the debits that stopped them, and not a claim, which would soon have ended.
    assert "rejected" not in localnet.run("log")


def test_an_order_that_expires_while_a_rival_pays_gets_the_rivals_receipt(localnet):
    def case(payer):
        key, gate = slow_key(payer)
        with ThreadPoolExecutor() as threads:
            slow = threads.submit(payer.pay, "R", key=key, life_s=2)
            wait_for(gate.exists, slow)
            send = f"send --from {payer.key} --to {payer.to} --amount 5 --reference R"
            localnet.run(*send.split())
            time.sleep(3)
            gate.unlink()
        assert (slow.result(), payer.paid("R")) == ("applied", 1)

    for_each_sdk(localnet, case)


def test_a_signer_that_hangs_is_given_up(localnet):
    def case(payer):
        key, gate = slow_key(payer)
        with ThreadPoolExecutor() as threads:
            try:
                answer = threads.submit(payer.pay, "R", key=key).result(timeout=150)
            finally:
                gate.unlink()
        assert answer == "unknown" or "gave no answer in 30 s" in answer
        assert (payer.pay("R"), payer.paid("R")) == ("applied", 1)

    for_each_sdk(localnet, case)


def test_a_copy_that_cannot_be_written_stops_no_payment(localnet):
    def case(payer):
        payer.folder.mkdir()
        (payer.folder / "books").symlink_to("nowhere/folder")
        assert [payer.pay("A"), payer.pay("B")] == ["applied"] * 2

    for_each_sdk(localnet, case)


def test_a_providers_customers_share_a_reference_and_a_folder(localnet):
    def case(payer):
        exchange = {"provider": PROVIDER, "outbox": "shared"}
        assert payer.pay("R", payer=payer.wallet.address, **exchange) == "applied"
        assert payer.pay("R", 600, payer=payer.wallet.address, **exchange) == "referenceinuse"
        assert payer.paid("R") == 1

    for_each_sdk(localnet, case)
    for sdk in "java", "python", "command":
        assert Payer(localnet, sdk, "provider").pay("R", outbox="shared") == "applied"


def test_a_draft_that_leaves_out_the_payer_is_not_signed(localnet):
    def case(payer):
        own, via = payer.wallet.address, localnet.wallet("provider").address
        draft = f"payment draft --reference {payer.sdk} --outbox {payer.sdk} --valid-for 20s"
        legs = f"--payer {via} --leg {own} {via} 5 USD --leg {via} {payer.to} 5 MXN"
        localnet.run(*draft.split(), *legs.split())
        for _ in range(2):
            assert payer.pay(payer.sdk, provider=PROVIDER, payer=own) == "applied"
            payer.lose_outbox()
        assert payer.paid(payer.sdk) == 1

    for_each_sdk(localnet, case)


def test_a_refusal_is_told_only_once_its_order_cannot_take_effect(localnet):
    def case(payer):
        localnet.run("wallet", "new", key := f"{payer.sdk}.key")
        began = time.monotonic()
        assert payer.pay("R", key=key, life_s=15) == "refused"
        assert time.monotonic() - began > 14
        fund(localnet, key)
        assert payer.pay("R", 600, key=key) == "applied"

    for_each_sdk(localnet, case)


def test_without_a_reference_the_command_outlasts_a_refused_order_too(localnet):
    localnet.run("wallet", "new", "new.key")
    send = f"--json send --from new.key --to {localnet.bob.address} --amount 1 --valid-for 15s"
    ended = subprocess.run([BINARY, *send.split()], cwd=localnet.folder, stdout=subprocess.PIPE)
    assert ended.returncode == 5
    assert int(json.loads(ended.stdout)["id"][:16], 16) < localnet.client().now_us()


def test_a_default_deadline_that_has_passed_is_renewed_and_a_chosen_one_is_not(localnet):
    def case(payer):
        assert payer.pay("CHOSEN", life_s=0, delay_s=2) == "expired"
        assert payer.pay("DEFAULT", delay_s=31) == "applied"

    # The command makes each order anew.
    for_each_sdk(localnet, lambda payer: payer.sdk == "command" or case(payer))


def test_other_debits_under_a_reference_do_not_hide_its_payment(localnet):
    def case(payer):
        assert payer.pay("R") == "applied"
        fee = localnet.client().order(payer.wallet, payer.to, "USD", 7)
        fee = replace(fee, reference=reference("R")).signed_by(payer.wallet)
        assert localnet.client().submit(fee).applied
        payer.lose_outbox()
        assert (payer.pay("R"), payer.paid("R")) == ("applied", 2)

    for_each_sdk(localnet, case)


def test_only_a_caller_that_chooses_a_horizon_has_one(localnet):
    def case(payer):
        # It claims nothing, as if it were older than any claim.
        order = localnet.client().order(payer.wallet, payer.to, "USD", 500)
        old = replace(order, reference=reference("OLD")).signed_by(payer.wallet)
        paid_us = localnet.client().submit(old).timestamp_us
        while localnet.client().balance(payer.to, "USD").timestamp_us < paid_us + 2 * 10**6:
            time.sleep(0.5)
        assert payer.pay("NEW", horizon_s=0) == "applied"
        assert (payer.pay("OLD"), payer.paid("OLD")) == ("applied", 1)

    for_each_sdk(localnet, case)


def test_a_horizon_hides_nothing_in_a_folder_that_pay_file_uses(localnet):
    def case(payer):
        name = f"{payer.sdk}.csv"
        (localnet.folder / name).write_text(f"to,amount,reference\n{payer.to},5.00,OLD\n")
        words = f"pay-file {name} --from {payer.key} --outbox {payer.sdk} --results out-{name}"
        localnet.run(*words.split(), *f"--run {payer.sdk} --count 1 --total 5.00".split())
        paid_us = localnet.client().now_us()
        while localnet.client().balance(payer.to, "USD").timestamp_us < paid_us + 2 * 10**6:
            time.sleep(0.5)
        # An outbox that missed the debit would meet its claim, and say "rejected".
        assert (payer.pay("OLD", horizon_s=0), payer.paid("OLD")) == ("applied", 1)

    for_each_sdk(localnet, case)


def test_outboxes_are_right_after_a_loss_has_undone_their_payments(start, tmp_path):
    def before(payer):
        assert [payer.pay(it) for it in "ABC"] == ["applied"] * 3
        shutil.copytree(payer.folder, f"{payer.folder}-idle")

    def after(payer):
        assert payer.paid("A") == 0
        # The count of debits is below the cursor's.
        assert (payer.pay("A"), payer.paid("A")) == ("applied", 1)
        # And now it equals that of the idle copy's, by a payment that no claim protects.
        order = localnet.client().order(payer.wallet, payer.to, "USD", 500)
        plain = replace(order, reference=reference("NEW")).signed_by(payer.wallet)
        assert localnet.client().submit(plain).applied
        assert (payer.pay("NEW", outbox=f"{payer.sdk}-idle"), payer.paid("NEW")) == ("applied", 1)

    with start() as localnet:
        for_each_sdk(localnet, before)
        os.kill(localnet.processes[0], signal.SIGKILL)
    accept_loss(localnet)
    with start() as localnet:
        for_each_sdk(localnet, after)


def test_a_rejection_that_a_loss_has_undone_is_not_paid(start):
    def before(payer):
        assert payer.pay("R", TOO_MUCH) == "rejected"

    def after(payer):
        fund(localnet, payer.key)
        assert [payer.pay("R", TOO_MUCH), payer.pay("R")] == ["referenceinuse"] * 2
        # The folder has the ledger keep that before it pays again.
        assert payer.pay("NEXT") == "applied"
        assert payer.pay("R", TOO_MUCH, outbox=f"{payer.sdk}-rival") == "referenceinuse"
        assert payer.paid("R") == 0

    with start() as localnet:
        for_each_sdk(localnet, before)
        os.kill(localnet.processes[0], signal.SIGKILL)
    accept_loss(localnet)
    with start() as localnet:
        for_each_sdk(localnet, after)


def test_an_order_that_met_a_payment_which_a_loss_has_undone_is_not_paid(start):
    def before(payer):
        assert [payer.pay("K", 100), payer.pay("K", 200)] == ["applied", "referenceinuse"]
        assert payer.pay("K", 100) == "applied"

    def after(payer):
        assert [payer.pay("K", 200), payer.pay("K", 100)] == ["referenceinuse"] * 2
        assert payer.pay("K", 200, outbox=f"{payer.sdk}-rival") == "referenceinuse"
        assert payer.paid("K") == 0

    with start() as localnet:
        for_each_sdk(localnet, before)
        os.kill(localnet.processes[0], signal.SIGKILL)
    accept_loss(localnet)
    with start() as localnet:
        for_each_sdk(localnet, after)


def exit_code(localnet, words):
    return subprocess.run([BINARY, *words.split()], cwd=localnet.folder).returncode


def sign_only(payer, name):
    words = f"send --from {payer.key} --to {payer.to} --amount 1500000 --outbox {payer.sdk}"
    return json.loads(payer.localnet.run(*f"--json {words} --reference {name} --sign-only".split()))


def test_an_undone_rejection_that_only_submit_a_look_up_or_pay_file_told_is_not_paid(start):
    def before(payer):
        outbox = f"--outbox {payer.sdk}"
        assert exit_code(localnet, f"submit {sign_only(payer, 'SENT')['bytes']} {outbox}") == 3
        signed = sign_only(payer, "SOUGHT")
        assert exit_code(localnet, f"submit {signed['bytes']} --outbox elsewhere") == 3
        assert exit_code(localnet, f"receipt get {signed['id']} {outbox}") == 3
        assert payer.pay("ROW", TOO_MUCH, outbox=f"{payer.sdk}-rival") == "rejected"
        rows = localnet.folder / f"{payer.sdk}.csv"
        rows.write_text(f"to,amount,reference\n{payer.to},1500000.00,ROW\n")
        words = f"pay-file {rows.name} --from {payer.key} --dry-run --run review {outbox}"
        assert "row 2 was rejected" in localnet.run(*words.split())

    def after(payer):
        fund(localnet, payer.key, "6000000")
        answers = [payer.pay(it, TOO_MUCH) for it in ("SENT", "SOUGHT", "ROW")]
        assert answers == ["referenceinuse"] * 3

    with start() as localnet:
        for_each_sdk(localnet, before)
        # A folder that is named gets the rejection, though it has never paid.
        told = [it.read_text() for it in localnet.folder.glob("elsewhere/books/*.told")]
        assert [it.split()[::3] for it in told] == [[reference("SOUGHT").hex()]] * 3
        os.kill(localnet.processes[0], signal.SIGKILL)
    accept_loss(localnet)
    with start() as localnet:
        for_each_sdk(localnet, after)


def test_an_outbox_that_runs_through_a_loss_does_not_count_the_undone_receipts(start):
    def order(name):
        return replace(client.order(bob, bob.address, "USD", 5), reference=reference(name))

    with start() as localnet:
        client, bob = localnet.client(), localnet.wallet("bob")
        outbox = Outbox(client, localnet.folder / "outbox")
        undone = outbox.submit(order("UNDONE"), lambda it: it.signed_by(bob))
        os.kill(localnet.processes[0], signal.SIGKILL)
    accept_loss(localnet)
    with start() as localnet:
        # Only a client that has asked since the loss knows the ledger's time.
        deadline_us = localnet.client().order(bob, bob.address, "USD", 5).deadline_us
        paid = localnet.client().submit(
            replace(order("NEW"), deadline_us=deadline_us).signed_by(bob)
        )
        while localnet.client().balance(bob.address, "USD").height < undone.height:
            time.sleep(0.1)
        assert outbox.submit(order("NEW"), lambda it: it.signed_by(bob)) == paid
        again = outbox.submit(order("UNDONE"), lambda it: it.signed_by(bob))
        assert again.applied and again.timestamp_us > paid.timestamp_us


def height_of(localnet):
    return localnet.client().balance(localnet.wallet("bob").address, "USD").height


def verify_an_undone_proof(start, end_the_epoch):
    alice = "localnet/wallets/alice.key"
    with start() as localnet:
        fund(localnet, alice)
        localnet.run("balance", alice, "--proof", "proof.json")
        received = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
        proven = height_of(localnet)
        os.kill(localnet.processes[0], signal.SIGKILL)
    accept_loss(localnet)
    with start() as localnet:
        while height_of(localnet) < proven:
            time.sleep(0.2)
        end_the_epoch(localnet)
        localnet.run("status")
        return exit_code(localnet, f"verify proof.json --received {received}")


def test_no_date_saves_a_proof_that_a_loss_has_undone(start):
    def wait(localnet):
        while localnet.client().epochs.newest.epoch == 0:
            localnet.run("status")

    assert verify_an_undone_proof(start, wait) == 1


def test_no_date_saves_an_undone_proof_if_an_amendment_has_ended_its_epoch(start):
    def change(localnet):
        amend(localnet, "change", "--set", "max_deadline_ahead_ms=61000")

    assert verify_an_undone_proof(start, change) == 1


def accept_loss(localnet):
    shutil.rmtree(localnet.folder / "localnet/validator-0/data")
    localnet.run("signer", "give-up-mark", "--dir", "localnet/signer-0")
    checked = json.loads(localnet.run("--json", "genesis", "check", "localnet/genesis.json"))
    config = "--config=localnet/validator-0/node.toml"
    localnet.run("accept-loss", config, "--newest-handover", checked["hash"])
