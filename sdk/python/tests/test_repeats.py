"""What the paying commands and Python's outbox say when they are run again."""

import json
import subprocess
import time
from contextlib import suppress
from dataclasses import replace
from datetime import timedelta
from itertools import takewhile
from unittest import mock

import pytest
from conftest import BINARY
from test_one_liar import server, truth, wait_for_height

from tidewater import (
    Client,
    Outbox,
    Outcome,
    Refused,
    SigningKey,
    UnknownOutcome,
    Wallet,
    reference,
)
from tidewater._book_entries import head_after

ALICE, BOB = (f"localnet/wallets/{it}.key" for it in ("alice", "bob"))
SEND = f"send --to {BOB} --amount 7 --reference R --from"


def run(localnet, line, before=""):
    """The command's exit code, and all that it has printed."""
    command = f"{before} exec {BINARY} {line} 2>&1"
    ended = subprocess.run(["bash", "-c", command], cwd=localnet.folder, stdout=subprocess.PIPE)
    return ended.returncode, ended.stdout.decode()


def order_under(name, client, localnet, cents=700):
    order = client.order(localnet.alice, localnet.bob.address, "USD", cents)
    return replace(order, reference=reference(name))


def test_a_paid_reference_is_no_error_on_a_full_disk_or_without_its_signer(localnet):
    assert run(localnet, f"{SEND} {ALICE}")[0] == 0
    assert run(localnet, f"{SEND} {ALICE}", "trap '' XFSZ; ulimit -f 0;")[0] == 0
    down = {"wallet": localnet.alice.address, "key": localnet.alice.key, "signer": "false"}
    (localnet.folder / "down.key").touch(0o600)
    (localnet.folder / "down.key").write_text(json.dumps(down))
    assert run(localnet, f"{SEND} down.key")[0] == 6


def test_a_hold_that_is_repeated_with_another_life_is_an_error(localnet):
    hold = f"hold --from {ALICE} --to {BOB} --amount 9 --resolver {BOB} --reference R --expires-in"
    assert run(localnet, f"{hold} 5m")[0] == 0
    for options in "", "--outbox lost":
        assert run(localnet, f"{hold} 5m --valid-for 55s {options}")[0] == 0
        for life in "3m", "7m", "15m":
            code, said = run(localnet, f"{hold} {life} {options}")
            assert code == 1 and "other contents" in said


def test_a_wallet_can_be_opened_after_its_funding_was_rejected(localnet):
    opening = f"wallet open dave.key --from {ALICE} --amount"
    codes = [
        run(localnet, f"{opening} {it}")[0] for it in (9_000_000, 9_000_000, 5, "5 --outbox lost")
    ]
    assert codes == [3, 3, 0, 0]
    assert json.loads(localnet.run("--json", "balance", "dave.key"))["statement"]["amount"] == "500"


def test_a_clock_that_is_ahead_signs_no_order(localnet):
    client, true_time = Client(localnet.genesis, resolve_timeout_s=0), time.time
    with mock.patch("time.time", lambda: true_time() + 600):
        order = replace(order_under("R", client, localnet), deadline_us=client.now_us() + 2 * 10**6)
        with pytest.raises(UnknownOutcome, match="clock is wrong"):
            Outbox(client, localnet.folder / "outbox").submit(order, None)


def test_two_desks_whose_clocks_read_alike_do_not_share_a_receipt(localnet):
    client, bob = localnet.client(), localnet.bob
    terms = f"--from {ALICE} --to {BOB} --amount 9 --resolver {BOB} --expires-in 1h"
    hold = client.lookup(json.loads(localnet.run("--json", "hold", *terms.split()))["id"]).transfer
    first = client.settle(bob, hold)
    second = replace(client.settle(bob, hold), deadline_us=first.deadline_us)
    outcomes = [client.submit(it.signed_by(bob)).outcome for it in (first, second)]
    assert outcomes == [Outcome.APPLIED, Outcome.NO_HOLD]


def test_a_liar_neither_alters_a_signature_nor_hides_a_payment_behind_a_rejection(localnet):
    client, honest, lies = localnet.client(), localnet.genesis.urls[0], set()
    # Her book is not open yet, so her debits are read from the statement.
    localnet.alice = localnet.wallet("carol")
    paid = order_under("R", client, localnet).signed_by(localnet.alice)
    assert client.submit(paid).applied
    unkept = client.submit(order_under("S", client, localnet, 10**12).signed_by(localnet.alice))
    wait_for_height(localnet.genesis.urls, unkept.height)
    page = b""
    while unkept.id.hex().encode() not in page:
        [page] = truth(honest, f"/v1/log?from={unkept.position}&limit=1&proofs=true")[1]

    def answer(path, body):
        status, [said] = truth(honest, path, body)
        if "statement" in path and status == 200:
            lies.add("statement")
            said = json.loads(said)
            said["records"][0] = json.loads(page)["records"][0]
            said = json.dumps(said).encode()
        elif paid.data.hex().encode() in said:
            lies.add("signature")
            said = said.replace(paid.data[-64:].hex().encode(), b"07" * 64)
        return status, [said]

    with server(answer) as url:
        for turn in range(20):
            assert localnet.client(url).lookup(paid.id).transfer.data == paid.data
            outbox = Outbox(localnet.client(url), localnet.folder / f"new-{turn}")
            assert outbox.submit(order_under("R", client, localnet), None).id == paid.id
            # A liar that is slow is passed over.
            if len(lies) == 2:
                break
    assert lies == {"statement", "signature"}


def test_a_new_key_shuts_out_a_program_that_searches_no_book(localnet):
    """An outbox of 0ee91255 signs plain transfers, which no rule can tell from rightful ones."""
    client = localnet.client()
    assert run(localnet, f"{SEND} {ALICE}")[0] == 0
    old, new = localnet.alice, Wallet(bytes(range(32)), localnet.alice.address)
    assert client.submit(client.change(old, "USD", SigningKey(new.key)).signed_by(old, new)).applied
    plain = order_under("R", client, localnet).signed_by(old)
    with suppress(Refused):
        assert client.submit(plain).outcome is Outcome.WRONG_KEY
    assert client.balance(localnet.bob.address, "USD").amount == 100_003_200


@pytest.mark.parametrize("horizon", [None, timedelta(hours=1)])
def test_a_liar_hides_no_entry_of_a_book(localnet, horizon):
    client, honest, told = localnet.client(), localnet.genesis.urls[0], set()
    orders = [order_under(it, client, localnet) for it in "ABC"]
    paid = Outbox(client, localnet.folder / "lost").submit_many(
        orders, lambda it: it.signed_by(localnet.alice)
    )
    wait_for_height(localnet.genesis.urls, max(it.height for it in paid))

    def another_key(said):
        said["entries"] = said["entries"].replace(reference("B").hex(), reference("X").hex())

    def an_entry_less(said):
        said["entries"] = said["entries"][:-48]

    def an_older_record(said):
        first = json.loads(truth(honest, "/v1/log?from=0&limit=1&proofs=true")[1][0])
        said["records"] = first["records"]

    def one_at_a_time(said):
        packed = bytes.fromhex(said["entries"])
        before = head_after(bytes.fromhex(said["head_before"]), packed[:-24])
        said.update(head_before=before.hex(), entries=packed[-24:].hex())

    def answer(path, body):
        status, [said] = truth(honest, path, body)
        if status == 200 and ("/records" if lie is an_older_record else "/entries") in path:
            told.add(lie)
            lie(said := json.loads(said))
            said = json.dumps(said).encode()
        return status, [said]

    with server(answer) as url:
        for lie in another_key, an_entry_less, an_older_record, one_at_a_time:
            # A liar that is slow is passed over.
            for turn in takewhile(lambda _, lie=lie: lie not in told, range(20)):
                folder = localnet.folder / f"{lie.__name__}-{turn}"
                assert (
                    Outbox(localnet.client(url), folder, horizon).submit_many(orders, None) == paid
                )
    assert len(told) == 4
