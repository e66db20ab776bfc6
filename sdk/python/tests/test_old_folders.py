"""Each outbox gives the answers that an earlier release has left in its folder."""

import json
import os
import signal
import subprocess
from dataclasses import replace
from functools import partial

import payers
import urllib3
from conftest import BINARY
from payers import Payer
from test_references import TOO_MUCH, accept_loss, fund

from tidewater import Outbox, Transfer, reference

# Alice has made the first payment of the network, so her book is open already.
for_each_sdk = partial(payers.for_each_sdk, commands_wallet="provider")


def old_order(payer, name, cents, ahead_s=50, claims=False, **changes):
    """Signed. It `claims` by its deadline, and otherwise the ledger keeps no rejection of it."""
    client = payer.localnet.client()
    order = client.order(payer.wallet, changes.pop("to", payer.to), "USD", cents)
    deadline_us = (client.now_us() // 10**6 + ahead_s) * 10**6 - 16 * claims
    order = replace(order, reference=reference(name), deadline_us=deadline_us, **changes)
    if not claims:
        return order.signed_by(payer.wallet)
    # The same in the layout of an order, which has no claims and no text.
    long = replace(order, text=b"?").signed_by().data
    end = len(long) - 64 - len(order.memo)
    return Transfer(b"\x11O" + long[2 : end - 3] + long[end:]).signed_by(payer.wallet)


def file(payer, *orders, is_early=True, is_told=False):
    """Stores them unsigned, in one file with a name for each. A told one comes again, signed."""
    payer.folder.mkdir(exist_ok=True)
    for attempt in range(1 + is_told):
        lines = [it.data.hex() if attempt else (it.data[:-64] + bytes(64)).hex() for it in orders]
        for order in (it.order for it in orders):
            name = f"{order.network.hex()}-{payer.wallet.address}-{order.reference.hex()}.{attempt}"
            (payer.folder / name).write_text(
                "\n".join(lines + ["format-2"] * (not is_early)) + "\n"
            )


def reject_early(payer, name):
    file(payer, early := old_order(payer, name, TOO_MUCH))
    assert not payer.localnet.client().submit(early).applied


def pay_file(payer, name, amount="1500000.00"):
    (payer.localnet.folder / "pay.csv").write_text(
        f"to,amount,reference\n{payer.to},{amount},{name}\n"
    )
    words = f"pay-file pay.csv --from {payer.key} --outbox {payer.sdk} --results out.csv"
    words += " --currency USD"
    totals = ["--count 1 --total " + amount, "--count 0 --total 0"]
    runs = (f"{words} --run {name} {it}".split() for it in totals)
    return [subprocess.run([BINARY, *it], cwd=payer.localnet.folder).returncode for it in runs]


def test_an_early_rejection_outlasts_its_folder_once_the_wallet_has_paid_again(localnet):
    def case(payer):
        reject_early(payer, "R")
        fund(localnet, payer.key)
        assert [payer.pay("R", TOO_MUCH), payer.pay("NEXT")] == ["rejected", "applied"]
        for _ in range(2):
            payer.lose_outbox()
            assert [payer.pay("R", TOO_MUCH), payer.pay("R")] == ["rejected", "referenceinuse"]
        assert payer.paid("R") == 0

    for_each_sdk(localnet, case)


def test_a_rejection_that_was_never_called_final_leaves_the_reference_free(localnet):
    def case(payer):
        file(payer, refused := old_order(payer, "R", TOO_MUCH), is_early=False)
        assert not localnet.client().submit(refused).applied
        fund(localnet, payer.key)
        assert (payer.pay("R", TOO_MUCH), payer.paid("R")) == ("applied", 1)

    for_each_sdk(localnet, case)


def test_what_old_claims_have_used_up_is_found_without_the_folder(localnet):
    def case(payer):
        veto = {"to": payer.wallet.address, "memo": b"rejected before version 6"}
        orders = [("PAID", 500, {}), ("REJECTED", TOO_MUCH, {}), ("VETO", 2**64 - 1, veto)]
        for name, cents, more in orders:
            localnet.client().submit(old_order(payer, name, cents, claims=True, **more))
        fund(localnet, payer.key)
        answers = [payer.pay("PAID"), payer.pay("REJECTED", TOO_MUCH), payer.pay("VETO")]
        assert answers == ["applied", "rejected", "rejected"]
        assert [payer.paid(name) for name, _, _ in orders] == [1, 0, 0]

    for_each_sdk(localnet, case)


def test_a_fee_just_before_an_old_outboxs_payment_does_not_hide_it(localnet):
    def case(payer):
        assert localnet.client().submit(old_order(payer, "R", 700)).applied
        assert localnet.client().submit(old_order(payer, "R", 500, claims=True)).applied
        assert (payer.pay("R"), payer.paid("R")) == ("applied", 2)

    for_each_sdk(localnet, case)


def test_an_old_order_without_an_outcome_is_never_paid_beside_its_repeat(localnet):
    def case(payer):
        names = ["SAME", "OTHER", "WRONG-CLOCK"]
        terms = [(500, 50), (700, 50), (500, 365 * 86_400)]
        orders = [old_order(payer, *it[:1], *it[1], True) for it in zip(names, terms, strict=True)]
        file(payer, *orders, is_early=False)
        assert [payer.pay(it) for it in names] == ["applied"] * 3
        assert not any(it.applied for it in localnet.client().submit_many(orders[:2]))
        assert [payer.paid(it) for it in names] == [1] * 3

    for_each_sdk(localnet, case)


def test_an_early_order_that_came_after_the_book_had_opened_is_no_answer(localnet):
    def case(payer):
        assert payer.pay("OPENS", outbox=f"{payer.sdk}-new") == "applied"
        file(payer, late := old_order(payer, "R", 500, claims=True))
        assert not localnet.client().submit(late).applied
        assert (payer.pay("R"), payer.paid("R")) == ("applied", 1)

    for_each_sdk(localnet, case)


def test_one_that_claims_nothing_is_waited_for(localnet):
    def case(payer):
        file(payer, plain := old_order(payer, "R", 500, 15))
        assert payer.pay("R") == "applied"
        assert localnet.client().now_us() > plain.order.deadline_us

    for_each_sdk(localnet, case)


def test_a_told_rejection_that_the_log_lacks_is_not_paid(localnet):
    def case(payer):
        file(payer, old_order(payer, "R", 500, -5, True), is_early=False, is_told=True)
        assert (payer.pay("R"), payer.paid("R")) == ("referenceinuse", 0)

    for_each_sdk(localnet, case)


def test_pay_file_heeds_them_too(localnet):
    payer = Payer(localnet, "command", "provider")
    reject_early(payer, "EARLY")
    file(payer, old_order(payer, "UNDONE", TOO_MUCH, -5, True), is_early=False, is_told=True)
    fund(localnet, payer.key, "4000000")
    for name in "EARLY", "UNDONE":
        assert 0 not in pay_file(payer, name) and payer.paid(name) == 0
    assert pay_file(payer, "NEW")[0] == 0 and payer.paid("NEW") == 1


def test_a_note_that_a_loss_has_undone_is_made_again(start):
    with start() as localnet:
        for_each_sdk(localnet, lambda payer: reject_early(payer, "R"))
        for_each_sdk(localnet, lambda payer: payer.pay("LOST"))
        os.kill(localnet.processes[0], signal.SIGKILL)
    accept_loss(localnet)

    def after(payer):
        fund(localnet, payer.key)
        assert payer.pay("NEXT") == "applied"
        payer.lose_outbox()
        assert (payer.pay("R", TOO_MUCH), payer.paid("R")) == ("referenceinuse", 0)

    with start() as localnet:
        for_each_sdk(localnet, after)


def test_an_old_gateways_rejection_is_not_called_paid(localnet):
    payer = Payer(localnet, "command", "carol")
    rejection = old_order(payer, "R", 1, claims=True, to=payer.wallet.address, memo=b"RJCT AM04")
    assert (client := localnet.client()).submit(rejection).applied
    record = Outbox(client, payer.folder).cancel(payer.wallet, reference("R"))
    assert (record.transfer.id, record.paid) == (rejection.id, False)
    assert "Nothing was paid" in localnet.run("cancel", "--from", payer.key, "--reference", "R")


def test_a_connector_counts_one_wallets_payment_before_anothers_veto(localnet):
    both = [Payer(localnet, "command", it) for it in ("bob", "carol")]
    client, token = localnet.client(), "t" * 40
    for name, (payer, other) in ("A", both), ("B", both[::-1]):
        veto = {"to": other.wallet.address, "memo": b"rejected before version 6"}
        assert not client.submit(old_order(other, name, 2**64 - 1, claims=True, **veto)).applied
        assert client.submit(old_order(payer, name, 500, claims=True)).applied
    words = f"--json connect --api-token {token} --listen 127.0.0.1:0 --group-key {both[0].key}"
    command = [BINARY, *words.split(), *(f"--key={it.key}" for it in both)]
    with subprocess.Popen(command, cwd=localnet.folder, stdout=subprocess.PIPE) as connector:
        try:
            url = json.loads(connector.stdout.readline())["url"] + "/v1/payments?reference="
            headers = {"authorization": f"Bearer {token}"}
            answers = [urllib3.request("GET", url + it, headers=headers, timeout=90) for it in "AB"]
        finally:
            connector.terminate()
    assert [it.json()["status"] for it in answers] == ["applied"] * 2
