"""What is slow or silent holds up one call, and not each that comes after it."""

import json
import subprocess
import sys
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from unittest import mock

import pytest
from test_one_liar import pay_bob, server, truth
from test_vectors import GENESIS
from test_window import TRANSFER

from tidewater import (
    Client,
    Endpoint,
    Epochs,
    HoldTerms,
    Leg,
    Outbox,
    ResidentSigner,
    Wallet,
    _window,
    reference,
    signers,
)
from tidewater._book_entries import head_after
from tidewater._pace import Race
from tidewater._roster import Roster

WORKER = """
import threading
from datetime import datetime, UTC
from tidewater import Client, Genesis, Outbox, Wallet

def work():
    threading.main_thread().join()
    client = Client(Genesis.load("localnet/genesis.json"))
    alice = Wallet.load("localnet/wallets/alice.key")
    orders = (client.order(alice, alice.address, "USD", 1) for _ in range(200))
    receipts = Outbox(client, "outbox").submit_many(orders, lambda it: it.signed_by(alice))
    client.statement(alice.address, "USD", datetime.now(UTC))
    print(sum(it.applied for it in receipts))

threading.Thread(target=work).start()
"""


def test_a_worker_goes_on_after_the_main_thread_has_ended(localnet):
    words = [sys.executable, "-c", WORKER]
    assert subprocess.check_output(words, cwd=localnet.folder, timeout=120) == b"200\n"


def test_submit_many_ends_if_no_thread_can_be_started_for_a_group():
    starts = [_window.start, mock.Mock(side_effect=RuntimeError("can't start new thread"))]
    with (
        mock.patch.object(_window, "start", lambda work: starts.pop(0)(work)),
        pytest.raises(RuntimeError, match="new thread"),
    ):
        Client.submit_many(mock.Mock(), [TRANSFER] * 1000)


def test_what_a_slow_signer_has_signed_is_sent_before_it_has_signed_all(localnet):
    client, alice, signed, was_sent = localnet.client(), localnet.alice, [], []

    def sign(transfer):
        if len(signed) == 5:
            was_sent.append(client.lookup(signed[0].id) is not None)
        time.sleep(0.4)
        signed.append(transfer.signed_by(alice))
        return signed[-1]

    orders = [client.order(alice, localnet.bob.address, "USD", 1) for _ in range(6)]
    receipts = Outbox(client, localnet.folder / "outbox").submit_many(orders, sign)
    assert all(it.applied for it in receipts) and was_sent == [True]


def test_calls_behind_a_hung_signer_do_not_each_wait_it_out(tmp_path, monkeypatch):
    monkeypatch.setattr(signers, "_TIMEOUT_S", 4)
    signer = ResidentSigner(Wallet(bytes(32)).key, f"echo >>{tmp_path}/starts; exec sleep 60")
    with ThreadPoolExecutor(8) as threads:
        calls = [threads.submit(signer.sign, b"message") for _ in range(8)]
    assert all(isinstance(it.exception(), TimeoutError) for it in calls)
    assert len((tmp_path / "starts").read_text()) < 8, "each call has had its turn"


def test_records_that_are_padded_keep_no_other_validator_out():
    roster = Roster(Epochs(GENESIS), [], False, [], None)
    liar = roster.line()[0]

    def walk(connection, race):
        for _ in range(300 * (connection is liar)):
            with race.verifying():
                time.sleep(0.1)
        return connection

    # As if each record kept the processor busy.
    with mock.patch("time.thread_time", time.monotonic):
        assert Race(roster).run(walk) is not liar


def test_a_validator_that_was_silent_in_one_read_is_last_in_the_next():
    roster, is_over = Roster(Epochs(GENESIS), [], False, [], None), threading.Event()
    silent = roster.line()[0]
    next(roster.canvass(lambda it: it is silent and is_over.wait()))
    is_over.set()
    assert roster.line().index(silent) > 0


def test_a_liar_with_short_pages_does_not_get_to_give_the_whole_book(localnet):
    pay_bob(localnet, 40)
    pages = []

    def answer(path, body):
        status, [data] = truth(localnet.genesis.urls[0], path, body)
        if "/book/entries" in path and status == 200:
            pages.append(page := json.loads(data))
            before, entries = bytes.fromhex(page["head_before"]), bytes.fromhex(page["entries"])
            page["head_before"] = head_after(before, entries[:-24]).hex()
            data = json.dumps(page | {"entries": entries[-24:].hex()}).encode()
        return status, [data]

    with server(answer) as url:
        client, alice = localnet.client(url), localnet.alice
        order = replace(client.order(alice, alice.address, "USD", 1), reference=reference("NEW"))
        outbox = Outbox(client, localnet.folder / "outbox")
        assert outbox.submit(order, lambda it: it.signed_by(alice)).applied
    assert len(pages) < 10


def test_a_liar_with_slow_look_ups_does_not_get_to_give_every_hold(localnet):
    client, alice, bob, looked_up = localnet.client(), localnet.alice, localnet.bob, []
    legs = [Leg(alice.address, bob.address, "USD", 500)]
    order = client.hold(HoldTerms(legs, bob.address, client.now_us() + 10**9))
    holds = [replace(order, reference=reference(f"H{it}")).signed_by(alice) for it in range(20)]
    assert all(it.applied for it in client.submit_many(holds))
    client.submit_many([client.settle(bob, it).signed_by(bob) for it in holds])

    def answer(path, body):
        if "/transfers/" in path:
            looked_up.append(path)
            time.sleep(0.4)
        return truth(localnet.genesis.urls[0], path, body)

    with server(answer) as url:
        lines = localnet.client(url).statement(bob.address, "USD").lines
    assert sum(bool(it.record.hold) for it in lines) == 20 and len(looked_up) < 17


def test_a_token_is_trimmed_or_refused_and_never_shown():
    assert Endpoint("member", token=" secret\r\n").token == "secret"
    for token in "secret\u200b", "\ufeffsecret", "secret\nmore":
        with pytest.raises(ValueError, match="the token for") as raised:
            Endpoint("member", token=token)
        assert "secret" not in "".join(traceback.format_exception(raised.value))
