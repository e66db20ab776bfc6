"""Runs the table of answers in sdk/once.json, which sdk/once.md explains."""

import json
import time
from dataclasses import replace
from hashlib import sha256
from types import SimpleNamespace

import pytest
from conftest import ROOT

from tidewater import (
    Hold,
    HoldTerms,
    Leg,
    Note,
    Order,
    Party,
    Pay,
    Record,
    Release,
    Settle,
    Wallet,
    reference,
)
from tidewater._answers import Use, final_answer
from tidewater.transfer import Claim

# Python's outbox knows no group wallet.
CASES = [
    it for it in json.loads((ROOT / "sdk/once.json").read_text())["answers"] if "group" not in it
]
KEY, NOW_US = reference("K"), 2 * 10**15


def wallet(name):
    return Wallet(sha256(name.encode()).digest()).address


def order_of(given):
    kind, amount = given.get("do", "pay"), given.get("amount", 100)
    amount = {"veto": 2**64 - 1, "settle": 100, "release": 100}.get(kind, amount)
    legs = tuple(
        Leg(
            wallet(it.get("from", "alice")),
            wallet(it.get("to", "bob")),
            it.get("currency", "USD"),
            it["amount"],
        )
        for it in given.get("legs", [given | {"amount": amount}])
    )
    resolver = wallet(given.get("resolver", "alice"))
    terms = HoldTerms(legs, resolver, NOW_US + given.get("life_s", 3600) * 10**6)
    action = {
        "pay": Pay(legs),
        "hold": Hold(terms),
        "veto": Hold(terms),
        "settle": Settle(terms, bytes(32), (given.get("amount", 100),)),
        "release": Release(terms, bytes(32)),
        "note": Note(),
    }[kind]
    signers = [resolver] if kind in ("settle", "release") else [it.sender for it in legs]
    return Order(
        network=bytes(16),
        signers=tuple(Party(it, it) for it in signers),
        action=action,
        deadline_us=NOW_US,
        reference=reference(given.get("reference", "K")),
        memo=b"rejected before version 6" if kind == "veto" else given.get("memo", "").encode(),
    )


def use_of(number, given, date_us=0):
    order, book = (
        replace(order_of(given), deadline_us=NOW_US + number),
        wallet(given.get("book", "alice")),
    )
    if given.get("claim", True):
        signers = tuple(dict.fromkeys([*order.signers, Party(book, book)]))
        claim = Claim(signers.index(Party(book, book)), bytes(20), KEY)
        order = replace(order, signers=signers, claims=(claim,))
    is_applied = given.get("outcome", "applied") == "applied" and given.get("do") != "veto"
    record = Record(order.signed_by(), SimpleNamespace(applied=is_applied, date_us=date_us))
    is_carried = given.get("where") == "carried"
    return Use(book, record.transfer.id, None if given.get("undone") else record, is_carried)


@pytest.mark.parametrize("case", CASES, ids=lambda it: it["name"])
def test_table(case):
    uses = [use_of(*it) for it in enumerate(case["entries"])]
    wallets = [wallet(it) for it in case.get("wallets", ["alice"])]
    for ask in (it for it in case["asks"] if "derived" not in it):
        order = None if ask["ask"] == "look_up" else order_of(ask["ask"])
        answer = final_answer(KEY, wallets, order, uses)
        said = answer and (answer.kind.name.lower(), uses.index(answer.use), answer.is_kept)
        assert (said or ("free", None, False)) == (ask["expect"], ask.get("by"), ask["kept"]), ask
        assert list(answer.plain if answer else []) == [uses[it].id for it in ask.get("plain", [])]


@pytest.mark.parametrize("kind", ["pay", "settle"])
def test_an_order_with_a_list_for_a_tuple_is_a_repeat(kind):
    order, field = order_of({"do": kind}), {"pay": "legs", "settle": "amounts"}[kind]
    action = replace(order.action, **{field: list(getattr(order.action, field))})
    uses = [use_of(0, {"do": kind})]
    assert final_answer(KEY, [wallet("alice")], replace(order, action=action), uses).is_repeat


def test_a_hold_is_repeated_with_the_same_life_although_the_ledgers_time_has_jumped():
    uses = [use_of(0, {"do": "hold"}, date_us=time.time_ns() // 1000 - 7200 * 10**6)]
    for life_s, is_repeat in (3600, True), (7200, False):
        order = order_of({"do": "hold", "life_s": 7200 + life_s})
        order = replace(order, deadline_us=NOW_US + 10**12)
        assert final_answer(KEY, [wallet("alice")], order, uses).is_repeat == is_repeat
