"""Clients that write down all that they send and get back. They verify nothing: the judge does."""

import asyncio
import itertools
import json
import signal

import formats
from formats import address
from record import now
from sdks import COMMANDS, Bank

REQUESTS_PER_S = 25


class Clients:
    def __init__(self, network, orders, rate):
        self.network, self.orders, self.rate = network, orders, rate
        self.record, self.random = network.record, orders.random
        self.sent, self.settled, self.tasks = [], [], set()
        # When the newest transfer that has a receipt was signed, by the word of the honest.
        self.newest_settled, self.log_length = 0, 1
        self.liars, self.is_running, self.is_resting = [], True, False
        self.banks = [Bank(sdk, self) for sdk in COMMANDS]
        self.paid_by_command = []

    def spawn(self, work):
        task = asyncio.create_task(work)
        self.tasks.add(task)
        task.add_done_callback(lambda it: it.cancelled() or it.exception() or self.tasks.remove(it))

    async def every(self, interval_s, work):
        """An open loop: the next call does not wait for the last."""
        began = now()
        for turn in itertools.count(1):
            if not self.is_running:
                return
            if not self.is_resting:
                self.spawn(work())
            await asyncio.sleep(turn * interval_s - (now() - began) / 1e6)

    def begin(self):
        count = self.rate / REQUESTS_PER_S
        self.spawn(self.every(1 / REQUESTS_PER_S, lambda: self.submit(self.orders, count)))
        self.spawn(self.every(0.1, self.read_balance))
        self.spawn(self.every(0.04, self.read_settings))
        self.spawn(self.every(0.2, self.look_up_old))
        self.spawn(self.every(0.5, self.repeat_old))
        self.spawn(self.every(0.2, self.ask_about_the_newest))
        self.spawn(self.every(0.5, self.prove_statement))
        self.spawn(self.every(0.5, self.read_log))
        self.spawn(self.every(3, self.read_by_command))
        for payer in range(2):
            self.spawn(self.pay_and_crash(payer))
        for bank in self.banks:
            self.spawn(bank.work())

    async def finish(self):
        self.is_running = False
        await asyncio.gather(*self.tasks)

    async def abandon(self):
        """A task that is cancelled just as its wait ends may carry on, so this insists."""
        while [it for it in self.tasks if it.cancel()]:
            await asyncio.sleep(0.1)
        for bank in self.banks:
            await bank.close()

    def anyone(self):
        return self.random.choice(self.network.members)

    async def get(self, kind, node, path, **fields):
        event = await self.network.call(node, path)
        self.record(kind, **event, **fields)
        return event["body"] if event["status"] == 200 else None

    async def post(self, node, numbers):
        """Submits transfers by their numbers in the record. Gives those that need no retry."""
        body = {"transfers": [self.sent[it]["bytes"] for it in numbers], "wait_ms": 2000}
        event = await self.network.call(node, "/v1/transfers", body, timeout_s=3)
        self.record("submit", **event, numbers=numbers)
        done = set()
        answers = event["body"]["answers"] if event["status"] == 200 else []
        for number, answer in zip(numbers, answers, strict=False):
            if node in self.liars:
                continue
            if answer.get("receipt"):
                self.settled.append(number)
                self.newest_settled = max(self.newest_settled, self.sent[number]["signed"])
                position = answer["receipt"]["inclusion"]["entry"]["position"]
                self.log_length = max(self.log_length, position + 1)
                done.add(number)
            elif answer["status"] == "refused":
                if answer["refusal"]["reason"] not in ("busy", "over_limit", "behind"):
                    done.add(number)
                if answer["refusal"]["reason"] == "unknown_currency" and self.random.random() < 0.1:
                    self.spawn(self.repeat_later(number))
        return done

    async def repeat_later(self, number):
        """Anyone who has seen the bytes may send them again, also after a refusal."""
        await asyncio.sleep(8)
        await self.post(self.anyone(), [number])

    async def send_spoiled_copy(self, number):
        """A co-signer can add to the signatures or cut them, and send the sound bytes later."""
        data = self.sent[number]["bytes"]
        body = {"transfers": [self.random.choice([data + "00", data[:-2]])], "wait_ms": 0}
        event = await self.network.call(self.anyone(), "/v1/transfers", body, timeout_s=0.5)
        self.record("copy", **event, id=self.sent[number]["id"])

    async def submit(self, mix, count):
        numbers = []
        while len(numbers) < count:
            for data, is_valid in mix.draw():
                transfer = formats.parse(data)
                numbers.append(len(self.sent))
                fields = {"id": transfer.id, "deadline": transfer.deadline, "signed": now()}
                self.sent.append(fields | {"bytes": data.hex(), "is_valid": is_valid})
                self.record("signed", **self.sent[-1])
        if self.random.random() < 0.1:
            await self.send_spoiled_copy(numbers[0])
        first = min(numbers, key=lambda it: self.sent[it]["deadline"])
        for _ in range(4):
            nodes = self.random.sample(self.network.members, self.random.choice([1] * 9 + [3]))
            done = set().union(*await asyncio.gather(*(self.post(it, numbers) for it in nodes)))
            if not (numbers := [it for it in numbers if it not in done]):
                break
            await asyncio.sleep(0.7)
        if self.sent[first]["deadline"] < now() and self.random.random() < 0.3:
            await asyncio.sleep(self.random.uniform(0, 1.5))
            for node in self.random.sample(self.network.members, self.network.max_faulty + 1):
                await self.look_up(node, first)

    async def look_up(self, node, number, **fields):
        name = self.sent[number]["id"]
        await self.get("lookup", node, f"/v1/transfers/{name}", id=name, **fields)

    async def look_up_old(self):
        if self.settled:
            await self.look_up(self.anyone(), self.random.choice(self.settled))

    async def repeat_old(self):
        if self.settled:
            await self.post(self.anyone(), self.random.choices(self.settled[-20_000:], k=4))

    async def ask_about_the_newest(self):
        """A validator that is paused or cut off has not heard of these."""
        if self.settled:
            node, number, (path, account) = self.anyone(), self.settled[-1], self.account()
            await asyncio.gather(
                self.look_up(node, number),
                self.post(node, [number]),
                self.get("statement", node, f"{path}/statement?limit=3", cursor=None, **account),
            )

    def account(self):
        """The path of some account, and its wallet and currency for the record."""
        wallet = self.orders.wallet()
        if self.random.random() < 0.1:
            wallet = self.random.choice([*self.orders.issuers.values(), *self.orders.unfunded[:20]])
        account = {"wallet": address(wallet), "currency": self.orders.currency()}
        return "/v1/wallets/{wallet}/{currency}".format(**account), account

    async def read_balance(self):
        path, account = self.account()
        if latest := await self.get(
            "balance", self.anyone(), f"{path}/balance?signed=true", **account
        ):
            height = max(latest["height"] - self.random.randrange(20), 0)
            await self.get("balance", self.anyone(), f"{path}/balance?height={height}", **account)

    async def read_settings(self):
        wallet = self.random.choice([*self.orders.changing, *self.orders.issuers.values()])
        signed = json.dumps(self.random.random() < 0.2)
        path = f"/v1/wallets/{address(wallet)}/USD/settings?signed={signed}"
        if answer := await self.get(
            "settings", self.anyone(), path, wallet=address(wallet), currency="USD"
        ):
            self.orders.settings[wallet] = answer

    async def prove_statement(self):
        """The steps of docs/spec/api.md, with each call at another validator."""
        path, account = self.account()
        closing = await self.get("balance", self.anyone(), f"{path}/balance?signed=true", **account)
        cursor, records = closing and closing["cursor"], []
        for limit in [5, self.random.randint(1, 200)]:
            if cursor is None:
                break
            query = f"{path}/statement?cursor={cursor}&limit={limit}&proofs={json.dumps(limit < 9)}"
            page = await self.get("statement", self.anyone(), query, cursor=cursor, **account)
            cursor, records = page and page["next"], records + (page["records"] if page else [])
        kept = [it for it in records if it["height"] > records[-1]["height"]]
        if kept:
            query = f"signed=true&height={records[-1]['height']}&next={kept[-1]['position']}"
            await self.get("balance", self.anyone(), f"{path}/balance?{query}", **account)

    async def read_log(self, node=None, start=None, **fields):
        if start is None:
            start = self.random.choice(
                [self.random.randrange(self.log_length), self.log_length - 1]
            )
        path = f"/v1/log?from={start}&limit=20&proofs=true"
        await self.get("page", self.anyone() if node is None else node, path, start=start, **fields)

    async def read_by_command(self):
        """The Rust SDK's proven statement, asked of a liar first when there is one."""
        wallet = address(self.random.choice(self.orders.unfunded[:12] + self.orders.poor))
        currency = self.random.choice(["USD", "MXN"])
        first = f"--validator {self.liars[0]}" if self.liars else ""
        code, output, errors = await self.network.command(
            f"--json statement {wallet} --currency {currency} {first}", kill_after_s=15
        )
        # It may end by itself just as its time is up, and its output is then lost.
        code = -signal.SIGKILL if errors == "killed" else code
        statement = json.loads(output) if code == 0 else None
        self.record("proven", code=code, statement=statement, errors=errors)

    async def pay_and_crash(self, payer):
        """Pays each reference through the outbox. The first two attempts may be killed."""
        payee = address(self.orders.rich[-1])
        for number in itertools.count():
            while self.is_resting:
                await asyncio.sleep(0.1)
            reference, code = f"PAY-{payer}-{number}", None
            short_s = self.random.choice([1, 3])
            # No promise says that such a cut-off is met in a fault, so the last tries have none.
            for patience_s, life_s in [
                (self.random.uniform(0.01, 0.3), short_s),
                (self.random.uniform(0.1, 1), short_s),
                *[(30, short_s)] * 9,
                *[(30, None)] * 2,
            ]:
                first, sent = f"--validator {self.liars[0]}" if self.liars else "", now()
                cut_off = f"--valid-for {life_s}s" if life_s else ""
                code, _, errors = await self.network.command(
                    f"send --from treasury.key --to {payee} --amount 1.00 "
                    f"--reference {reference} {cut_off} {first}",
                    kill_after_s=patience_s,
                )
                self.record(
                    "paid", reference=reference, code=code, sent=sent, life_s=life_s, errors=errors
                )
                if code == 0 and patience_s == 30:
                    self.paid_by_command.append(reference)
                    break
            if not self.is_running:
                return
