"""What the caller of an outbox hears while validators have room only for other transfers."""

import json
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack
from functools import partial
from unittest import mock

from conftest import Localnet, signed
from test_one_liar import Reply, server, truth
from test_outbox import invoice

from tidewater import Client, Endpoint, Outbox, Refused, Transfer, _pressure


def test_f16_an_outbox_tells_of_an_overload_before_the_deadline(localnet: Localnet) -> None:
    order, refused = invoice(localnet, "EXCESS", 1, 20), list[bytes]()

    def answer(url: str, path: str, body: bytes) -> Reply:
        if not any(it in body for it in refused):
            return truth(url, path, body)
        busy = {"status": "refused", "refusal": {"reason": "busy", "retry_after_ms": 10}}
        return 200, [json.dumps({"answers": [busy]}).encode()]

    def sign(transfer: Transfer) -> Transfer:
        transfer = transfer.signed_by(localnet.alice)
        refused.append(transfer.data.hex().encode())
        return transfer

    impatient = mock.patch.object(_pressure, "_PATIENCE_S", 1)
    with impatient, ExitStack() as servers, ThreadPoolExecutor() as threads:
        urls = [servers.enter_context(server(partial(answer, it))) for it in localnet.genesis.urls]
        only = [Endpoint(*it) for it in zip(localnet.genesis.members, urls, strict=True)]
        client = Client(localnet.genesis, only, only_listed=True)
        paying = threads.submit(Outbox(client, localnet.folder / "excess").submit, order, sign)
        while not paying.done():
            client.submit(signed(client, localnet.alice, localnet.bob, 1))
            wait([paying], 0.2)
    assert refused and isinstance(paying.exception(), Refused), paying.exception()
    assert paying.exception().reason == "busy"
