"""Sends the firms' orders, and reads holds, policies, supplies and debit counts."""

from itertools import pairwise
from typing import Any

from clients import Clients
from firm_orders import FirmOrders
from formats import address


class FirmClients:
    def __init__(self, clients: Clients) -> None:
        self.clients, self.orders, self.random = clients, clients.orders, clients.random
        self.mix = FirmOrders(clients.orders)

    def begin(self) -> None:
        for interval_s, work in [
            (0.2, self.submit),
            (0.2, self.read_policy),
            (0.2, self.read_hold),
            (0.5, self.read_supply),
            (0.5, self.read_debits),
        ]:
            self.clients.spawn(self.clients.every(interval_s, work))

    async def submit(self) -> None:
        await self.clients.submit(self.mix, count=12)

    async def get(self, kind: str, path: str, **fields: str) -> Any:
        """Records every answer, but gives only those of the honest."""
        node = self.clients.anyone()
        answer = await self.clients.get(kind, node, path, **fields)
        return None if node in self.clients.liars else answer

    async def get_earlier(self, latest: Any, kind: str, path: str, **fields: str) -> None:
        height = max(latest["height"] - self.random.randrange(90), 0)
        await self.get(kind, f"{path}&height={height}", **fields)

    async def read_policy(self) -> None:
        firm = self.random.choice(self.orders.firms)
        account = {"wallet": address(firm), "currency": "USD"}
        path = f"/v1/wallets/{address(firm)}/USD/settings"
        if latest := await self.get("settings", path, **account):
            self.orders.settings[firm] = latest
            await self.get_earlier(latest, "settings", f"{path}?signed=true", **account)

    async def read_hold(self) -> None:
        if self.mix.holds:
            name = self.mix.some_hold().id
            if latest := await self.get("hold", f"/v1/holds/{name}", id=name):
                await self.get_earlier(latest, "hold", f"/v1/holds/{name}?signed=true", id=name)

    async def read_supply(self) -> None:
        currency = self.random.choice(["USD", "MXN"])
        issuer = address(self.orders.issuers[currency])
        path = f"/v1/wallets/{issuer}/{currency}/balance?supply=true"
        if latest := await self.get("supply", path, currency=currency):
            await self.get_earlier(latest, "supply", path, currency=currency)

    async def read_debits(self) -> None:
        """The latest count, and the count before one of the newest debits."""
        account = {"wallet": address(self.mix.party(unfunded=10)), "currency": "USD"}
        path = f"/v1/wallets/{account['wallet']}/USD"
        await self.get("debits", f"{path}/balance?debits=true", **account)
        page = await self.get("debit_page", f"{path}/statement?debits=true&limit=20", **account)
        records = page["records"] if page else []
        if firsts := [it for it, older in pairwise(records) if older["height"] < it["height"]]:
            it = self.random.choice(firsts)
            query = f"debits=true&height={it['height'] - 1}&next={it['position']}"
            await self.get("debits", f"{path}/balance?{query}", **account)
