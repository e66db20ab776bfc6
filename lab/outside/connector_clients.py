"""The banks' own systems: they pay, repeat, cancel, look up and refund, and read every feed."""

import asyncio
import re
from typing import Any

from clients import Clients
from connectors import COPIES, PAYEE, PAYER, PROVIDER, Connectors
from formats import address
from record import now

Json = dict[str, Any]
# After the last fault, for all final answers and the ends of all feeds.
FINISH_LIMIT_S = 120


def decimal(cents: int) -> str:
    return f"{cents // 100}.{cents % 100:02}"


def exchange(given: int, taken: int, firm: str, currencies: tuple[str, str]) -> Json:
    onward = {"from": PROVIDER, "to": firm, "amount": decimal(taken), "currency": currencies[1]}
    return {
        "to": PROVIDER,
        "amount": decimal(given),
        "currency": currencies[0],
        "more_legs": [onward],
    }


class ConnectorClients:
    def __init__(self, clients: Clients, connectors: Connectors) -> None:
        self.clients, self.connectors, self.random = clients, connectors, clients.random
        self.plain = {"to": address(clients.orders.rich[-1]), "amount": "1.00", "currency": "USD"}
        # Each firm, key and payment. Those without a final answer are open.
        self.keys: list[tuple[str, str, Json]] = []
        self.open: dict[str, tuple[str, str, Json]] = {}
        self.remittances: list[str] = []
        self.afters = [0] * len(COPIES)

    def begin(self) -> None:
        for copy in range(len(COPIES)):
            self.connectors.start(copy)
            self.clients.spawn(self.follow(copy))
        self.clients.spawn(self.strike())
        for interval_s, work in [(0.2, self.pay), (0.2, self.repeat), (1, self.pay_for_others)]:
            self.clients.spawn(self.clients.every(interval_s, work))

    async def strike(self) -> None:
        while self.clients.is_running:
            await self.connectors.strike()
            await asyncio.sleep(self.random.uniform(1, 3))

    async def ask(self, ask: str, firm: str, key: str, payment: Json) -> None:
        copy = self.random.choice([index for index, it in enumerate(COPIES) if it.firm == firm])
        path, body = {
            "pay": ("payments", payment),
            "cancel": ("payments/cancel", {}),
            "look up": (f"payments?reference={key}", None),
        }[ask]
        event = await self.connectors.call(copy, path, body, key)
        self.clients.record("key", **event, ask=ask, firm=firm, key=key, payment=payment)
        if event["status"] in (200, 409):
            is_first = self.open.pop(key, None)
            if is_first and "details" in payment and event["body"].get("status") == "applied":
                self.remittances.append(event["body"]["id"])

    def new_payment(self, key: str) -> tuple[str, Json]:
        kind = self.random.choices(["plain", "too much", "remittance", "refund"], [3, 1, 3, 3])[0]
        if kind == "refund" and self.remittances:
            # Two of these fit into a remittance. They come in threes and fours.
            back = exchange(self.random.randint(700, 1000), 40, PAYER, ("MXN", "USD"))
            return PAYEE, back | {"refund_of": self.remittances[len(self.remittances) // 4 * 4 - 1]}
        if kind == "remittance":
            details = {"debtor.name": f"Private Name {key}"}
            return PAYER, exchange(120, 2040, PAYEE, ("USD", "MXN")) | {"details": details}
        return PAYER, self.plain | {"amount": decimal(10**12 if kind == "too much" else 100)}

    def another_question(self, firm: str, key: str, payment: Json) -> Any:
        ask = self.random.choices(["pay", "change", "cancel", "look up"], [5, 1, 1, 3])[0]
        if ask == "change":
            return self.ask("pay", firm, key, payment | {"amount": "0.99"})
        return self.ask(ask, firm, key, payment)

    async def pay(self) -> None:
        """Half of the new keys have a rival at once."""
        key = f"KEY-{len(self.keys)}"
        firm, payment = self.new_payment(key)
        self.keys.append((firm, key, payment))
        self.open[key] = firm, key, payment
        rivals = [
            self.another_question(firm, key, payment) for _ in range(self.random.randrange(2))
        ]
        await asyncio.gather(self.ask("pay", firm, key, payment), *rivals)

    async def repeat(self) -> None:
        """Some keys are older than a book's window."""
        if among := self.random.choice([list(self.open.values()), self.keys[-10:], self.keys]):
            await self.another_question(*self.random.choice(among))

    async def pay_for_others(self) -> None:
        """The keys of the command and the SDKs, which pay from the same wallet. The SDKs' race."""
        keys = [f"SDK-{max(it.payments for it in self.clients.banks)}"]
        keys += self.random.sample(self.clients.paid_by_command, bool(self.clients.paid_by_command))
        await asyncio.gather(*(self.ask("pay", PAYER, it, self.plain) for it in keys))

    async def read_page(self, copy: int) -> bool:
        """Says whether the feed has ended for now."""
        after = self.afters[copy]
        event = await self.connectors.call(copy, f"movements?after={after}")
        self.clients.record("feed", **event, after=after)
        if event["status"] == 200:
            self.afters[copy] = event["body"]["next"]
        elif pruned := re.search(r"deleted the movements up to after=(\d+)", str(event["body"])):
            self.afters[copy] = int(pruned[1])
        return bool(event["status"] == 200 and self.afters[copy] == after)

    async def follow(self, copy: int) -> None:
        """Now and then a reader is away for longer than movements are kept."""
        while self.clients.is_running:
            await self.read_page(copy)
            await asyncio.sleep(15 if self.random.random() < 0.01 else 0.3)

    async def finish_feed(self, copy: int, end: int) -> None:
        while True:
            status = await self.connectors.call(copy, "status")
            told = status["body"] if status["status"] == 200 else {}
            is_filed = told.get("next_position", 0) >= end
            if (
                await self.read_page(copy)
                and is_filed
                and told["webhook"]["next"] >= self.afters[copy]
            ):
                self.clients.record("feed_end", copy=copy, end=end)
                return
            await asyncio.sleep(0.3)

    async def finish(self) -> None:
        """With no fault left, each key must get a final answer, and each feed reach the end."""
        began = now()
        try:
            async with asyncio.timeout(FINISH_LIMIT_S):
                while self.open:
                    await asyncio.gather(*(self.ask("pay", *it) for it in self.open.values()))
                    await asyncio.sleep(0.3)
                end = self.clients.log_length
                await asyncio.gather(*(self.finish_feed(it, end) for it in range(len(COPIES))))
        except TimeoutError:
            print(f"{'':9}the connectors have not finished", flush=True)
        self.clients.record("open_keys", keys=list(self.open), took_us=now() - began)
        await self.connectors.close()
