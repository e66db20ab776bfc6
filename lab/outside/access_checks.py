"""Reads with a credential that lists wallets, or with nothing, and judges who got an answer."""

from collections.abc import Iterator

from clients import Clients
from formats import address
from judge import Judge
from network import SPONSORED_TOKEN

WALLET_READS = ["USD/balance", "USD/settings", "USD/statement?limit=2", "book"]


async def ask_without_a_pass(clients: Clients) -> None:
    network, choice = clients.network, clients.random.choice
    wallet = choice([*network.sponsored_wallets, address(clients.orders.wallet()), None])
    path = f"/v1/wallets/{wallet}/{choice(WALLET_READS)}" if wallet else "/v1/log?from=0&limit=1"
    has_token = choice([True, True, False])
    headers = {"authorization": f"Bearer {SPONSORED_TOKEN}"} if has_token else {}
    event = await network.call(clients.anyone(), path, headers=headers)
    clients.record("access", **event, wallet=wallet, has_token=has_token)


def reads_are_private(judge: Judge) -> Iterator[str]:
    """A credential that lists wallets opens those and nothing else, and a stranger reads none."""
    listed = judge.events["sponsored"][0]["wallets"]
    for event in filter(judge.is_honest, judge.events["access"]):
        is_allowed = event["has_token"] and event["wallet"] in listed
        judge.seen["reads opened by a credential"] += event["status"] == 200
        judge.seen["reads forbidden to a credential"] += (
            event["has_token"] and event["status"] == 403
        )
        if event["status"] not in (0, 429, 503, 200 if is_allowed else 403):
            yield f"{event['node']} answered {event}"


def open_another_wallet(judge: Judge) -> None:
    forbidden = (it for it in judge.events["access"] if it["status"] == 403 and it["has_token"])
    next(forbidden)["status"] = 200


def shut_a_listed_wallet(judge: Judge) -> None:
    next(it for it in judge.events["access"] if it["status"] == 200)["status"] = 403


CHECKS = [reads_are_private]
TAMPERINGS = [(open_another_wallet, reads_are_private), (shut_a_listed_wallet, reads_are_private)]
