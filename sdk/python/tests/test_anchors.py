"""Version 2: receipts under seals and handovers, and the added parameters."""

import copy
import json
from pathlib import Path

import pytest
from conftest import ROOT, Localnet

from tidewater import (
    Client,
    Epochs,
    Genesis,
    HandoversNotSaved,
    InvalidProof,
    NeedsRenewal,
    Receipt,
)

ALL = json.loads((ROOT / "docs/vectors.json").read_bytes())
VECTORS, GENESIS = ALL["anchors"], Genesis(ALL["genesis"])
HANDOVERS, ID = VECTORS["handovers"], bytes.fromhex(VECTORS["id"])
RECEIPTS = {it["name"]: it["receipt"] for it in VECTORS["receipts"]}


def knowing(count: int) -> Epochs:
    epochs = Epochs(GENESIS)
    epochs.adopt(epochs.chain.extended(HANDOVERS[:count]))
    return epochs


def test_roots_and_added_parameters_are_in_the_hashes() -> None:
    assert [it.hex() for it in knowing(2).chain.hashes] == VECTORS["hashes"]
    other = Genesis(ALL["genesis"] | VECTORS["other_genesis"])
    assert other.hash.hex() == VECTORS["other_genesis_hash"]


@pytest.mark.parametrize("case", VECTORS["forged_handovers"], ids=lambda it: it["flaw"])
def test_a_forged_handover_is_refused(case: dict) -> None:
    with pytest.raises(InvalidProof):
        knowing(case["known"]).chain.extended([case["handover"]])


@pytest.mark.parametrize("case", VECTORS["receipts"], ids=lambda it: it["name"])
def test_each_receipt_gets_its_verdict(case: dict) -> None:
    epochs = knowing(case["known"])
    if case["verdict"] == "valid":
        receipt = Receipt.answered(case["receipt"], ID, epochs)
        assert receipt.proof == case["receipt"] | {"handovers": HANDOVERS[: case["known"]]}
        assert Receipt.verify(receipt.proof, ID, GENESIS) == receipt
        return
    with pytest.raises(InvalidProof) as raised:
        Receipt.verify(case["receipt"], ID, epochs)
    assert isinstance(raised.value, NeedsRenewal) == (case["verdict"] == "needs_renewal")
    with pytest.raises(InvalidProof):
        Receipt.answered(case["receipt"], ID, epochs)


def test_an_anchor_is_kept_without_a_liars_padding() -> None:
    padded = copy.deepcopy(RECEIPTS["under a seal"])
    padded["results"]["anchor"]["padding"] = padded["results"]["anchor"]["path"]["padding"] = "x"
    kept = Receipt.answered(padded, ID, knowing(1)).proof
    assert kept["results"] == RECEIPTS["under a seal"]["results"]


def test_handovers_are_kept_by_default_and_nothing_is_believed_until_then(tmp_path: Path) -> None:
    source, file = tmp_path / "genesis.json", tmp_path / f"handovers-{ALL['network']}.json"
    source.write_text(json.dumps(ALL["genesis"]))
    epochs = Client(Genesis.load(source)).epochs
    file.mkdir()
    epochs.adopt(knowing(2).chain)
    for name in ["signed", "under a handover"]:
        with pytest.raises(HandoversNotSaved):
            Receipt.answered(RECEIPTS[name], ID, epochs)
    file.rmdir()
    assert Receipt.answered(RECEIPTS["under a handover"], ID, epochs).applied
    assert Client(Genesis.load(source)).epochs.newest.epoch == 2
    saved = RECEIPTS["signed"] | {"handovers": HANDOVERS[:1]}
    assert Receipt.verify(saved, ID, GENESIS).applied
    with pytest.raises(NeedsRenewal):
        Receipt.verify(saved, ID, Genesis.load(source))


def test_a_client_finds_a_place_for_the_handovers_or_fails_at_its_start(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    source = tmp_path / "genesis.json"
    source.write_text(json.dumps(ALL["genesis"]))
    Client(Genesis.load(source)).epochs.adopt(knowing(1).chain)
    # Permissions would not stop the superuser.
    monkeypatch.setattr("os.access", lambda path, _: path != tmp_path)
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    for epoch in (1, 2):
        epochs = Client(Genesis.load(source)).epochs
        assert epochs.newest.epoch == epoch
        epochs.adopt(knowing(2).chain)
    assert len(list(tmp_path.glob("home/.local/state/tidewater/*"))) == 1

    monkeypatch.setenv("HOME", "/dev/null")
    with pytest.raises(HandoversNotSaved):
        Client(Genesis.load(source))
    assert Receipt.verify(RECEIPTS["signed"], ID, Genesis.load(source)).applied


def test_a_saved_receipt_is_renewed_once_and_then_outlasts_handovers(localnet: Localnet) -> None:
    client, alice = localnet.client(), localnet.alice
    saved = client.submit(client.order(alice, localnet.bob.address, "USD", 1).signed_by(alice))
    localnet.amend("--set", "cut_interval_ms=10000")
    later = localnet.client()
    renewed = later.resolve(saved.id)
    assert (saved.lasting, renewed.lasting) == (False, True)
    with pytest.raises(NeedsRenewal):
        Receipt.verify(saved.proof, saved.id, later.epochs)
    stranger = Epochs(localnet.genesis, localnet.folder / "none.json")
    assert Receipt.verify(saved.proof, saved.id, stranger) == renewed

    localnet.amend("--set", "cut_weight=30000")
    last = localnet.client()
    assert last.resolve(saved.id).epoch == 2
    assert Receipt.verify(renewed.proof, saved.id, last.epochs) == saved
