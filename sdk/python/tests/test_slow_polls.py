"""A validator holds a read of the present for as long as its quorum's poll takes (C9)."""

import time
from contextlib import ExitStack
from functools import partial

from conftest import signed
from test_one_liar import server, truth

from tidewater import Client, Endpoint


def test_a_read_of_the_present_outwaits_a_slow_poll(localnet):
    def held(url, path, body):
        if path.endswith("/balance") or path.startswith("/v1/transfers/"):
            time.sleep(4)
        return truth(url, path, body)

    with ExitStack() as proxies:
        urls = [proxies.enter_context(server(partial(held, it))) for it in localnet.genesis.urls]
        endpoints = list(map(Endpoint, localnet.genesis.members, urls))
        receipt = localnet.client().submit(
            signed(localnet.client(), localnet.alice, localnet.bob, 1)
        )
        assert Client(localnet.genesis, endpoints).balance(localnet.bob.address, "USD").amount
        assert Client(localnet.genesis, endpoints).lookup(receipt.id)
