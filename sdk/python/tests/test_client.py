"""The client against real validators, some of them dead, frozen or lying."""

import json
import os
import signal
import socket
import socketserver
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from unittest import mock

import pytest
import urllib3
from conftest import Localnet, signed

from tidewater import (
    Client,
    Endpoint,
    Expired,
    Outbox,
    Outcome,
    Receipt,
    Refused,
    Transfer,
    Unavailable,
    UnknownOutcome,
    Wallet,
)
from tidewater._clock import LedgerClock
from tidewater.endpoint import Connection

BOBS_BALANCE = 100_002_500


def balance_at(client: Client, wallet: Wallet, receipt: Receipt) -> int:
    balance = client.balance(wallet.address, "USD")
    assert balance.height >= receipt.height
    return balance.amount


def test_each_transfer_of_many_gets_its_own_outcome(localnet: Localnet) -> None:
    client, alice, bob = localnet.client(), localnet.alice, localnet.bob
    odd = [
        signed(client, alice, bob, 2**64 - 1),
        signed(client, Wallet(bytes(32)), bob, 1),
        signed(client, alice, bob, 1, valid_for_s=-1),
    ]
    good = [signed(client, alice, bob, 1) for _ in range(500)]
    rejected, refused, expired, *applied = client.submit_many([*odd, *good, good[0]])

    assert isinstance(rejected, Receipt) and rejected.outcome is Outcome.INSUFFICIENT_FUNDS
    assert isinstance(refused, Refused) and refused.reason == "unknown_sender"
    assert isinstance(expired, Expired) and len(expired.signatures) == 2
    receipts = [it for it in applied if isinstance(it, Receipt) and it.applied]
    assert len(receipts) == 501 and receipts[0] == receipts[-1] == client.resolve(good[0].id)
    last = max(receipts, key=lambda receipt: receipt.height)
    assert balance_at(client, bob, last) == BOBS_BALANCE + 500

    statement = [line.record.transfer.id for line in client.statement(bob.address, "USD").lines[1:]]
    assert sorted(statement) == sorted(transfer.id for transfer in good)


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_paying_and_following_outlast_the_preferred_validator(
    localnet: Localnet, fault: signal.Signals
) -> None:
    client, log = localnet.client(), localnet.client().follow(0)
    assert next(log).receipt.position == 0
    os.kill(localnet.processes[0], fault)
    receipt = client.submit(signed(client, localnet.alice, localnet.bob, 7))
    assert next(log).receipt == receipt
    assert next(client.follow(receipt.position)).transfer.order.legs[0].amount == 7


def test_without_a_network_the_outcome_is_unknown_not_expired(localnet: Localnet) -> None:
    client = Client(localnet.genesis, resolve_timeout_s=0.5)
    for process in localnet.processes[1:]:
        os.kill(process, signal.SIGKILL)
    with pytest.raises(UnknownOutcome):
        client.submit(signed(client, localnet.alice, localnet.bob, 7, valid_for_s=0.2))


@contextmanager
def liar(answer: Callable[[str], Any]) -> Iterator[tuple[str, list[str]]]:
    """A server that says whatever `answer` does. Gives its URL and the paths that it was asked."""
    asked = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.rfile.read(int(self.headers.get("content-length", 0)))
            asked.append(self.path)
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(answer(self.path)).encode() + b"\n")

        do_POST = do_GET

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}", asked
        finally:
            server.shutdown()


def test_no_lie_gets_through(localnet: Localnet) -> None:
    def ask(path: str) -> Any:
        return urllib3.request("GET", localnet.genesis.urls[0] + path, retries=5).json()

    alice, bob = localnet.alice, localnet.bob
    first = next(localnet.client().follow(0))
    old = {"transfer": {"bytes": first.transfer.data.hex()}, "receipt": first.receipt.proof}
    share = ask(f"/v1/wallets/{bob.address}/USD/balance?signed=true")["share"]
    lies = [
        {"status": "applied", **old},
        {"status": "expired", "share": share},
        {"status": "refused", "refusal": {"reason": "bad_signature"}},
        {"status": "pending"},
        {"status": [], "receipt": 7},
    ]
    for count, lie in enumerate(lies, 1):
        said = {"answers": [lie], **lie, "amount": "1", "records": [lie], "next": 9}
        said |= {"height": 1, "executed_height": 1, "count": 1, "timestamp": 1, "epoch": 0}
        with liar(lambda _, said=said: said) as (url, asked):  # type: ignore[misc]
            transfer = signed(localnet.client(), alice, bob, 1)
            receipt = localnet.client(url).submit(transfer)
            assert (receipt.id, receipt.position) == (transfer.id, count)
            assert localnet.client(url).resolve(transfer.id) == receipt
            assert next(localnet.client(url).follow(count)).receipt == receipt
            assert balance_at(localnet.client(url), bob, receipt) == BOBS_BALANCE + count
            # Each of the four clients also asks it for newer epochs.
            assert len(asked) >= 8


@contextmanager
def trickler(beginning: bytes = b"HTTP/1.1 200 OK\r\nx: ") -> Iterator[str]:
    """A server that never finishes the line which its answer begins with. Gives its URL."""
    over = threading.Event()

    class Trickler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with suppress(OSError):
                self.request.sendall(beginning)
                while not over.wait(0.5):
                    self.request.sendall(b"x")

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Trickler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        # Long after the transfer's deadline, so that a client which waits fails and does not hang.
        relent = threading.Timer(60, over.set)
        relent.start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}"
        finally:
            relent.cancel()
            over.set()
            server.shutdown()


def test_a_transfer_gets_past_33_preferred_validators_that_never_finish_an_answer(
    localnet: Localnet,
) -> None:
    with trickler() as url:
        urls = [url] * 33 + localnet.genesis.urls * 17
        client = localnet.client()
        transfer = signed(client, localnet.alice, localnet.bob, 1, valid_for_s=50)
        # A client talks only to members, and this network has four.
        client._roster._line = [Connection(Endpoint("", it)) for it in urls[:100]]
        assert client.submit(transfer).applied


@pytest.mark.parametrize("unfinished", [b"x: ", b"transfer-encoding: chunked\r\n\r\n1;"])
def test_a_validator_that_never_finishes_an_answer_keeps_no_thread_and_no_follower(
    localnet: Localnet, unfinished: bytes
) -> None:
    with trickler(b"HTTP/1.1 200 OK\r\n" + unfinished) as url:
        before = set(threading.enumerate())
        assert localnet.client(url).balance(localnet.bob.address, "USD").amount == BOBS_BALANCE
        threading.Thread(target=next, args=[localnet.client(url).follow(0)], daemon=True).start()
        # The follower starts threads of its own, so one look would not find them all.
        due = time.monotonic() + 20
        while left := set(threading.enumerate()) - before:
            assert time.monotonic() < due, left
            time.sleep(0.1)


@pytest.mark.parametrize("scheme", ["http", "https"])
def test_a_name_with_thousands_of_silent_addresses_keeps_no_thread_for_hours(
    monkeypatch: pytest.MonkeyPatch, scheme: str
) -> None:
    called: list[str] = []

    def connect(_: socket.socket, address: tuple[str, int]) -> None:
        called.append(address[0])
        raise TimeoutError

    found = [(socket.AF_INET, socket.SOCK_STREAM, 0, "", ("127.0.0.1", 1))] * 4000
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_, **__: found)
    monkeypatch.setattr(socket.socket, "connect", connect)
    with pytest.raises(Unavailable):
        Connection(Endpoint("", f"{scheme}://liar.invalid")).call("status")
    assert len(called) == 4


def test_a_sound_transfer_is_not_refused_for_the_signature_of_its_copy(localnet: Localnet) -> None:
    client = localnet.client()
    for order in (1, -1):
        sound = signed(client, localnet.alice, localnet.bob, 1)
        spoiled = Transfer(sound.data[:-64] + bytes(64))
        results = client.submit_many([spoiled, sound][::order])[::order]
        assert isinstance(results[1], Receipt) and results[1].applied


def test_a_balance_from_a_network_that_stalled_long_ago_is_refused(
    localnet: Localnet, monkeypatch: pytest.MonkeyPatch
) -> None:
    later = time.time() + 60
    monkeypatch.setattr(time, "time", lambda: later)
    with pytest.raises(Unavailable, match="s old"):
        localnet.client().balance(localnet.bob.address, "USD")


def test_a_statement_from_which_a_validator_left_transfers_out_is_refused(
    localnet: Localnet,
) -> None:
    client, alice, bob = localnet.client(), localnet.alice, localnet.bob
    moves = [(alice, bob, 1), (alice, bob, 50), (bob, alice, 50), (alice, bob, 2)]
    receipts = [client.submit(signed(client, *move)) for move in moves]
    since = datetime.fromtimestamp(0, UTC) + timedelta(microseconds=receipts[0].timestamp_us)
    for kept in [[0, 3, 4], [1, 2, 3, 4], [0, 1, 2, 4], [0, 1, 1, 3, 4], []]:

        def answer(path: str, kept: list[int] = kept) -> Any:
            said = urllib3.request("GET", localnet.genesis.urls[0] + path).json()
            while "/statement" in path and len(said.get("records", [])) < 5:
                said = urllib3.request("GET", localnet.genesis.urls[0] + path).json()
            if "records" in said:
                said["records"] = [said["records"][index] for index in kept]
            return said

        with liar(answer) as (url, asked):
            lines = localnet.client(url).statement(bob.address, "USD", since).lines
            assert [line.amount for line in lines] == [1, 50, -50, 2]
            assert len(next(localnet.client(url).follow_wallet(bob.address, "USD"))[0]) == 5
            assert any("/statement" in path for path in asked)


def test_k7_an_order_is_dated_by_the_ledger_if_that_is_ahead(localnet: Localnet) -> None:
    true_time, alice = time.time, localnet.alice
    with mock.patch("time.time", lambda: true_time() - 3600):
        client = localnet.client()
        order = client.order(alice, localnet.bob.address, "USD", 1)
        assert order.deadline_us / 1e6 > true_time() - 1800
        outbox = Outbox(client, localnet.folder / "own")
        first, again = (outbox.submit(order, lambda it: it.signed_by(alice)) for _ in range(2))
    assert first.applied and first == again


def test_k7_one_validator_cannot_move_a_deadline(localnet: Localnet) -> None:
    def a_year_ahead(path: str) -> Any:
        answer = urllib3.request("GET", localnet.genesis.urls[0] + path, retries=5).json()
        later_us = int((time.time() + 365 * 86400) * 1e6)
        return answer | {it: later_us for it in answer if it.endswith("timestamp")}

    with liar(a_year_ahead) as (url, asked):
        client = localnet.client(url)
        while not any("signed=true" in path for path in asked):
            assert client.now_us() / 1e6 < time.time() + 60
            client = localnet.client(url)


def test_k7_an_outage_does_not_carry_a_deadline_away_from_the_ledger() -> None:
    now, hour = 0.0, 3600.0
    with mock.patch("tidewater._clock.time", time=lambda: now, monotonic=lambda: now):
        clock = LedgerClock()
        clock.hint(3 * hour)
        assert clock.now_s(lambda: 3 * hour) == 3 * hour
        now = 2 * hour
        assert clock.now_s(lambda: 3 * hour) == 3 * hour + 30
        now = 4 * hour  # The network is back, at the true time.
        clock.hint(now)
        assert clock.now_s(lambda: now) == clock.estimate_s() == now


def test_k7_an_outbox_signs_no_deadline_that_is_further_off_than_the_network_allows(
    localnet: Localnet,
) -> None:
    client = localnet.client()
    usual = client.order(localnet.alice, localnet.bob.address, "USD", 1)
    order = replace(usual, deadline_us=usual.deadline_us + 365 * 86400 * 10**6)
    sign = mock.Mock(side_effect=InterruptedError)
    with pytest.raises(InterruptedError):
        Outbox(client, localnet.folder / "far").submit(order, sign)
    ahead_us = sign.call_args.args[0].order.deadline_us - client.now_us()
    assert ahead_us / 1e6 <= client.epochs.newest.max_deadline_ahead_s
