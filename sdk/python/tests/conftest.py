"""A real local network for each test that asks for one."""

import json
import random
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest

from tidewater import Client, Endpoint, Genesis, Wallet

ROOT = Path(__file__).parents[3]
BINARY = ROOT / "target/debug/tidewater"


@dataclass
class Localnet:
    folder: Path
    genesis: Genesis
    processes: list[int]
    alice: Wallet
    bob: Wallet

    def client(self, first_url: str | None = None) -> Client:
        """A client that prefers validator 0, or whatever stands in its place at `first_url`."""
        urls = [first_url or self.genesis.urls[0], *self.genesis.urls[1:]]
        return Client(self.genesis, [Endpoint(index, url) for index, url in enumerate(urls)])


@pytest.fixture
def localnet() -> Iterator[Localnet]:
    assert BINARY.exists(), "these tests need `cargo build` first"
    # Inside the workspace, so that the guide's `cargo run` finds it.
    folder = Path(tempfile.mkdtemp(prefix="localnet-", dir=ROOT / "target"))
    # Below the ports that any usual system gives to outgoing connections.
    port = random.randrange(10_000, 16_000)
    command = [str(BINARY), "--json", "localnet", f"--first-port={port}"]
    with subprocess.Popen(command, cwd=folder, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout
            validators = json.loads(process.stdout.readline())["validators"]
            yield Localnet(
                folder,
                Genesis.load(folder / "localnet/genesis.json"),
                [validator["process"] for validator in validators],
                Wallet.load(folder / "localnet/wallets/alice.key"),
                Wallet.load(folder / "localnet/wallets/bob.key"),
            )
        finally:
            process.terminate()
    shutil.rmtree(folder)
