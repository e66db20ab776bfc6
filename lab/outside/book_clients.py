"""A third mix of orders: rivals that claim the same keys in books. They read those books too.

They hold no entries. Each key is claimed with heads that were read before anybody used it, so every
search is honest, and a key that is used twice is the ledger's fault.
"""

import formats
from clients import Clients
from firm_orders import FirmOrders
from formats import NOTE, PAY, address


class BookClients:
    def __init__(self, clients: Clients) -> None:
        self.clients, self.orders, self.random = clients, clients.orders, clients.random
        self.firms, orders = FirmOrders(clients.orders), clients.orders
        # The other mixes use these too: for plain transfers, new keys, policies and older claims.
        self.wallets: list[bytes] = orders.rich[18:22] + orders.poor[-2:] + orders.firms[:2]
        self.heads: dict[bytes, bytes] = {}
        self.keys: list[tuple[bytes, dict[bytes, bytes]]] = []

    def begin(self) -> None:
        self.clients.spawn(self.clients.every(0.2, self.submit))
        self.clients.spawn(self.clients.every(0.2, self.read_book))

    async def submit(self) -> None:
        if len(self.heads) == len(self.wallets):
            await self.clients.submit(self, count=6)

    async def read_book(self) -> None:
        wallet, node = self.random.choice(self.wallets), self.clients.anyone()
        path, name = f"/v1/wallets/{address(wallet)}/book", {"wallet": address(wallet)}
        told = await self.clients.get("book", node, f"{path}?signed=true", **name)
        if told and node not in self.clients.liars:
            listed = await self.clients.network.call(node, "/v1/handovers")
            handovers = listed["body"]["handovers"] if listed["status"] == 200 else []
            began = max((it["statement"]["last"]["timestamp"] for it in handovers), default=0)
            self.heads[wallet] = formats.head_in_epoch(bytes.fromhex(told["head"]), began)
            if end := told["count"]:
                query = f"{path}/entries?end={end}&height={told['height']}&limit=50"
                fields = {"end": end, "height": told["height"]}
                await self.clients.get("book_page", self.clients.anyone(), query, **name, **fields)

    def key(self) -> tuple[bytes, dict[bytes, bytes]]:
        """One in three has been used before, lately or long ago."""
        if self.keys and self.random.random() < 1 / 3:
            among = min(self.random.choice([10, 10, 100_000]), len(self.keys))
            return self.keys[-int(self.random.randint(1, among))]
        self.keys.append((b"BOOK-%011d" % len(self.keys), self.heads.copy()))
        return self.keys[-1]

    def draw(self) -> list[tuple[bytes, bool]]:
        """An order, and that its bytes are valid."""
        orders, (payer, group) = self.orders, self.random.sample(self.wallets, 2)
        (key, heads), (_, deadline, memo) = self.key(), orders.envelope()
        leg = payer, orders.wallet(), "USD", orders.amount()
        kind = self.random.choices(["plain", "short", "order", "group", "note"], [1, 5, 2, 2, 1])[0]
        if kind in ("plain", "short"):
            head = heads[payer] if kind == "short" else b""
            data = formats.unsigned_plain(orders.network, leg, key, deadline, memo, head)
            return [(orders.sign(data, [payer]), True)]
        signers = self.firms.signers_of(payer)
        claims = [(0, heads[payer], key)]
        if kind == "group":
            claims.append((len(signers), heads[group], key))
            signers += self.firms.signers_of(group)[:1]
        action = bytes([NOTE]) if kind == "note" else bytes([PAY]) + formats.legs_bytes([leg])
        data = formats.unsigned_order(orders.network, signers, action, key, deadline, memo, claims)
        return [(orders.sign(data, [it for _, it in signers]), True)]
