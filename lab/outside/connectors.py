"""Runs the connectors of a corridor's three firms, and stands in for their banks' webhooks."""

import asyncio
import base64
import json
import shutil
import signal
import subprocess
from typing import Any, NamedTuple

from aiohttp import web

from formats import address
from network import Network
from orders import Orders

PAYER, PROVIDER, PAYEE = "PAYRUS33XXX", "FXPRGB22XXX", "PAYEMXMMXXX"
TOKEN = "the-token-of-the-banks-own-systems"
SECRET = base64.b64encode(TOKEN.encode()).decode()


class Copy(NamedTuple):
    firm: str
    has_pass: bool  # With one it reads the log, and without one its wallet's statements.
    options: str = ""


# A firm's copies share nothing. Other firms call the first.
COPIES = [
    Copy(PAYER, has_pass=True),
    Copy(PAYER, has_pass=False, options="--keep 10s"),
    Copy(PROVIDER, has_pass=False),
    Copy(PAYEE, has_pass=False, options="--keep 10s"),
    Copy(PAYEE, has_pass=True, options="--keep 10s"),
]


class Connectors:
    def __init__(self, network: Network, orders: Orders) -> None:
        self.network, self.orders, self.random = network, orders, orders.random
        wallets = orders.treasury, orders.corridor_provider, orders.corridor_payee
        self.wallets: dict[str, bytes] = dict(zip([PAYER, PROVIDER, PAYEE], wallets, strict=True))
        self.publisher: bytes = orders.new_key()
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.node = network.founders + 1  # whose ports they take
        self.runner = web.ServerRunner(web.Server(self.serve), shutdown_timeout=1)

    def host(self, copy: int) -> str:
        return f"127.0.0.1:{self.network.port(self.node, copy)}"

    async def set_up(self) -> None:
        folder, firms = self.network.folder, []
        for firm, wallet in self.wallets.items():
            self.orders.write_key(folder / f"{firm}.key", wallet)
            url = f"http://{self.host([it.firm for it in COPIES].index(firm))}/v1/proposals"
            firms += [
                {"bic": firm, "wallet": address(wallet), "url": url, "keys": [address(wallet)]}
            ]
        (folder / "firms.json").write_text(json.dumps(firms))
        self.orders.write_key(folder / "publisher.key", self.publisher)
        await self.network.must("directory firms.json --key publisher.key --out directory.json")
        wallets = {firm: address(it) for firm, it in self.wallets.items()}
        self.network.record("corridor", wallets=wallets, copies=[it.firm for it in COPIES])
        await self.runner.setup()
        port = self.network.port(self.node, len(COPIES))
        await web.TCPSite(self.runner, "127.0.0.1", port).start()

    async def serve(self, request: web.BaseRequest) -> web.Response:
        """One call in twenty fails. A bank refuses one proposal in ten, even a repeat."""
        _, kind, copy = request.path.split("/")
        body, has_failed = await request.json(), self.random.random() < 0.05
        answer = (
            {"accept": True} if self.random.random() < 0.9 else {"accept": False, "reason": "AC04"}
        )
        is_accepted = not has_failed and (kind == "delivery" or answer["accept"])
        self.network.record(kind, copy=int(copy), body=body, is_accepted=is_accepted)
        return web.json_response(answer, status=500 if has_failed else 200)

    def start(self, copy: int) -> None:
        firm, has_pass, options = COPIES[copy]
        home, banks = self.network.folder / f"connector-{copy}", self.host(len(COPIES))
        home.mkdir(exist_ok=True)
        shutil.copy(self.network.folder / "genesis.json", home)
        arguments = (
            f"connect --key ../{firm}.key --listen {self.host(copy)} --api-token {TOKEN} "
            f"--directory ../directory.json --directory-publisher {address(self.publisher)} "
            f"--webhook http://{banks}/delivery/{copy} --webhook-secret {SECRET} "
            f"--proposal-webhook http://{banks}/proposal/{copy} --details-secret {SECRET} {options}"
        )
        command = [self.network.programs / "tidewater", *arguments.split()]
        with home.with_suffix(".log").open("a") as log:
            self.processes[copy] = subprocess.Popen(
                command, cwd=home, env=self.network.environment(has_pass), stdout=log, stderr=log
            )

    async def strike(self) -> None:
        """Pauses or kills one. A copy that no other firm calls may also lose its whole folder."""
        copy = self.random.randrange(len(COPIES))
        process, fault = self.processes[copy], self.random.choice(["pauses", "kills", "kills"])
        if process.poll() is not None:
            raise RuntimeError(f"connector {copy} ended by itself, with {process.returncode}")
        process.send_signal(signal.SIGSTOP if fault == "pauses" else signal.SIGKILL)
        await asyncio.sleep(self.random.uniform(0.1, 2))
        if fault == "pauses":
            process.send_signal(signal.SIGCONT)
        else:
            process.wait()
            if copy == 1 and self.random.random() < 0.5:
                shutil.rmtree(self.network.folder / f"connector-{copy}")
                fault = "lost folders"
            self.start(copy)
        self.network.record("effects", counts={f"{fault} at connectors": 1})

    async def call(self, copy: int, path: str, body: Any = None, key: str = "") -> dict[str, Any]:
        headers = {"authorization": f"Bearer {TOKEN}"} | ({"idempotency-key": key} if key else {})
        event: dict[str, Any] = await self.network.call(
            self.node, f"/v1/{path}", body, door=copy, timeout_s=12, headers=headers
        )
        return event | {"copy": copy}

    async def close(self) -> None:
        while self.processes:
            _, process = self.processes.popitem()
            process.kill()
            process.wait()
        await self.runner.cleanup()
