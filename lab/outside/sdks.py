"""Two banks, on the Python and on the Java SDK. The record gets all that each SDK believes."""

import asyncio
import json
import subprocess
import sys
from pathlib import Path

from formats import address
from record import now

HERE = Path(__file__).resolve().parent
JARS = HERE.parents[1] / "sdk/java/client/target"
COMMANDS = {
    "Python": [sys.executable, HERE / "banks/bank.py"],
    "Java": ["java", "-Xmx512m", "-cp", f"{JARS}/*:{JARS}/lib/*", HERE / "banks/Bank.java"],
}
# A submission may last until 30 s after its deadline. An SDK that is silent for longer hangs.
PATIENCE_S = 90


class Bank:
    def __init__(self, sdk, clients):
        self.sdk, self.clients, self.process = sdk, clients, None
        self.payments, self.turn = 0, asyncio.Lock()

    async def work(self):
        """One client for the whole run, which must follow the handovers by itself."""
        self.process = await asyncio.create_subprocess_exec(
            *COMMANDS[self.sdk],
            cwd=self.clients.network.folder,
            env=self.clients.network.environment(),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            limit=1 << 24,
        )
        while self.clients.is_running:
            if self.clients.settled and not self.clients.is_resting:
                async with self.turn:
                    await self.ask_everything(liars=[])
            await asyncio.sleep(0.5)

    async def question_liars(self, liars, rounds):
        """New clients that prefer the liars. Nothing else is wrong, so each answer is due."""
        async with self.turn:
            for _ in range(rounds):
                await self.ask_everything(liars)

    async def ask_for_statements(self, liars, count):
        async with self.turn:
            for wallet in self.clients.orders.unfunded[12:][:count]:
                await self.ask(liars, "statement", address(wallet))

    async def ask_everything(self, liars):
        """Both banks use the same references and one outbox, so they are rivals too."""
        clients, orders, choice = self.clients, self.clients.orders, self.clients.random.choice
        await self.ask(liars, "pay", f"SDK-{self.payments}", payee=address(orders.rich[-1]))
        self.payments += 1
        await self.ask(liars, "balance", address(orders.rich[-1]))
        newest = next(it for it in reversed(clients.sent) if it["is_valid"])
        await self.ask(liars, "submit", newest["id"], bytes=newest["bytes"])
        await self.ask(liars, "lookup", clients.sent[clients.settled[-1]]["id"])
        await self.ask(liars, "settings", address(choice(orders.changing)))
        await self.ask(liars, "statement", address(choice(orders.unfunded[12:])))

    async def ask(self, liars, ask, subject, **details):
        question, sent = {"ask": ask, "subject": subject, "liars": liars}, now()
        self.process.stdin.write(json.dumps(question | details).encode() + b"\n")
        try:
            line = await asyncio.wait_for(self.process.stdout.readline(), PATIENCE_S)
        except TimeoutError:
            line = None
        if not line:
            raise RuntimeError(f"the {self.sdk} SDK hung or ended on {question}")
        self.clients.record("sdk", sdk=self.sdk, sent=sent, **question, **json.loads(line))

    async def close(self):
        if self.process and self.process.returncode is None:
            self.process.kill()
            await self.process.wait()
