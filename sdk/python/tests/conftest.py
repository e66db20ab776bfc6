"""A real local network for each test that asks for one."""

import json
import random
import shutil
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace
from pathlib import Path

import pytest

from tidewater import Client, Endpoint, Genesis, Transfer, Wallet

ROOT = Path(__file__).parents[3]
BINARY = ROOT / "target/debug/tidewater"


@dataclass
class Localnet:
    folder: Path
    genesis: Genesis
    processes: list[int]
    alice: Wallet
    bob: Wallet
    port: int

    def client(self, first_url: str | None = None) -> Client:
        """A client that prefers validator 0, or whatever stands in its place at `first_url`."""
        urls = [first_url or self.genesis.urls[0], *self.genesis.urls[1:]]
        return Client(self.genesis, list(map(Endpoint, self.genesis.members, urls)))

    def wallet(self, name: str) -> Wallet:
        return Wallet.load(self.folder / f"localnet/wallets/{name}.key")

    def run(self, *arguments: str) -> str:
        """What the command prints."""
        return subprocess.check_output([BINARY, *arguments], cwd=self.folder).decode()

    def hsm_key(self, name: str, *options: str) -> Path:
        """A key file whose key is in SoftHSM."""
        script = [ROOT / "scripts/ci/soft-hsm", self.folder / name, BINARY]
        line = subprocess.check_output(script, text=True).strip()
        key = subprocess.check_output(f"{line} --public-key", shell=True, text=True).strip()
        self.run("wallet", "new", f"{name}.key", "--signer", line, "--public-key", key, *options)
        return self.folder / f"{name}.key"

    def amend(self, *changes: str) -> None:
        """Has three validators sign this amendment, and waits until it is in force."""
        name = f"amendment-{time.time_ns()}"
        self.run("governance", "draft", *changes, "--out", name)
        for index in (1, 2, 3):
            key = f"localnet/validator-{index}/governance.key"
            self.run("governance", "sign", name, "--key", key, "--out", f"{name}.{index}")
        self.run("governance", "submit", name, f"{name}.1", f"{name}.2", f"{name}.3")
        self.run("governance", "wait", name)


def signed(
    client: Client, wallet: Wallet, payee: Wallet, cents: int, valid_for_s: float = 30
) -> Transfer:
    order = client.order(wallet, payee.address, "USD", cents)
    return replace(order, deadline_us=int((time.time() + valid_for_s) * 1e6)).signed_by(wallet)


def claim_ports() -> socket.socket:
    """Keeps other tests off 16 TCP ports by holding the first for UDP, as the Rust tests do."""
    claim = socket.socket(type=socket.SOCK_DGRAM)
    # Below the ports that any usual system gives to outgoing connections.
    for port in random.sample(range(10_000, 32_000, 16), 500):
        with suppress(OSError):
            claim.bind(("127.0.0.1", port))
            return claim
    raise OSError("no ports are free")


@pytest.fixture
def localnet(request: pytest.FixtureRequest) -> Iterator[Localnet]:
    assert BINARY.exists(), "these tests need `cargo build` first"
    # Inside the workspace, so that the guide's `cargo run` finds it.
    folder = Path(tempfile.mkdtemp(prefix="localnet-", dir=ROOT / "target"))
    claim = claim_ports()
    port = claim.getsockname()[1]
    command = [str(BINARY), "--json", "localnet", f"--first-port={port}"]
    command += getattr(request, "param", "").split()
    with claim, subprocess.Popen(command, cwd=folder, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout
            validators = json.loads(process.stdout.readline())["validators"]
            yield Localnet(
                folder,
                Genesis.load(folder / "localnet/genesis.json"),
                [validator["process"] for validator in validators],
                Wallet.load(folder / "localnet/wallets/alice.key"),
                Wallet.load(folder / "localnet/wallets/bob.key"),
                port,
            )
        finally:
            process.terminate()
    shutil.rmtree(folder)


@pytest.fixture
def start(tmp_path):
    """Runs one network for as long as its block lasts, and can do so again."""

    @contextmanager
    def running():
        port = claim.getsockname()[1]
        command = [BINARY, "--json", "localnet", "--validators=1", f"--first-port={port}"]
        with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE) as process:
            try:
                ids = [it["process"] for it in json.loads(process.stdout.readline())["validators"]]
                genesis = Genesis.load(tmp_path / "localnet/genesis.json")
                yield Localnet(tmp_path, genesis, ids, None, None, port)
            finally:
                process.terminate()

    with claim_ports() as claim:
        yield running
