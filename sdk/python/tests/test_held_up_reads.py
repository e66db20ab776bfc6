"""A read that cannot succeed, while one validator asks its client to wait."""

import json
import time

import pytest
from test_one_liar import server, truth

from tidewater import Client, Endpoint, Unavailable

WAIT_S = 5


def test_one_liar_does_not_choose_how_long_a_failing_read_takes(localnet):
    genesis, asked_at = localnet.genesis, []

    def broken(path, body):
        return (500, [b""]) if "/balance" in path else truth(genesis.urls[0], path, body)

    def liar(path, body):
        if "/balance" in path:
            asked_at.append(time.monotonic())
            if len(asked_at) == 1:
                error = {"reason": "busy", "message": "wait", "retry_after_ms": WAIT_S * 1000}
                return 429, [json.dumps(error).encode()]
        return broken(path, body)

    with server(liar) as first, server(broken) as other:
        client = Client(genesis, list(map(Endpoint, genesis.members, [first, *[other] * 3])))
        with pytest.raises(Unavailable):
            client.balance(localnet.alice.address, "USD")
    waited_s = asked_at[-1] - asked_at[0]
    assert waited_s < WAIT_S, "it waited as long as the liar asked"
