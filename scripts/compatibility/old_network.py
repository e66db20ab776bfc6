"""Runs a network of four with a real build, for scripts/compatibility/upgrade-check and scripts/compatibility/make-old-samples.

It needs the package `cryptography`.
"""

import hashlib
import json
import os
import re
import shutil
import struct
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

ROOT = Path(__file__).resolve().parents[2]
MEMBERS = range(4)
PAYERS = ["alice", "bob", "carol", "provider"]
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def old_folder(commit: str) -> Path:
    return Path(os.environ.get("OLD_PROGRAMS", ROOT / "target/old"), commit).resolve()


def old_program(commit: str) -> Path:
    """Builds the commit's `tidewater`, unless it is in $OLD_PROGRAMS/COMMIT already."""
    program = old_folder(commit) / "tidewater"
    if not program.exists():
        with tempfile.TemporaryDirectory() as source:
            files = subprocess.check_output(["git", "archive", commit], cwd=ROOT)
            subprocess.run(["tar", "-x"], input=files, cwd=source, check=True)
            subprocess.run("cargo build --locked -p tidewater --target-dir target".split(), cwd=source, check=True)
            program.parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(Path(source, "target/debug/tidewater"), program)
    return program


def wait_until(what: str, holds: Callable[[], Any]) -> None:
    deadline = time.monotonic() + 180
    while not holds():
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.1)


def wallet(name: str) -> str:
    return f"localnet/wallets/{name}.key"


def public(key: Ed25519PrivateKey) -> bytes:
    return key.public_key().public_bytes_raw()


def deadline_us(seconds: float) -> int:
    return int((time.time() + seconds) * 1e6)


def id_of(plain: bytes) -> str:
    return (plain[109:117][::-1] + hashlib.sha256(plain[:-64]).digest()[:24]).hex()


class Network:
    """The folder `localnet` inside `folder`. Leaving its `with` ends all of its processes."""

    def __init__(self, folder: Path, program: Path) -> None:
        self.folder, self.program = folder, program
        self.processes: dict[Any, subprocess.Popen[bytes]] = {}

    def __enter__(self) -> "Network":
        return self

    def __exit__(self, *_: object) -> None:
        self.kill(*self.processes)

    def home(self, member: int) -> Path:
        return self.folder / f"localnet/validator-{member}"

    def lines(self, arguments: str) -> list[Any]:
        command = [self.program, "--json", *arguments.split()]
        return [json.loads(it) for it in subprocess.check_output(command, cwd=self.folder, timeout=900).splitlines()]

    def run(self, arguments: str) -> Any:
        return (self.lines(arguments) or [None])[-1]

    def key(self, path: str | Path, field: str = "seed") -> Ed25519PrivateKey:
        return Ed25519PrivateKey.from_private_bytes(bytes.fromhex(json.loads((self.folder / path).read_text())[field]))

    def start_localnet(self, first_port: int) -> None:
        command = [self.program, "--json", "localnet", "--first-port", str(first_port)]
        self.processes["localnet"] = process = subprocess.Popen(command, cwd=self.folder, stdout=subprocess.PIPE)
        assert process.stdout
        self.validators = json.loads(process.stdout.readline())["validators"]
        signed = self.run(f"send --from {wallet('alice')} --to {wallet('bob')} --amount 1 --sign-only")
        self.id = bytes.fromhex(re.findall('"1154([0-9a-f]{32})[0-9a-f]{300}', json.dumps(signed))[0])

    def stop_localnet(self) -> None:
        """It kills its validators without a warning."""
        self.stop("localnet")

    def stop(self, name: Any) -> int:
        process = self.processes.pop(name)
        process.terminate()
        return process.wait()

    def spawn(self, name: Any, arguments: str, program: Path | None = None) -> None:
        with (self.folder / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen([program or self.program, *arguments.split()], cwd=self.folder, stdout=log, stderr=log)

    def start(self, *members: int) -> None:
        for member in members:
            self.spawn(member, f"node --config localnet/validator-{member}/node.toml")

    def kill(self, *names: Any) -> None:
        for process in [self.processes.pop(name) for name in names]:
            process.kill()
            process.wait()

    def configure(self, member: int, **settings: int) -> None:
        path = self.home(member) / "node.toml"
        for name, value in settings.items():
            path.write_text(re.sub(f"(?m)^{name} = .*", f"{name} = {value}", path.read_text()))

    def wait_for(self, page: str, *members: int) -> None:
        for member in members:
            wait_until(f"validator {member} is {page}", lambda: self.call(member, "console", f"/{page}") is not None)

    def call(self, member: int, port: str, path: str, body: Any = None) -> bytes | None:
        try:
            with HTTP.open(self.validators[member][port] + path, body and json.dumps(body).encode(), 15) as answer:
                return answer.read()
        except (OSError, urllib.request.http.client.HTTPException):
            return None

    def plain(self, payer: Ed25519PrivateKey, payee: bytes, amount: int, memo: bytes = b"") -> bytes:
        terms = struct.pack("<3sQ16sQH", b"USD", amount, os.urandom(16), deadline_us(55), len(memo))
        unsigned = b"\x11T" + self.id + public(payer) + payee + terms + memo
        return unsigned + payer.sign(unsigned)

    def submit(self, member: int, transfers: list[bytes]) -> list[Any]:
        """The receipts that came."""
        body = {"transfers": [transfer.hex() for transfer in transfers], "wait_ms": 5000}
        answers = json.loads(self.call(member, "api", "/v1/transfers", body) or "{}").get("answers", [])
        return [answer["receipt"] for answer in answers if answer.get("receipt")]

    def pass_proposal(self, name: str, *members: int) -> None:
        for member in members:
            self.run(f"governance sign {name}.json --key {self.home(member)}/governance.key --out {name}.{member}.sig")
        self.run(f"governance submit {name}.json " + " ".join(f"{name}.{member}.sig" for member in members))

    def amend(self, name: str, change: str) -> None:
        self.run(f"governance draft {change} --out {name}.json")
        self.pass_proposal(name, *MEMBERS)

    def pay(self, reference: str, options: str = "") -> Any:
        return self.run(f"send --from {wallet('alice')} --to {wallet('maria')} --amount 10.50 --reference {reference} {options}")

    def entries(self) -> list[Any]:
        """The whole log. The command verifies each receipt."""
        return [it["receipt"]["inclusion"]["entry"] for it in self.lines("log --limit 100000000")]

    def balances(self) -> dict[str, str]:
        return {name: self.run(f"balance {wallet(name)}")["statement"]["amount"] for name in [*PAYERS, "maria"]}

    def statement(self, name: str) -> str:
        return subprocess.check_output([self.program, "statement", "--csv", wallet(name)], cwd=self.folder, text=True)

    def wait_for_handover(self, epoch: int, *members: int) -> None:
        for member in members:
            wait_until("the handover", (self.home(member) / f"data/handover-{epoch:010}").exists)
