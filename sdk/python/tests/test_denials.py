"""What a client says when it cannot be sure, and what strangers can make it write."""

import json
import os
import signal
import time

import pytest
from conftest import ROOT, Localnet
from test_one_liar import Reply, server, truth

from tidewater import Unavailable
from tidewater.statement import _harmless


def test_no_currency_is_denied_in_an_outage(localnet: Localnet) -> None:
    client = localnet.client()
    with pytest.raises(ValueError, match="no currency EUR"):
        client.currency("EUR")
    for process in localnet.processes[1:]:
        os.kill(process, signal.SIGKILL)
    with pytest.raises(Unavailable):
        client.currency("EUR")


def test_a_closing_height_with_a_point_is_not_believed(localnet: Localnet) -> None:
    def answer(path: str, body: bytes) -> Reply:
        status, [text] = truth(localnet.genesis.urls[0], path, body)
        if "until=" in path and "height" in (said := json.loads(text)):
            time.sleep(0.2)  # Of equal heights, the last is taken.
            text = json.dumps({**said, "height": float(said["height"])}).encode()
        return status, [text]

    with server(answer) as url:
        client = localnet.client(url)
        until_us = client.balance(localnet.bob.address, "USD").timestamp_us
        time.sleep(5)
        assert type(client._accounts.closing_height("USD", until_us)) is int


def test_no_cell_is_a_formula() -> None:
    for case in json.loads((ROOT / "sdk/formulas.json").read_text()):
        assert _harmless(case["text"]) == case["cell"]
