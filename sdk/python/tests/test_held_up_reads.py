"""A read that cannot succeed, while one validator asks its client to wait."""

import json
import time
from contextlib import ExitStack
from functools import partial

import pytest
from test_one_liar import server, truth

from tidewater import Client, Endpoint, Unavailable

WAIT_S = 5


def wait_for_the_liar_s(localnet, read):
    genesis, asked_at = localnet.genesis, []

    def broken(index, path, body):
        return (500, [b""]) if f"/{read}" in path else truth(genesis.urls[index], path, body)

    def liar(path, body):
        if f"/{read}" in path:
            asked_at.append(time.monotonic())
            if len(asked_at) == 1:
                error = {"reason": "busy", "message": "wait", "retry_after_ms": WAIT_S * 1000}
                return 429, [json.dumps(error).encode()]
        return broken(0, path, body)

    with ExitStack() as servers:
        answers = [liar, *(partial(broken, index) for index in (1, 2, 3))]
        urls = [servers.enter_context(server(it)) for it in answers]
        client = Client(genesis, list(map(Endpoint, genesis.members, urls)))
        with pytest.raises(Unavailable):
            getattr(client, read)(localnet.alice.address, "USD")
    return asked_at[-1] - asked_at[0]


def test_one_liar_does_not_choose_how_long_a_failing_read_takes(localnet):
    assert wait_for_the_liar_s(localnet, "balance") < WAIT_S, "it waited as long as the liar asked"


def test_one_liar_does_not_choose_how_long_a_failing_statement_takes(localnet):
    waited_s = wait_for_the_liar_s(localnet, "statement")
    assert waited_s < WAIT_S, "it waited as long as the liar asked"
