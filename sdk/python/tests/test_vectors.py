"""The same vectors that pin the Rust code."""

import copy
import json
import time
from dataclasses import replace
from functools import partial
from typing import Any

import pytest
from conftest import ROOT

from tidewater import (
    Balance,
    Currency,
    Genesis,
    HoldStatus,
    InvalidProof,
    Leg,
    Order,
    Outcome,
    Pay,
    Receipt,
    Record,
    Settings,
    Statement,
    Transfer,
    Wallet,
    address,
    address_bytes,
    reference,
)
from tidewater.proofs import Supply, expired_statement, leaf, results_statement
from tidewater.statement import with_misdated
from tidewater.transfer import reference_text

VECTORS = json.loads((ROOT / "docs/vectors.json").read_bytes())
GENESIS = Genesis(VECTORS["genesis"])
HOLDS = VECTORS["holds"]


def test_genesis_hash() -> None:
    assert GENESIS.hash.hex() == VECTORS["genesis_hash"]
    assert GENESIS.network.hex() == VECTORS["network"]


def test_a_key_without_its_proof_of_possession_is_refused() -> None:
    document = copy.deepcopy(VECTORS["genesis"])
    first, second = document["validators"][:2]
    first["proof_of_possession"] = second["proof_of_possession"]
    with pytest.raises(InvalidProof, match="bank-0"):
        Genesis(document)


@pytest.mark.parametrize("vector", VECTORS["transfers"])
def test_transfer(vector: Any) -> None:
    wallet = Wallet(bytes.fromhex(vector["seed"]))
    order = Order(
        network=GENESIS.network,
        signers=(wallet.party,),
        action=Pay(
            (Leg(wallet.address, vector["payee"], vector["currency"], int(vector["amount"])),)
        ),
        reference=bytes.fromhex(vector["reference"]),
        deadline_us=vector["deadline"],
        memo=bytes.fromhex(vector["memo"]),
    )
    transfer = order.signed_by(wallet)
    assert (transfer.data.hex(), transfer.id.hex()) == (vector["bytes"], vector["id"])
    assert Transfer(transfer.data).order == order
    with pytest.raises(ValueError):
        Transfer(transfer.data + b"\0")


def test_receipts() -> None:
    outcomes = []
    for vector, transfer in zip(VECTORS["receipts"], VECTORS["transfers"], strict=True):
        receipt = Receipt.verify(vector["receipt"], bytes.fromhex(transfer["id"]), GENESIS)
        assert (
            leaf(receipt.id, receipt.position, receipt.outcome, receipt.leg).hex() == vector["leaf"]
        )
        statement = results_statement(vector["receipt"]["results"]["statement"])
        assert GENESIS.committee.message(statement).hex() == vector["message"]
        outcomes.append(receipt.outcome)
    rejections = [Outcome.INSUFFICIENT_FUNDS, Outcome.BELOW_RESERVE]
    assert outcomes == [Outcome.APPLIED, *rejections]


@pytest.mark.parametrize("vector", VECTORS["forged_receipts"], ids=lambda vector: vector["flaw"])
def test_forged_receipt(vector: Any) -> None:
    with pytest.raises(InvalidProof):
        Receipt.verify(vector["receipt"], bytes.fromhex(vector["id"]), GENESIS)


def test_no_field_of_a_receipt_can_be_replaced_with_junk() -> None:
    proof, id = copy.deepcopy(VECTORS["receipts"][1]["receipt"]), VECTORS["transfers"][1]["id"]
    holders = [proof]
    while holders:
        holder = holders.pop()
        for key, genuine in list(holder.items() if isinstance(holder, dict) else enumerate(holder)):
            holders += [genuine] if isinstance(genuine, dict | list) else []
            for holder[key] in [None, -1, 2**64, 0.5, "", "zz", [], {}]:
                with pytest.raises(InvalidProof):
                    Receipt.verify(proof, bytes.fromhex(id), GENESIS)
            holder[key] = genuine
    assert Receipt.verify(proof, bytes.fromhex(id), GENESIS)


def test_a_period_is_several_stretches_of_the_log_once_dates_have_gone_back() -> None:
    vector, usd, records = VECTORS["dates"], GENESIS.committee.currencies["USD"], []
    signed = vector["balance"]["certified"]["statement"]
    balance = Balance.read(signed["wallet"], "USD", signed)
    assert GENESIS.committee.message(balance.statement()).hex() == vector["balance"]["message"]
    for line in vector["records"]:
        transfer = Transfer(bytes.fromhex(line["transfer"]["bytes"]))
        saved = Receipt.verify(line["receipt"], transfer.id, GENESIS).proof
        records.append(Record(transfer, Receipt.verify(saved, transfer.id, GENESIS)))
    assert records[2].receipt.date_us == balance.date_us == signed["date"]
    for period in vector["periods"]:
        statement = Statement.of(usd, balance, records, period["since"], period["until"])
        shown = json.loads(statement.to_json())
        assert [line["position"] for line in shown["lines"]] == period["positions"]
        assert (shown["opening"], shown["closing"]) == (period["opening"], period["closing"])
    end_us = balance.date_us + 1
    set_back = replace(Statement.of(usd, balance, records, 0, end_us), until_us=end_us)
    marks = [line.get("booked_late") for line in json.loads(set_back.to_json())["lines"]]
    assert marks == [None, True]
    last_cells = [row.split(",")[-1] for row in set_back.to_csv().splitlines()]
    assert last_cells == ["booked_late", "false", "false", "true", "false"]
    assert "booked_late" not in Statement.of(usd, balance, records, 0, balance.date_us).to_csv()
    of, end_us = partial(Statement.of, usd, balance, records[1:]), balance.timestamp_us + 1
    following = with_misdated(of, balance.date_us + 1, end_us, end_us)
    assert [it["position"] for it in json.loads(following.to_json())["back_dated"]] == [2]
    assert "back-dated" in following.to_csv()
    moment = with_misdated(of, *[balance.date_us + 1] * 3)
    assert [it["booked_late"] for it in json.loads(moment.to_json())["back_dated"]] == [True]
    in_the_future = replace(balance, timestamp_us=2**60)
    assert Statement.of(usd, in_the_future, [], 0, 2**59).until_us <= time.time_ns() // 1000


def test_expired_balance_and_settings_statements() -> None:
    names = ["expired", "balance", "settings"]
    expired, balance, settings = (VECTORS[name]["certified"]["statement"] for name in names)
    statements = {
        "expired": expired_statement(bytes.fromhex(expired["id"])),
        "balance": Balance.read(balance["wallet"], "USD", balance).statement(),
        "settings": Settings.read(settings["wallet"], "USD", settings).statement(),
    }
    for name, statement in statements.items():
        certified = VECTORS[name]["certified"]
        signature = bytes.fromhex(certified["signature"])
        assert GENESIS.committee.message(statement).hex() == VECTORS[name]["message"]
        assert GENESIS.committee.is_signed(statement, certified["signers"], signature)
        assert not GENESIS.committee.is_signed(statement, [0, 1], signature)


@pytest.mark.parametrize(
    "vector", VECTORS["orders"] + HOLDS["orders"], ids=lambda vector: vector["name"]
)
def test_order(vector: Any) -> None:
    unsigned = Transfer.parse(vector["unsigned"])
    order, keys = unsigned.order, [Wallet(bytes.fromhex(seed)) for seed in vector["seeds"]]
    assert [party._asdict() for party in order.signers] == vector["signers"]
    assert type(order.action).__name__.lower() == vector["action"]["kind"]
    assert [(it.sender, it.payee, it.currency, str(it.amount)) for it in order.legs] == [
        (it["from"], it["to"], it["currency"], it["amount"])
        for it in vector.get("legs", vector["action"].get("legs", []))
    ]
    assert unsigned.id.hex() == vector["id"] and unsigned.missing() == list(order.signers)
    assert str(unsigned.signed_by(keys[0])) == vector["signed_by_first"]
    assert str(order.signed_by(*keys)) == vector["bytes"]
    assert not Transfer.parse(vector["bytes"]).missing()


def test_statements_of_policies_holds_and_supplies() -> None:
    committee = Genesis(HOLDS["genesis"]).committee
    for kind, vector in [(Supply, HOLDS["supply"]), *((Settings, it) for it in HOLDS["settings"])]:
        fields = vector["certified"]["statement"]
        statement = kind.read(fields["wallet"], "USD", fields).statement()
        assert committee.message(statement).hex() == vector["message"]
    fields = HOLDS["status"]["certified"]["statement"]
    statement = HoldStatus.read(bytes.fromhex(fields["id"]), fields).statement()
    assert committee.message(statement).hex() == HOLDS["status"]["message"]


def test_outcome_codes() -> None:
    for vector in VECTORS["outcomes"][1:] + HOLDS["outcomes"]:
        outcome = vector["outcome"]
        assert Outcome[outcome["rejected"].upper()].value + 32 * outcome["leg"] == vector["code"]


def test_addresses() -> None:
    for vector in VECTORS["addresses"]:
        assert address(bytes.fromhex(vector["key"])) == vector["address"]
        assert address_bytes(vector["address"].upper()).hex() == vector["key"]
    for vector in VECTORS["bad_addresses"]:
        with pytest.raises(ValueError, match="not an address"):
            address_bytes(vector["address"])


@pytest.mark.parametrize("vector", VECTORS["amounts"], ids=lambda vector: vector["text"])
def test_amount(vector: Any) -> None:
    currency = Currency("USD", vector["exponent"], "", 1)
    if "minor_units" not in vector:
        with pytest.raises(ValueError):
            currency.parse(vector["text"])
    else:
        assert currency.parse(vector["text"]) == int(vector["minor_units"])
        assert currency.format(int(vector["minor_units"])) == vector["shown"]


def test_references() -> None:
    for vector in VECTORS["references"]:
        assert reference(vector["text"]).hex() == vector["reference"]
        assert reference_text(bytes.fromhex(vector["reference"])) == vector["shown"]


@pytest.mark.parametrize("vector", VECTORS["governance"], ids=lambda vector: [*vector["entry"]][0])
def test_a_governance_entry_in_the_log_has_an_id_and_no_legs(vector: Any) -> None:
    transfer = Transfer.parse(vector["bytes"])
    assert (transfer.id.hex(), transfer.order.legs) == (vector["id"], ())
