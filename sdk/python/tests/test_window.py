"""How `submit_many` takes transfers from its iterable."""

import threading
from collections.abc import Iterator
from unittest import mock

import pytest

from tidewater import Client, Leg, Order, Pay, Transfer, Wallet

_WALLET = Wallet(bytes(32))
_PAY = Pay((Leg(_WALLET.address, _WALLET.address, "USD", 1),))
TRANSFER = Order(
    network=bytes(16), signers=(_WALLET.party,), action=_PAY, deadline_us=1
).signed_by()


def test_a_long_iterable_is_taken_only_as_fast_as_it_is_sent() -> None:
    sent: list[Transfer] = []

    def send(group: list[Transfer]) -> list[Transfer]:
        sent.extend(group)
        return group

    def transfers() -> Iterator[Transfer]:
        for made in range(100_000):
            assert made - len(sent) < 2_000
            yield TRANSFER

    assert len(Client.submit_many(mock.Mock(_submit=send), transfers())) == 100_000


def test_a_transfer_does_not_wait_for_the_next_and_an_error_keeps_its_result() -> None:
    is_sent = threading.Event()

    def send(group: list[Transfer]) -> list[Transfer]:
        is_sent.set()
        return group

    def transfers() -> Iterator[Transfer]:
        yield TRANSFER
        assert is_sent.wait(60)
        raise ValueError("a bad row")

    with pytest.raises(ValueError, match="a bad row") as raised:
        Client.submit_many(mock.Mock(_submit=send), transfers())
    assert vars(raised.value)["results"] == [TRANSFER]
