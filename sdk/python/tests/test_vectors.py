"""The same vectors that pin the Rust code."""

import copy
import json
from typing import Any

import pytest
from conftest import ROOT

from tidewater import Balance, Genesis, InvalidProof, Order, Outcome, Receipt, Transfer, Wallet
from tidewater.proofs import expired_statement, leaf, results_statement

VECTORS = json.loads((ROOT / "docs/vectors.json").read_bytes())
GENESIS = Genesis(VECTORS["genesis"])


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
        sender=wallet.id,
        payee=bytes.fromhex(vector["payee"]),
        currency=vector["currency"],
        amount=vector["amount"],
        reference=bytes.fromhex(vector["reference"]),
        deadline_us=vector["deadline"],
        memo=bytes.fromhex(vector["memo"]),
    )
    transfer = wallet.sign(order)
    assert (transfer.data.hex(), transfer.id.hex()) == (vector["bytes"], vector["id"])
    assert Transfer(transfer.data).order == order
    with pytest.raises(ValueError):
        Transfer(transfer.data + b"\0")


def test_receipts() -> None:
    outcomes = []
    for vector, transfer in zip(VECTORS["receipts"], VECTORS["transfers"], strict=True):
        receipt = Receipt.verify(vector["receipt"], bytes.fromhex(transfer["id"]), GENESIS)
        assert leaf(receipt.id, receipt.position, receipt.outcome).hex() == vector["leaf"]
        statement = results_statement(vector["receipt"]["results"]["statement"])
        assert GENESIS.message(statement).hex() == vector["message"]
        outcomes.append(receipt.outcome)
    rejections = [Outcome.INSUFFICIENT_FUNDS, Outcome.BELOW_MINIMUM_FIRST_CREDIT]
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


def test_expired_and_balance_statements() -> None:
    expired, balance = (VECTORS[name]["certified"]["statement"] for name in ["expired", "balance"])
    statements = {
        "expired": expired_statement(bytes.fromhex(expired["id"])),
        "balance": Balance(**balance | {"wallet": bytes.fromhex(balance["wallet"])}).statement(),
    }
    for name, statement in statements.items():
        certified = VECTORS[name]["certified"]
        signature = bytes.fromhex(certified["signature"])
        assert GENESIS.message(statement).hex() == VECTORS[name]["message"]
        assert GENESIS.is_signed(statement, certified["signers"], signature)
        assert not GENESIS.is_signed(statement, [0, 1], signature)
