"""Founds a network by docs/ceremony.md, and starts, stops and reaches its validators."""

import asyncio
import contextlib
import hashlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess

import aiohttp

from record import now
from relay import Relays

API, PEERS, ADMIN = range(3)

# Small segments and frequent cuts, so that a short run archives, and joins from a checkpoint.
PARAMETERS = {"cut_weight": 30_000, "cut_interval_ms": 10_000, "issuer_seizes_USD": 1}
# The member whose pass our clients show. It never leaves.
SPONSOR = 0
SPONSORED_TOKEN = "the-token-of-a-firm-without-a-validator"
SETTINGS = """
genesis = "../genesis.json"
opening_balances = "../opening-balances.bin"
api.listen = "127.0.0.1:{api}"
api.open_reads = false
api.clients = [{{ name = "sponsored", token_sha256 = "{token_hash}", wallets = {wallets} }}]
admin.listen = "127.0.0.1:{admin}"
archive = {{ segment_kib = 2048, local_segments = 4 }}
snapshots = {{ join_lead_s = 8 }}
resources.cores = 2
signer.folder = "../signer-{node}"
peers.listen = "127.0.0.1:{peers}"
"""


def free_ports(count):
    """The first of so many ports in a row, below those of outgoing connections."""
    while True:
        first = random.SystemRandom().randrange(2000, 7000 - count)
        try:
            for port in range(first, first + count):
                socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            continue
        return first


class Network:
    """Validators are known by their folder's number. The one after the founders is a newcomer."""

    def __init__(self, programs, folder, founders, record, first_port=None):
        self.programs, self.folder, self.record = programs, folder, record
        self.founders, self.max_faulty = founders, (founders - 1) // 3
        self.members = list(range(founders))
        # The ports after the newcomer's are the connectors'.
        self.first_port = first_port or free_ports((founders + 2) * (founders + 3))
        self.sponsored_wallets, self.member_pass = [], ""
        self.processes, self.strikes, self.http = {}, [], None
        routes = [
            (self.port(callee, 3 + caller), caller, callee, self.port(callee, PEERS))
            for caller in self.members
            for callee in self.members
        ]
        self.relays = Relays(routes, founders)

    def port(self, node, door):
        return self.first_port + node * (self.founders + 3) + door

    def home(self, node):
        return self.folder / f"validator-{node}"

    def identity(self, node):
        """The options by which a firm describes itself."""
        return (
            f"--name v{node:02} --region local --dir validator-{node} "
            "--signer-address replaced.invalid:7403 "
            f"--peer-address 127.0.0.1:{self.port(node, PEERS)} "
            f"--client-url http://127.0.0.1:{self.port(node, API)}"
        )

    def configure(self, node):
        ports = {"api": API, "peers": PEERS, "admin": ADMIN}
        settings = SETTINGS.format(
            node=node,
            token_hash=hashlib.sha256(SPONSORED_TOKEN.encode()).hexdigest(),
            wallets=json.dumps(self.sponsored_wallets),
            **{name: self.port(node, it) for name, it in ports.items()},
        )
        if node < self.founders:
            for peer in range(self.founders):
                settings += (
                    f'peers.addresses.v{peer:02} = "127.0.0.1:{self.port(peer, 3 + node)}"\n'
                )
        else:
            seeds = [f"127.0.0.1:{self.port(peer, PEERS)}" for peer in self.members]
            settings += f"peers.seeds = {json.dumps(seeds)}\n"
        (self.home(node) / "node.toml").write_text(settings)
        (self.home(node) / "signer").rename(self.folder / f"signer-{node}")
        self.mount_empty_archive(node)

    def mount_empty_archive(self, node):
        """With the marker by which an operator says that the right disk is mounted."""
        archive = self.home(node) / "archive"
        shutil.rmtree(archive, ignore_errors=True)
        archive.mkdir()
        (archive / "tidewater-archive").touch()

    async def found(self, charter):
        self.http = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0))
        (self.folder / "charter.toml").write_text(charter)
        for node in self.members:
            await self.must(f"genesis join --network outside {self.identity(node)}")
            self.configure(node)
        entries = " ".join(f"validator-{node}/entry.json" for node in self.members)
        await self.must(f"genesis assemble --charter charter.toml {entries}")
        # A charter must give all parameters or none.
        parameters = (
            json.loads((self.folder / "genesis.json").read_text())["parameters"] | PARAMETERS
        )
        table = "".join(f"{name} = {value}\n" for name, value in parameters.items())
        (self.folder / "charter.toml").write_text(f"{charter}\n[parameters]\n{table}")
        for name in ["genesis.json", "opening-balances.bin"]:
            (self.folder / name).unlink()
        await self.must(f"genesis assemble --charter charter.toml {entries}")
        self.describe_to_lab()
        self.member_pass = (
            await self.must(f"pass --member validator-{SPONSOR}/governance.key")
        ).strip()
        return json.loads((self.folder / "genesis.json").read_text())

    def describe_to_lab(self):
        """Lets `tidewater-lab validator` run our validators, for the lies and the power cuts."""
        scratch, size = self.folder / "scratch", self.founders + 1
        options = f"--dir {scratch} --hosts 127.0.0.1 --validators {size} --wallets 100 --shard 0/1"
        command = [self.programs / "tidewater-lab", "prepare", *options.split()]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        layout = json.loads((scratch / "lab.json").read_text())
        layout |= {"hooked": list(range(size)), "may_lose_power": True}
        (self.folder / "lab.json").write_text(json.dumps(layout))
        shutil.rmtree(scratch)

    def environment(self, has_pass=True):
        shown = {"TIDEWATER_PASS": self.member_pass} if has_pass and self.member_pass else {}
        return os.environ | {"TIDEWATER_GENESIS": "genesis.json"} | shown

    async def command(self, arguments, kill_after_s=60):
        """Runs `tidewater`. Gives its exit code, its output and its errors."""
        process = await asyncio.create_subprocess_exec(
            self.programs / "tidewater",
            *arguments.split(),
            cwd=self.folder,
            env=self.environment(),
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        # It reads on after a kill, since `process.wait()` also waits for the pipes' ends.
        reading = asyncio.create_task(process.communicate())
        try:
            ended, _ = await asyncio.wait([reading], timeout=kill_after_s)
            output, errors = reading.result() if ended else (b"", b"killed")
        finally:
            # `process.kill()` would lose the exit code of a process that has only just ended.
            if process.returncode is None:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(process.pid, signal.SIGKILL)
        return await process.wait(), output.decode(), errors.decode()

    async def must(self, arguments):
        code, output, errors = await self.command(arguments)
        if code != 0:
            raise RuntimeError(f"`tidewater {arguments}` ended with {code}: {errors}")
        return output

    async def call(self, node, path, body=None, door=API, timeout_s=4, headers=None):
        """One HTTP call, as an event for the record. Its `status` is 0 if no answer came."""
        event = {"node": node, "path": path, "sent": now(), "status": 0, "body": None}
        url = f"http://127.0.0.1:{self.port(node, door)}{path}"
        method = "POST" if body is not None or path == "/safe-to-stop" else "GET"
        options = {"json": body, "timeout": aiohttp.ClientTimeout(timeout_s)}
        options["headers"] = {"tidewater-pass": self.member_pass} if headers is None else headers
        if path == "/safe-to-stop":
            *_, login, _, password = (self.home(node) / "data/admin.netrc").read_text().split()
            options["auth"] = aiohttp.BasicAuth(login, password)
        try:
            async with self.http.request(method, url, **options) as response:
                is_json = response.content_type == "application/json"
                answer = await (response.json() if is_json else response.text())
                return event | {"status": response.status, "body": answer}
        except (aiohttp.ClientError, TimeoutError):
            return event

    async def wait_for(self, path, nodes, limit_s=60):
        """Waits until these validators answer 200 on the operator's port."""
        began = now()
        for node in nodes:
            while (event := await self.call(node, path, door=ADMIN))["status"] != 200:
                code = self.processes[node].poll()
                if code is not None:
                    raise RuntimeError(f"validator {node} ended by itself, with {code}")
                if now() - began > limit_s * 1e6:
                    raise RuntimeError(f"validator {node}: {path} still says {event['body']}")
                await asyncio.sleep(0.2)

    def start(self, nodes, in_lab=False):
        for node in nodes:
            command = ["tidewater", "node", "--config", self.home(node) / "node.toml"]
            if in_lab:
                command = ["tidewater-lab", "validator", "--dir", self.folder, "--index", str(node)]
            self.record("start", node=node)
            with (self.home(node) / "log").open("a") as log:
                command[0] = self.programs / command[0]
                self.processes[node] = subprocess.Popen(command, stdout=log, stderr=log)

    def signal(self, nodes, number):
        for node in nodes:
            if (code := self.processes[node].poll()) is not None:
                raise RuntimeError(f"validator {node} ended by itself, with {code}")
            self.processes[node].send_signal(number)

    def kill(self, nodes):
        self.signal(nodes, signal.SIGKILL)
        for node in nodes:
            self.processes.pop(node).wait()
            # Only a validator that ran in the lab leaves this count of writes that awaited a sync.
            if (held := self.home(node) / "held-writes.json").exists():
                self.record("effects", node=node, counts={"power-loss": int(held.read_text())})
                held.unlink()

    async def stop(self, node):
        """Gives the exit status after SIGTERM."""
        self.signal([node], signal.SIGTERM)
        return await asyncio.to_thread(self.processes.pop(node).wait, 60)

    def strike(self, kinds, victims, **details):
        """Turns on faults inside validators that run in the lab, and ends the earlier ones."""
        for strike in self.strikes:
            strike["until_us"] = strike["until_us"] or now()
        for kind in kinds:
            fault = {"at_s": 0, "kind": kind, "who": victims} | details
            times = {"from_us": now(), "until_us": None, "from_outside": False}
            self.strikes += [
                {"index": len(self.strikes), "fault": fault, "victims": victims} | times
            ]
        (self.folder / "strikes.new").write_text(json.dumps(self.strikes))
        (self.folder / "strikes.new").replace(self.folder / "strikes.json")

    def effects(self):
        """What the faults inside the validators did, by their own counts."""
        counts = {}
        for path in self.folder.glob("effects/*.json"):
            for index, deeds in json.loads(path.read_text()).items():
                kind = self.strikes[int(index)]["fault"]["kind"]
                counts[kind] = counts.get(kind, 0) + sum(deeds.values())
        return counts

    async def close(self):
        for process in self.processes.values():
            process.kill()
            process.wait()
        self.relays.process.kill()
        await self.http.close()
