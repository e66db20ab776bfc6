"""The folders that real releases wrote answer as before, and those answers then outlast them."""

import json
import socket
import subprocess
import time
from contextlib import suppress
from dataclasses import replace

import pytest
from conftest import BINARY, ROOT

from tidewater import Client, Genesis, Outbox, ReferenceInUse, Wallet, reference


def take_turn(port):
    """The stored network has fixed ports, which the Rust tests claim in the same way."""
    claim = socket.socket(type=socket.SOCK_DGRAM)
    while True:
        with suppress(OSError):
            claim.bind(("127.0.0.1", port))
            return claim
        time.sleep(0.2)


def repeat(client, folder, outbox, answer):
    """Repeats a stored `send`. It signs nothing, and gives the id and the outcome."""
    words = answer["command"].split()
    given = dict(zip(words[1::2], words[2::2], strict=True))
    payer, payee = (Wallet.load(folder / given[it]) for it in ("--from", "--to"))
    order = client.order(
        payer, payee.address, "USD", client.currency("USD").parse(given["--amount"])
    )
    try:
        receipt = outbox.submit(replace(order, reference=reference(given["--reference"])), None)
    except ReferenceInUse as error:
        return error.id.hex(), None
    return receipt.id.hex(), receipt.proof["inclusion"]["entry"]["outcome"]


@pytest.mark.parametrize(
    "sample, port",
    [("eaedd3b-outbox", 6780), ("5a038357-outboxes", 6760), ("a2ceeff6-outboxes", 6880)],
)
def test_each_answer_is_given_again(tmp_path, sample, port):
    unpack = ["tar", "--no-same-owner", "-xf", ROOT / f"samples/old/{sample}.tar.xz"]
    subprocess.run(unpack, cwd=tmp_path, check=True)
    stored = json.loads((tmp_path / "answers.json").read_text())["answers"]
    answers = [it for it in stored if it["command"].startswith("send ")]
    command = [BINARY, "--json", "localnet"]
    with (
        take_turn(port),
        subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE) as network,
    ):
        try:
            network.stdout.readline()
            client = Client(Genesis.load(tmp_path / "localnet/genesis.json"))
            for it in answers:
                outbox = Outbox(client, tmp_path / it["outbox"])
                assert repeat(client, tmp_path, outbox, it) == (it["id"], it["outcome"]), it
            lost = Outbox(client, tmp_path / "lost")
            # The book has a veto in its place.
            for it in (it for it in answers if not it["command"].endswith("vetoed-NO")):
                assert repeat(client, tmp_path, lost, it) == (it["id"], it["outcome"]), it
        finally:
            network.terminate()
    assert len(answers) > 7
