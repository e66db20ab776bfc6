"""Validators that are busy, and the caller who must learn of it."""

import json
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest
from conftest import Localnet, signed
from test_one_liar import Reply, server, truth

from tidewater import Client, Endpoint, Receipt, Refused, Transfer, _pressure, _window
from tidewater._overload import Overload
from tidewater._pace import Race
from tidewater._pressure import Pressure
from tidewater._submission import Submission
from tidewater.endpoint import CallFailed, Connection, read_is_over


def test_a_client_over_its_limit_waits_as_long_as_it_is_asked_to_up_to_a_minute() -> None:
    declined = mock.patch.object(Connection, "call", side_effect=CallFailed("over its limit", 25))
    with declined, mock.patch("tidewater.endpoint.read_is_over") as is_over:
        is_over.get().wait.return_value = False
        with pytest.raises(CallFailed):
            Connection(Endpoint("", "")).call_patiently("status")
    assert [it.args[0] for it in is_over.get().wait.call_args_list] == [25, 25, 10, 0.1]


def test_the_end_of_a_statement_ends_those_waits() -> None:
    roster = mock.Mock(line=lambda: [None], ask=lambda ask, connection: ask(connection))
    assert Race(roster).run(lambda *_: read_is_over.get()).is_set()


def test_a_busy_validator_is_left_alone_and_the_caller_waits(localnet: Localnet) -> None:
    calls: list[float] = []
    made: list[Transfer] = []
    has_room, signer = threading.Event(), localnet.client()

    def answer(path: str, body: bytes) -> Reply:
        if not body or has_room.is_set():
            return truth(localnet.genesis.urls[0], path, body)
        calls.append(time.monotonic())
        return 503, [json.dumps({"message": "busy", "retry_after_ms": 1000}).encode()]

    def transfers() -> Iterator[Transfer]:
        for _ in range(20):
            made.append(signed(signer, localnet.alice, localnet.bob, 1, 55))
            yield made[-1]

    small = mock.patch.multiple(_window, GROUP_SIZE=2, _GROUPS_AT_ONCE=2)
    with small, server(answer) as url, ThreadPoolExecutor() as threads:
        only = [Endpoint(localnet.genesis.members[0], url)]
        client = Client(localnet.genesis, only, only_listed=True)
        results = threads.submit(client.submit_many, transfers())
        while len(calls) < 5 and not results.done():
            time.sleep(0.05)
        taken = len(made)
        has_room.set()
        assert [type(it) for it in results.result()] == [Receipt] * 20
    assert taken <= 7
    assert calls[4] - calls[0] >= 2


def test_f16_a_transfer_that_is_passed_over_ends_as_busy_in_time_to_send_it_again(
    localnet: Localnet,
) -> None:
    has_room, signer = threading.Event(), localnet.client()
    excess = signed(signer, localnet.alice, localnet.bob, 1, 40)

    def answer(path: str, body: bytes) -> Reply:
        if excess.data.hex().encode() in body and not has_room.is_set():
            refusal = {"reason": "busy", "retry_after_ms": 10}
            return 200, [
                json.dumps({"answers": [{"status": "refused", "refusal": refusal}]}).encode()
            ]
        return truth(localnet.genesis.urls[0], path, body)

    impatient = mock.patch.object(_pressure, "_PATIENCE_S", 1, create=True)
    with impatient, server(answer) as url, ThreadPoolExecutor() as threads:
        only = [Endpoint(localnet.genesis.members[0], url)]
        client = Client(localnet.genesis, only, only_listed=True)
        results = threads.submit(client.submit_many, [excess])
        while not results.done():
            client.submit(signed(signer, localnet.alice, localnet.bob, 1))
        [result] = results.result()
        assert isinstance(result, Refused) and (result.reason, result.is_permanent) == (
            "busy",
            False,
        )
        has_room.set()
        assert client.submit(excess).applied


def test_f16_in_a_lasting_overload_the_excess_does_not_wait(localnet: Localnet) -> None:
    signer, excess = localnet.client(), list[Transfer]()

    def answer(path: str, body: bytes) -> Reply:
        if any(it.data.hex().encode() in body for it in list(excess)):
            return 503, [json.dumps({"message": "busy", "retry_after_ms": 1}).encode()]
        return truth(localnet.genesis.urls[0], path, body)

    patient = mock.patch.object(_pressure, "_PATIENCE_S", 1000)
    with patient, server(answer) as url, ThreadPoolExecutor(2000) as threads:
        only = [Endpoint(localnet.genesis.members[0], url)]
        client, calls = Client(localnet.genesis, only, only_listed=True), []
        while not any(it.done() and it.exception() for it in calls):
            made = [signed(signer, localnet.alice, localnet.bob, 1) for _ in range(3)]
            excess += made[1:]
            calls += [threads.submit(client.submit, it) for it in made]
            time.sleep(0.2)
        refused = next(it.exception() for it in calls if it.done() and it.exception())
        last = excess[-1]
        excess.clear()
    assert isinstance(refused, Refused) and refused.reason == "busy"
    assert signer.submit(last).applied


def test_f16_neither_one_burst_nor_a_spell_of_low_capacity_is_an_overload() -> None:
    def ends_overloaded(seconds: list[tuple[int, int, bool]]) -> bool:
        overload = Overload(0)
        for now, (handed_in, receipts, is_crowded) in enumerate([(100, 100, False), *seconds], 1):
            overload.handed_in, overload.receipts = handed_in, receipts
            overload.end_second(now, is_crowded)
        return overload.is_on

    assert ends_overloaded([(200, 100, True)] * 3)
    assert not ends_overloaded([(5000, 100, True)] * 2 + [(100, 100, True)])
    assert not ends_overloaded([(100, 0, True)] * 30 + [(100, 10, True)] * 10)
    assert ends_overloaded([(100, 10, True)] * 20)
    assert not ends_overloaded([(200, 100, True)] * 60 + [(100, 100, True)] * 4)


def test_a_transfer_is_sent_no_more_once_enough_call_it_too_late(localnet: Localnet) -> None:
    calls: list[bytes] = []

    def answer(path: str, body: bytes) -> Reply:
        if not body:
            return truth(localnet.genesis.urls[0], path)
        calls.append(body)
        refused = {"status": "refused", "refusal": {"reason": "deadline_passed"}}
        return 200, [json.dumps({"answers": [refused]}).encode()]

    with server(answer) as url:
        only = [Endpoint(localnet.genesis.members[0], url)]
        client = Client(localnet.genesis, only, only_listed=True)
        transfer = signed(client, localnet.alice, localnet.bob, 1)
        assert (Submission([transfer], client._accounts).run(), len(calls)) == ({}, 1)


def test_repeats_wait_once_their_budget_is_spent() -> None:
    with mock.patch("time.monotonic", return_value=0):
        pressure = Pressure()
        assert [pressure.spend_repeat() for _ in range(101)] == [0] * 100 + [0.05]
        pressure.refund_repeat()
        assert pressure.spend_repeat() == 0.05
