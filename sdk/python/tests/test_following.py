"""A follower says so when it can deliver nothing more."""

import logging
import time
from dataclasses import replace
from threading import Event

import pytest
from conftest import signed
from test_one_liar import server, truth

from tidewater import Undone


def test_a_follower_does_not_go_on_from_a_block_that_the_log_lacks(localnet):
    client, alice, bob = localnet.client(), localnet.alice, localnet.bob
    receipt = client.submit(signed(client, alice, bob, 1))
    balance = client.balance(bob.address, "USD")
    later = client.submit(signed(client, alice, bob, 2))
    assert next(client.follow(after=receipt)).receipt == later
    assert next(client.follow_wallet(bob.address, "USD", balance))[0][0].receipt == later

    def void(it):
        return replace(it, timestamp_us=it.timestamp_us - 1)

    with pytest.raises(Undone):
        next(client.follow_wallet(bob.address, "USD", void(balance)))
    with pytest.raises(Undone):
        next(client.follow(after=void(receipt)))
    with pytest.raises(ValueError, match="another account"):
        next(client.follow_wallet(bob.address, "MXN", balance))


def test_a_failure_that_lasts_is_logged(localnet, monkeypatch):
    client, bob = localnet.client(), localnet.bob.address
    follower = client.follow_wallet(bob, "USD", replace(client.balance(bob, "USD"), count=0))

    def stop(record):
        raise InterruptedError(record.getMessage())

    monkeypatch.setattr(logging.getLogger("tidewater"), "filters", [stop])
    with pytest.raises(InterruptedError, match="a transfer was left out"):
        next(follower)


def test_a_client_and_its_follower_come_back_to_the_preferred_validator(localnet):
    home, payer, is_up, served = localnet.genesis.urls[0], localnet.client(), Event(), set()

    def answer(path, body):
        if not is_up.is_set():
            return 503, [b"{}"]
        served.add(path.split("?")[0])
        return (503, [b"{}"]) if "stream" in path else truth(home, path, body)

    with server(answer) as url:
        client, positions = localnet.client(url), []
        follower, give_up_at = client.follow(), time.monotonic() + 60
        while not {"/v1/transfers", "/v1/log/stream"} <= served:
            assert time.monotonic() < give_up_at, served
            client.submit(signed(payer, localnet.alice, localnet.bob, 1))
            positions.append(next(follower).receipt.position)
            is_up.set()
    assert positions == list(range(len(positions)))
