"""The chain of handovers: its vectors, and a real network that changes its committee."""

import copy
import json
import os
import time
import tracemalloc
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any
from unittest import mock

import pytest
import urllib3
from conftest import Localnet, signed
from test_client import BOBS_BALANCE, liar
from test_one_liar import Reply, server, truth
from test_vectors import GENESIS, VECTORS

from tidewater import (
    Client,
    Endpoint,
    Epochs,
    Forgery,
    InvalidProof,
    Leg,
    Order,
    Pay,
    Receipt,
    Refused,
    Unavailable,
    Wallet,
)
from tidewater._roster import Roster
from tidewater.committee import Committee
from tidewater.endpoint import Connection
from tidewater.epochs import Chain, handover_statement

CHAIN = VECTORS["epochs"]
HANDOVERS, ID = [it["handover"] for it in CHAIN["handovers"]], bytes.fromhex(CHAIN["id"])


def test_each_handover_has_its_bytes_and_its_hash() -> None:
    chain = Chain(GENESIS.committee).extended(HANDOVERS)
    for vector, ending, hash in zip(
        CHAIN["handovers"], chain.committees, chain.hashes, strict=False
    ):
        message = ending.message(handover_statement(vector["handover"]["statement"]))
        assert (message.hex(), hash.hex()) == (vector["message"], vector["hash"])
    assert (chain.newest.quorum, chain.newest.max_deadline_ahead_s) == (4, 20)


@pytest.mark.parametrize("vector", CHAIN["forged_second_handovers"], ids=lambda it: it["flaw"])
def test_forged_handover(vector: Any) -> None:
    with pytest.raises(InvalidProof):
        Chain(GENESIS.committee).extended([HANDOVERS[0], vector["handover"]])


def test_a_liar_can_add_nothing_to_a_handover_that_will_be_saved() -> None:
    handover = copy.deepcopy(HANDOVERS[0])
    holders = [handover]
    while holders:
        holder = holders.pop()
        values = holder.values() if isinstance(holder, dict) else holder
        holders += [it for it in values if isinstance(it, dict | list)]
        if isinstance(holder, dict):
            holder["padding"] = 0
            with pytest.raises(InvalidProof):
                Chain(GENESIS.committee).extended([handover])
            del holder["padding"]


def test_a_handover_that_java_could_not_read_is_not_saved() -> None:
    handover = copy.deepcopy(HANDOVERS[0])
    rules = handover["statement"]["configuration"]["currencies"][0]
    rules["reserve"] = rules["reserve"].zfill(20)
    assert Chain(GENESIS.committee).extended([handover]).newest.epoch == 1
    rules["reserve"] = rules["reserve"].zfill(21)
    with pytest.raises(InvalidProof):
        Chain(GENESIS.committee).extended([handover])


def test_two_valid_handovers_for_one_epoch_stop_the_client_and_are_kept(tmp_path: Path) -> None:
    chains = [HANDOVERS, CHAIN["rival_handovers"]]
    truth, fork = (Chain(GENESIS.committee).extended(it) for it in chains)
    sure = Epochs(GENESIS, trusted_handover=truth.hashes[1])
    sure.adopt(truth)
    sure.adopt(fork)
    assert sure.judge_of(2) is truth.newest
    for is_one_process in (True, False):
        first = Epochs(GENESIS, file := tmp_path / f"handovers-{is_one_process}")
        second = first if is_one_process else Epochs(GENESIS, file)
        first.adopt(truth)
        with pytest.raises(Forgery):
            second.adopt(fork)
        with pytest.raises(Forgery):
            second.judge_of(second.newest.epoch)
        with pytest.raises(Forgery):
            Receipt.verify(CHAIN["saved_receipts"][0], ID, second)
        with pytest.raises(Forgery) as kept:
            Epochs(GENESIS, file)
        assert [it["handovers"] for it in kept.value.evidence["chains"]] == chains


def test_a_new_client_compares_the_chains_that_validators_show() -> None:
    def showing(handovers: list[Any]) -> Any:
        return liar(lambda _: {"epoch": 1, "handovers": handovers[:1]})

    with showing(HANDOVERS) as (one, _), showing(CHAIN["rival_handovers"]) as (other, _):
        endpoints = list(map(Endpoint, GENESIS.members[1:], [one, other]))
        client = Client(GENESIS, endpoints, only_listed=True)
        # On a busy machine the second chain may come after the first call has failed.
        with pytest.raises(Forgery):
            for _ in range(100):
                with suppress(Unavailable):
                    client.lookup(ID)
                time.sleep(0.1)


def test_chains_that_end_with_the_same_handover_are_compared_too() -> None:
    def showing(handovers: list[Any]) -> Any:
        status = {"epoch": 2, "handover": Epochs(GENESIS).chain.extended(handovers).hashes[1].hex()}
        return liar(lambda path: status | {"handovers": handovers[path.endswith("after=1") :]})

    with showing(HANDOVERS) as (one, _), showing(CHAIN["forged_past"]["handovers"]) as (other, _):
        endpoints = list(map(Endpoint, GENESIS.members[1:], [one, other]))
        client = Client(GENESIS, endpoints, only_listed=True)
        with pytest.raises(Forgery):
            for _ in range(100):
                with suppress(Unavailable):
                    client.lookup(ID)
                time.sleep(0.1)


def test_a_forged_chain_that_is_shorter_than_the_true_one_is_compared_too() -> None:
    """The liar is first, and the true second handover does not follow the one that it gives."""

    def honest(path: str) -> Any:
        time.sleep(0.5 * path.endswith("status"))
        return {"epoch": 2, "handovers": HANDOVERS[path.endswith("after=1") :]}

    forged = {"epoch": 1, "handovers": CHAIN["rival_handovers"]}
    with liar(honest) as (one, _), liar(lambda _: forged) as (other, _):
        endpoints = list(map(Endpoint, GENESIS.members[1:], [one, other]))
        client = Client(GENESIS, endpoints, only_listed=True)
        with pytest.raises(Forgery):
            for _ in range(100):
                with suppress(Unavailable):
                    client.lookup(ID)
                time.sleep(0.1)


def test_a_handover_that_is_learned_between_refreshes_is_compared_too() -> None:
    said = {"epoch": 0, "handovers": HANDOVERS[:1]}
    with liar(lambda _: said) as (honest, _):
        client = Client(GENESIS, [Endpoint(GENESIS.members[1], honest)], only_listed=True)
        client.currency("USD")
        said["epoch"] = 1
        # As when a liar's receipt is the first news of the epoch.
        client.epochs.adopt(client.epochs.chain.extended(CHAIN["rival_handovers"]))
        with pytest.raises(Forgery):
            for _ in range(100):
                with suppress(Unavailable):
                    client.lookup(ID)
                time.sleep(0.1)


def test_a_client_that_took_a_forged_chain_stops_when_it_hears_the_true_one_later() -> None:
    epochs = Epochs(GENESIS)
    epochs.adopt(epochs.chain.extended(CHAIN["rival_handovers"]))
    with liar(lambda _: {"epoch": 1, "handovers": HANDOVERS[:1]}) as (honest, _):
        client = Client(epochs, [Endpoint(GENESIS.members[1], honest)], only_listed=True)
        with pytest.raises(Forgery):
            client.lookup(ID)


def test_it_takes_more_than_f_members_to_dispute_the_handover_that_names_them() -> None:
    epochs = Epochs(GENESIS)
    epochs.adopt(epochs.chain.extended(HANDOVERS[:1]))
    said = {"epoch": 1, "handover": epochs.chain.hashes[0].hex()}
    forged = {"epoch": 1, "handovers": CHAIN["rival_handovers"]}
    with (
        liar(lambda _: said) as (honest, _),
        liar(lambda _: forged) as (thief, _),
        liar(lambda _: {}) as (broken, _),
    ):

        def refresh(*urls: str) -> None:
            # One fails, so a refresh waits for each of the others.
            epochs.newest.urls.update(zip(epochs.newest.urls, [broken, *urls], strict=True))
            roster = Roster(epochs, [], False, [], None)
            for _ in range(10):
                roster.refresh()
            epochs.check_no_forgery()

        refresh(thief, honest, honest)
        with pytest.raises(Forgery):
            refresh(thief, thief, honest)


def test_the_comparison_does_not_wait_for_the_clients_next_call() -> None:
    forged = {"handovers": CHAIN["rival_handovers"]}
    said = {"epoch": 1, "handovers": HANDOVERS[:1]}
    with liar(lambda _: said) as (honest, _), liar(lambda _: forged) as (thief, _):
        roster = Roster(Epochs(GENESIS), [Endpoint(GENESIS.members[1], honest)], True, [], None)
        roster.line()
        with pytest.raises(Forgery):
            # As for a receipt of the forged epoch, with which a submission ends.
            roster.reach(Connection(Endpoint("", thief)), 1)
            for _ in range(300):
                roster.epochs.check_no_forgery()
                time.sleep(0.1)


def test_a_client_compares_although_another_has_just_replaced_its_committee() -> None:
    epochs, said = Epochs(GENESIS), {"epoch": 1, "handovers": HANDOVERS[:1]}
    with liar(lambda _: said) as (honest, _):
        first, second = (
            Roster(epochs, [Endpoint(GENESIS.members[1], url)], True, [], None)
            for url in ("http://127.0.0.1:1", honest)
        )
        first.line()
        second.line()
        epochs.adopt(epochs.chain.extended(CHAIN["rival_handovers"]))
        first.line()
        with pytest.raises(Forgery):
            second.line()
            for _ in range(300):
                epochs.check_no_forgery()
                time.sleep(0.1)


@pytest.mark.parametrize("later_s", [61, -3600])
def test_an_idle_client_does_not_ask_a_committee_that_another_has_replaced(later_s: int) -> None:
    epochs, forged = Epochs(GENESIS), {"epoch": 1, "handovers": CHAIN["rival_handovers"]}
    with liar(lambda _: forged) as (thief, asked):
        idle, busy = (
            Roster(epochs, [Endpoint(GENESIS.members[1], url)], True, [], None)
            for url in (thief, "http://127.0.0.1:1")
        )
        idle.line()
        busy.line()
        epochs.adopt(epochs.chain.extended(HANDOVERS[:1]))
        busy.line()
        with mock.patch("tidewater.epochs.time", lambda: time.time() + later_s):
            idle.line()
        time.sleep(1)  # Time for the thief to answer, had it been asked.
        epochs.check_no_forgery()
        assert not asked


def test_a_saved_receipt_needs_its_handovers() -> None:
    trusting = Epochs(GENESIS, trusted_handover=bytes.fromhex(CHAIN["handovers"][1]["hash"]))
    for epoch, receipt in enumerate(CHAIN["saved_receipts"], 1):
        saved = receipt | {"handovers": HANDOVERS}
        assert Receipt.verify(saved, ID, trusting).epoch == epoch
        with pytest.raises(InvalidProof, match="missing"):
            Receipt.verify(receipt, ID, GENESIS)
        with pytest.raises(InvalidProof, match="trusted"):
            Receipt.verify(saved, ID, Epochs(GENESIS, trusted_handover=bytes(32)))


def test_a_true_receipt_is_not_called_invalid_by_a_holder_of_a_lost_handover(tmp_path) -> None:
    lost = tmp_path / "lost.json"
    lost.write_text(json.dumps({"handovers": CHAIN["rival_handovers"]}))
    misled = Epochs(GENESIS, lost)
    for receipt in CHAIN["saved_receipts"]:
        with pytest.raises(Forgery, match="begin epoch 1"):
            Receipt.verify(receipt | {"handovers": HANDOVERS}, ID, misled)
    misled.check_no_forgery()
    assert list(tmp_path.iterdir()) == [lost]
    sure = Epochs(GENESIS, lost, misled.chain.hashes[0])
    with pytest.raises(InvalidProof, match="trusted"):
        Receipt.verify(receipt | {"handovers": HANDOVERS}, ID, sure)


def test_a_trusted_handover_rules_out_a_forged_past() -> None:
    past, truth = CHAIN["forged_past"], Epochs(GENESIS).chain.extended(HANDOVERS)
    saved, id = past["receipt"] | {"handovers": past["handovers"]}, bytes.fromhex(past["id"])
    assert Receipt.verify(saved, id, GENESIS).applied, "genesis alone cannot tell"
    with pytest.raises(InvalidProof, match="trusted"):
        Receipt.verify(saved, id, Epochs(GENESIS, trusted_handover=truth.hashes[1]))


@pytest.mark.parametrize("vector", CHAIN["forged_receipts"], ids=lambda it: it["flaw"])
def test_forged_receipt_with_true_handovers(vector: Any) -> None:
    id = bytes.fromhex(vector["id"])
    with pytest.raises(InvalidProof):
        Receipt.verify(vector["receipt"] | {"handovers": HANDOVERS}, id, GENESIS)


def test_transfers_in_flight_are_paid_once_when_the_preferred_validator_leaves(
    localnet: Localnet,
) -> None:
    client, alice, bob = localnet.client(), localnet.alice, localnet.bob
    log, receipts = localnet.client().follow(1), [client.submit(signed(client, alice, bob, 1))]
    assert next(log).receipt == receipts[0]
    with ThreadPoolExecutor() as threads:
        amending = threads.submit(localnet.amend, "--remove", "validator-0")
        while receipts[-1].epoch == 0:
            assert not (amending.done() and amending.exception())
            receipts.append(client.submit(signed(client, alice, bob, 1)))
    assert client.balance(bob.address, "USD").amount == BOBS_BALANCE + len(receipts)
    assert len(client.statement(bob.address, "USD").lines) == 1 + len(receipts)
    followed = (it.receipt for it in log if it.transfer.order.legs)
    assert [next(followed) for _ in receipts[1:]] == receipts[1:]

    first, again = receipts[0], client.resolve(receipts[0].id)
    assert (first.epoch, again.epoch) == (0, 1)
    stranger = Epochs(localnet.genesis, localnet.folder / "none.json")
    for saved in (first, again):
        assert Receipt.verify(json.loads(json.dumps(saved.proof)), first.id, stranger) == first


def test_a_new_clients_first_order_is_within_a_limit_that_was_lowered(localnet: Localnet) -> None:
    localnet.amend("--set", "max_deadline_ahead_ms=10000")
    order = localnet.client().order(localnet.alice, localnet.bob.address, "USD", 1)
    assert order.deadline_us / 1e6 <= time.time() + 10


def test_a_validator_that_hides_the_handover_is_not_believed(localnet: Localnet) -> None:
    first = next(localnet.client().follow(0))
    localnet.amend("--set", "max_clock_skew_ms=900")

    def answer(path: str) -> Any:
        said = urllib3.request("GET", localnet.genesis.urls[0] + path).json()
        return said | {"epoch": 0, "receipt": first.receipt.proof}

    with liar(answer) as (url, asked):
        assert localnet.client(url).resolve(first.transfer.id).epoch == 1
        assert any("/transfers/" in path for path in asked)


def test_a_seed_a_trusted_hash_and_a_later_currency(localnet: Localnet) -> None:
    client, genesis, bob = localnet.client(), localnet.genesis, localnet.bob
    recovery = localnet.run("wallet", "new", "recovery.key").strip()
    localnet.run("wallet", "new", "issuer.key")
    options = f"--exponent 2 --reserve 1.00 --issuer issuer.key --recovery-key {recovery} --out eur"
    localnet.run("governance", "currency", "EUR", *options.split())
    issuer = Wallet.load(localnet.folder / "issuer.key")
    deadline_us = client.order(issuer, bob.address, "USD", 1).deadline_us
    pay = Pay((Leg(issuer.address, bob.address, "EUR", 500),))
    order = Order(
        network=genesis.network, signers=(issuer.party,), action=pay, deadline_us=deadline_us
    )
    with pytest.raises(Refused, match="unknown_currency") as refused:
        client.submit(order.signed_by(issuer))
    assert not refused.value.is_permanent
    localnet.amend("--add-currency", "eur")
    assert client.currency("EUR").exponent == 2
    assert client.submit(order.signed_by(issuer)).applied, "the very bytes that were refused"

    file = localnet.folder / "handovers.json"
    with pytest.raises(Unavailable, match="trusted"):
        Client(Epochs(genesis, file, bytes(32))).balance(bob.address, "USD")
    gone = [Endpoint(member, "http://127.0.0.1:9") for member in genesis.members]
    epochs = Epochs(genesis, file, client.epochs.chain.hashes[0])
    assert Client(epochs, gone, seeds=genesis.urls[1:2]).currency("EUR").exponent == 2
    assert Epochs(genesis, file).newest.epoch == 1

    # Other threads must not see a handover that is not saved yet: their program may end first.
    saving, seen = Epochs(genesis, localnet.folder / "other.json"), []
    with mock.patch("os.fsync", lambda it: seen.append((saving.newest.epoch, os.path.isfile(it)))):
        saving.adopt(epochs.chain)
    assert (seen[0], set(seen[1:]), saving.newest.epoch) == ((0, True), {(0, False)}, 1)
    arguments = ["balance", bob.address, "--currency", "EUR", "--handovers", str(file)]
    assert localnet.run(*arguments).startswith("5.00 EUR")


def test_signers_whose_hashes_collide_cost_no_time() -> None:
    """A set of them takes ten seconds, in which no thread runs. An answer can hold more."""
    colliding = {"signers": [number * (2**61 - 1) for number in range(30_000)]}
    receipt, began = VECTORS["receipts"][0]["receipt"], time.thread_time()
    id = bytes.fromhex(receipt["inclusion"]["entry"]["id"])
    with pytest.raises(InvalidProof):
        Receipt.verify(receipt | {"results": receipt["results"] | colliding}, id, GENESIS)
    with pytest.raises(InvalidProof):
        Chain(GENESIS.committee).extended([HANDOVERS[0] | colliding])
    assert time.thread_time() - began < 2


def test_a_false_handover_or_receipt_leaves_nothing_in_memory_and_takes_little() -> None:
    handover, receipt = copy.deepcopy((HANDOVERS[0], VECTORS["receipts"][0]["receipt"]))
    entry, megabyte = receipt["inclusion"]["entry"], "x" * 10**6
    entry["outcome"] = {"rejected": "frozen", "leg": megabyte}
    tracemalloc.start()
    try:
        for number in range(40):
            handover["statement"]["configuration"]["validators"][0]["name"] = f"{megabyte}{number}"
            with suppress(InvalidProof):
                Chain(GENESIS.committee).extended([handover])
        with suppress(InvalidProof):
            Receipt.verify(receipt, bytes.fromhex(entry["id"]), GENESIS)
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < 20 * len(megabyte)


def publish_a_dead_url(localnet: Localnet) -> Epochs:
    """Validator 3 stays where it was."""
    member, keys = localnet.genesis.members[3], "localnet/validator-3"
    nowhere = "http://127.0.0.1:1"
    entry = ["--member", "validator-3", "--keys", f"{keys}/validator.key"]
    localnet.run("governance", "change-keys", *entry, "--client-url", nowhere, "--out", "move")
    localnet.run("governance", "sign", "move", "--key", f"{keys}/governance.key", "--out", "signed")
    localnet.run("governance", "submit", "move", "signed")
    localnet.run("governance", "wait", "move")
    epochs = (first := localnet.client()).epochs
    while epochs.newest.urls[member] != nowhere:
        first.submit(signed(first, localnet.alice, localnet.bob, 1))
    return epochs


def test_k4_a_height_from_a_former_url_needs_the_members_signature(localnet: Localnet) -> None:
    """Otherwise, with one liar, whoever holds that URL now could choose it."""
    epochs, members = publish_a_dead_url(localnet), localnet.genesis.members

    def read() -> None:
        client = Client(epochs, [Endpoint(members[it]) for it in (3, 2)], only_listed=True)
        client.balance(localnet.bob.address, "USD")

    def ask(path: str, index: int = 3) -> Any:
        url = localnet.genesis.urls[index].rstrip("/")
        return Connection(Endpoint("", url)).call_patiently(path.removeprefix("/v1/"))

    def read_through(latest: Callable[[str], Any]) -> None:
        """Only the question for the latest balance is not passed on as it is."""

        def answer(path: str) -> Any:
            return latest(path) if "/balance" in path and "height=" not in path else ask(path)

        def former_urls(_: Committee, member: str, earlier: Any) -> list[str]:
            return [url] if member == members[3] else []

        with liar(answer) as (url, _), mock.patch.object(Committee, "former_urls", former_urls):
            read()

    read()
    heard: list[Any] = []

    def honestly(path: str) -> Any:
        heard.append(ask(path))
        return heard[-1]

    read_through(honestly)
    lies: list[Callable[[str], Any]] = [
        lambda _: heard[0],
        lambda path: (it := ask(path)) | {"height": it["height"] - 1},
        lambda path: ask(path, 2),
        lambda path: ask(path.split("?")[0]),
        lambda path: ask(path.split("?")[0] + "?signed=true"),
    ]
    for lie in lies:
        with pytest.raises(Unavailable):
            read_through(lie)


def test_k4_a_liar_at_a_former_url_cannot_make_a_paid_transfer_refused(localnet: Localnet) -> None:
    """Validator 0 lies, and holds the former URL of validator 3. It passes the transfer on."""
    epochs, members = publish_a_dead_url(localnet), localnet.genesis.members
    lies = [{"answers": [{"status": "refused", "refusal": {"reason": "unknown_sender"}}]}] * 2

    def answer(path: str, body: bytes) -> Reply:
        said = truth(localnet.genesis.urls[0], path, body)
        return (200, [json.dumps(lies.pop()).encode()]) if body and lies else said

    with server(answer) as url, mock.patch.object(Committee, "former_urls", return_value=[url]):
        client = Client(epochs, [Endpoint(members[3]), Endpoint(members[0], url)], only_listed=True)
        assert client.submit(signed(client, localnet.alice, localnet.bob, 1)).applied
    assert not lies


def test_a_member_is_reached_at_its_former_url_and_without_its_token(localnet: Localnet) -> None:
    epochs, member = publish_a_dead_url(localnet), localnet.genesis.members[3]
    # The validator knows no such token, and would refuse a call that carried it.
    client = Client(epochs, [Endpoint(member, token="secret")], only_listed=True)
    assert client.submit(signed(client, localnet.alice, localnet.bob, 1)).applied
