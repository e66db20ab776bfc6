"""What a client says when it cannot be sure, and what strangers can make it write."""

import json
import os
import signal
import time
from contextlib import nullcontext
from unittest import mock

import pytest
from conftest import ROOT, Localnet
from test_one_liar import Reply, server, truth
from test_vectors import GENESIS

from tidewater import Epochs, Forbidden, Unavailable
from tidewater._roster import Roster
from tidewater.endpoint import Denied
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


def test_no_whole_pass_is_shown_before_a_quorum_has_confirmed_an_old_epoch() -> None:
    roster, whole = Roster(Epochs(GENESIS), [], False, [], None), "00" * 105
    roster.passes.add(whole)
    for has_quorum in (False, True):
        with mock.patch.object(roster, "_ask_everybody", return_value=has_quorum):
            roster.refresh()
        assert (roster.passes.shown_to(GENESIS.members[0], "log") == whole) == has_quorum
        with pytest.raises(Forbidden) if has_quorum else nullcontext():
            roster.check_denials([Denied("damaged")] * 4)
