"""What Python's and Java's outboxes keep in their folders (sdk/once.md, O4 to O10)."""

import json
import os
import shutil
import signal
import subprocess
import time
from dataclasses import replace

import pytest
from conftest import BINARY, ROOT, Localnet
from payers import PROGRAMS, Payer, for_each_sdk
from test_references import accept_loss
from test_released_folders import take_turn

from tidewater import (
    Genesis,
    HoldTerms,
    Leg,
    Outbox,
    ReferenceInUse,
    UnknownOutcome,
    reference,
)


def for_both(localnet, case):
    for_each_sdk(localnet, lambda payer: payer.sdk in PROGRAMS and case(payer))


def other_than(payer):
    """The other SDK, with the same wallet."""
    [sdk] = set(PROGRAMS) - {payer.sdk}
    return Payer(payer.localnet, sdk, payer.key.split("/")[-1].removesuffix(".key"))


def pay_long_ago(payer, *names):
    """Plainly, before the book opens, and over 1 s before a later debit."""
    client = payer.localnet.client()
    for name in *names, "LATER":
        order = replace(client.order(payer.wallet, payer.to, "USD", 500), reference=reference(name))
        paid_us = client.submit(order.signed_by(payer.wallet)).timestamp_us
        while client.balance(payer.to, "USD").timestamp_us < paid_us + 10**6:
            time.sleep(0.2)


def drop_copies(payer):
    copies = [it for it in payer.folder.glob("books/*") if it.suffix.startswith((".py", ".java"))]
    assert copies
    for it in copies:
        it.unlink()


def recorded_since(payer):
    [file] = payer.folder.glob("books/*.since")
    return min(int(line.split()[0]) for line in file.read_text().strip().splitlines())


def test_a_horizon_hides_nothing_that_the_folder_has_had(localnet):
    def case(payer):
        pay_long_ago(payer, "OLDER", "OLD")
        assert payer.pay("NEW") == "applied"
        assert other_than(payer).pay("OLD", outbox=payer.sdk, horizon_s=0) == "applied"
        drop_copies(payer)
        assert payer.pay("OLDER", horizon_s=0) == "applied"
        assert [payer.paid("OLD"), payer.paid("OLDER")] == [1, 1]

    for_both(localnet, case)


def test_a_horizon_does_not_hide_a_rivals_receipt_that_the_folder_has_given(localnet):
    def case(payer):
        order = localnet.client().order(payer.wallet, payer.to, "USD", 500)
        localnet.client().submit(replace(order, reference=reference("R")).signed_by(payer.wallet))
        assert payer.pay("R", horizon_s=3600) == "applied"
        paid_us = localnet.client().now_us()
        while localnet.client().balance(payer.to, "USD").timestamp_us < paid_us + 2 * 10**6:
            time.sleep(0.5)
        for it in payer.folder.glob("books/*"):
            if it.suffix not in (".since", ".told"):
                shutil.rmtree(it) if it.is_dir() else it.unlink()
        assert (payer.pay("R", horizon_s=0), payer.paid("R")) == ("applied", 1)

    for_each_sdk(localnet, case)


def test_a_short_copy_is_read_again_as_far_back_and_a_cancellation_reads_all(localnet):
    def case(payer):
        pay_long_ago(payer, "OLD")
        assert payer.pay("NEW", horizon_s=0) == "applied"
        assert (since_us := recorded_since(payer)) > 0
        assert payer.pay("OLD", horizon_s=0, cancel=1) == "applied"
        assert payer.pay("FREE", horizon_s=0, cancel=1) == "cancelled"
        drop_copies(payer)
        # It was told as paid, though no copy of this folder reaches it.
        assert other_than(payer).pay("OLD", outbox=payer.sdk, horizon_s=0) == "applied"
        assert (payer.paid("OLD"), recorded_since(payer)) == (1, since_us)
        assert (payer.pay("NEW"), recorded_since(payer)) == ("applied", 0)

    for_both(localnet, case)


def test_a_cancellation_reads_all_although_the_short_copy_has_its_key(localnet):
    def case(payer):
        pay_long_ago(payer, "OLD")
        client = localnet.client()
        spare = client.balance(payer.wallet.address, "USD").amount - 400
        client.submit(client.order(payer.wallet, payer.to, "USD", spare).signed_by(payer.wallet))
        assert payer.pay("OLD", horizon_s=0) == "rejected"
        assert payer.pay("OLD", horizon_s=0, cancel=1) == "applied"

    for_both(localnet, case)


def test_a_folder_of_an_earlier_release_has_no_horizon(localnet):
    def case(payer):
        pay_long_ago(payer, "OLD")
        (payer.folder / "books").mkdir(parents=True)
        name = f"{localnet.genesis.network.hex()}-{payer.wallet.address}"
        (payer.folder / f"books/{name}.python").touch()
        assert (payer.pay("OLD", horizon_s=0), payer.paid("OLD")) == ("applied", 1)

    for_both(localnet, case)


def test_a_settlement_that_came_too_late_is_not_paid_after_a_loss(start):
    holds = {}

    def before(payer):
        client, own = localnet.client(), payer.wallet
        legs = [Leg(own.address, payer.to, "USD", 500)]
        hold = holds[payer.sdk] = client.hold(HoldTerms(legs, own.address, client.now_us() + 10**9))
        assert client.submit(hold := hold.signed_by(own)).applied
        assert client.submit(client.release(own, hold).signed_by(own)).applied
        assert payer.pay("S", hold=hold.id.hex()) == "rejected"
        assert payer.pay("S", outbox=f"{payer.sdk}-rival") == "referenceinuse"

    def after(payer):
        client = localnet.client()
        hold = replace(holds[payer.sdk], deadline_us=client.now_us() + 30 * 10**6)
        assert client.submit(hold := hold.signed_by(payer.wallet)).applied
        assert payer.pay("S", hold=hold.id.hex()) == "referenceinuse"
        assert client.hold_status(hold).open

    with start() as localnet:
        for_both(localnet, before)
        os.kill(localnet.processes[0], signal.SIGKILL)
    accept_loss(localnet)
    with start() as localnet:
        for_both(localnet, after)


def carry(localnet, wallet, name, id):
    """As any one key of a policy can."""
    outbox = Outbox(localnet.client(), localnet.folder / "outsider")
    note = outbox._note(wallet.party, reference(name), f"carried {id.hex()}".encode())
    assert outbox.submit(note, lambda it: it.signed_by(wallet)).applied


def test_a_note_that_names_a_transfer_of_the_far_future_is_answered(localnet):
    def case(payer):
        carry(localnet, payer.wallet, "R", b"\x7f" + bytes(31))
        assert payer.pay("R") == "referenceinuse"

    for_both(localnet, case)


def test_a_key_without_an_answer_yet_fails_only_its_own_order(localnet):
    client, alice = localnet.client(), localnet.alice
    client._resolve_timeout_s = 0
    carry(localnet, alice, "FAR", b"\xff" * 32)
    carry(localnet, alice, "NEAR", (client.now_us() + 600 * 10**6).to_bytes(8) + bytes(24))

    def order(name):
        made = replace(client.order(alice, alice.address, "USD", 1), reference=reference(name))
        return replace(made, deadline_us=client.now_us() + 10**6) if name == "NEAR" else made

    outbox = Outbox(client, localnet.folder / "outbox")
    first, far, near, last = outbox.submit_many(
        map(order, ["A", "FAR", "NEAR", "B"]), lambda it: it.signed_by(alice)
    )
    assert first.applied and last.applied
    assert isinstance(far, ReferenceInUse) and isinstance(near, UnknownOutcome)


@pytest.fixture
def first_network(tmp_path):
    """One that programs of the first release can use."""
    unpack = ["tar", "--no-same-owner", "-xf", ROOT / "samples/old/eaedd3b-outbox.tar.xz"]
    subprocess.run(unpack, cwd=tmp_path, check=True)
    command = [BINARY, "--json", "localnet"]
    with take_turn(6780), subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE) as it:
        try:
            json.loads(it.stdout.readline())
            yield Localnet(tmp_path, Genesis.load(tmp_path / "localnet/genesis.json"), *[None] * 4)
        finally:
            it.terminate()


def fences_of(payer):
    files = [it for it in payer.folder.glob("*.1") if it.read_text() == "fence\n"]
    return {bytes.fromhex(it.stem.split("-")[-1]) for it in files}


def test_each_key_is_fenced_against_the_first_release(first_network):
    def case(payer):
        assert payer.pay("ELSEWHERE", outbox=f"{payer.sdk}-rival") == "applied"
        assert [payer.pay("PAID"), payer.pay("GONE", cancel=1)] == ["applied", "cancelled"]
        assert fences_of(payer) >= set(map(reference, ["ELSEWHERE", "PAID", "GONE"]))
        assert (other_than(payer).pay("PAID", outbox=payer.sdk), payer.paid("PAID")) == (
            "applied",
            1,
        )
        assert payer.pay("LATER", outbox=f"{payer.sdk}-rival") == payer.pay("LATER") == "applied"
        assert reference("LATER") in fences_of(payer)

    for_both(first_network, case)


def test_no_fence_is_made_on_a_later_network(localnet):
    def case(payer):
        assert (payer.pay("R"), fences_of(payer)) == ("applied", set())

    for_both(localnet, case)
