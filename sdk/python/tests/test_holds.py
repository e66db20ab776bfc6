"""Holds and wallet policies, on a running network."""

import json
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from hashlib import sha256

import pytest
from conftest import signed

from tidewater import (
    HELD,
    Consent,
    DailyLimit,
    HoldTerms,
    Leg,
    NoPolicy,
    Outbox,
    Outcome,
    Policy,
    ReferenceInUse,
    Wallet,
    reference,
)

HOUR_US = 3600 * 10**6


def test_two_approvers_hold_and_settle_a_reference_once(localnet, monkeypatch):
    client, bank, provider = (
        localnet.client(),
        localnet.wallet("carol"),
        localnet.wallet("provider"),
    )
    a = Wallet.load(localnet.hsm_key("hsm", "--for", bank.address))
    b, c = (Wallet(bytes([seed]) * 32, bank.address) for seed in (2, 3))
    keys = {it.key: it for it in (bank, provider, a, b, c)}

    def sign(transfer):
        return transfer.signed_by(*(keys[party.key] for party in transfer.missing()))

    def outcome(order):
        return client.submit(sign(order.signed_by())).outcome

    supply, policy = client.supply("USD"), Policy((a.key, b.key, c.key), 2, (DailyLimit("USD", 9),))
    assert outcome(client.change(bank, "USD", policy)) is Outcome.APPLIED
    assert outcome(client.order(a, provider.address, "USD", 5)) is Outcome.APPLIED
    assert outcome(client.order(b, provider.address, "USD", 5)) is Outcome.APPROVAL_REQUIRED
    assert outcome(client.draft([Leg(bank.address, provider.address, "USD", 6)])) is Outcome.APPLIED
    settings = client.settings(bank.address, "USD")
    assert (settings.policy, settings.spent_today) == (policy, 5)

    secret, dollars = bytes(range(32)), Leg(bank.address, provider.address, "USD", 1000)
    legs = dollars, Leg(provider.address, bank.address, "MXN", 17_000)

    def place(name, one, other, life_us=HOUR_US):
        terms = HoldTerms(
            legs, provider.address, client.now_us() + life_us, sha256(secret).digest()
        )
        order = client.hold(terms).with_keys(bank.address, one.key, other.key)
        order = replace(order, reference=reference("R"))
        return Outbox(client, localnet.folder / name).submit(order, sign)

    with ThreadPoolExecutor() as threads:
        first, second = threads.map(place, ["one", "other"], [a, c], [b, a])
    assert first == second == place("one", b, c) and first.applied
    hold, balance = client.lookup(first.id), client.balance(bank.address, "USD")
    assert client.held(balance) == 1000 and client.hold_status(hold.transfer).open
    part = hold.transfer.order.action.terms.part(400)
    with pytest.raises(ReferenceInUse):
        place("one", a, b, 2 * HOUR_US)
    # Two desks must never get the same receipt, even if they read the same time.
    with monkeypatch.context() as patch:
        patch.setattr(client, "now_us", lambda: hold.receipt.timestamp_us)
        one, *others = (client.settle(provider, hold.transfer, part, secret) for _ in "123")
    assert others != [one, one]
    with pytest.raises(ReferenceInUse):
        Outbox(client, localnet.folder / "desks").submit(
            replace(one, reference=hold.transfer.order.reference), sign
        )
    assert outcome(client.settle(provider, hold.transfer, part, secret)) is Outcome.APPLIED
    assert outcome(client.release(provider, hold.transfer)) is Outcome.NO_HOLD
    assert not client.hold_status(hold.transfer).open
    [ending], _ = next(client.follow_wallet(bank.address, "USD", balance))
    assert ending.transfer.order.action.amounts == (400, 6800)
    assert client.hold_ending(hold, provider.address).receipt == ending.receipt
    assert place("late", b, c) == first

    terms = HoldTerms((dollars,), bank.address, client.now_us() + HOUR_US)
    approved, withdrawn = (
        client.hold(terms).with_keys(bank.address, a.key).signed_by(a) for _ in "12"
    )
    assert client.submit(approved).applied and client.submit(withdrawn).applied
    assert outcome(client.settle(a, approved)) is Outcome.APPROVAL_REQUIRED
    assert outcome(client.settle(c, approved)) is Outcome.APPLIED
    assert outcome(client.release(a, withdrawn)) is Outcome.APPLIED

    statement = client.statement(bank.address, "USD")
    assert statement.opening - statement.closing == 5 + 6 + 400 + 1000
    steps = [(line.counterparty, line.amount) for line in statement.lines if line.hold == first.id]
    assert steps == [(HELD, -1000), (HELD, 1000), (provider.address, -400)]
    by_command = json.loads(localnet.run("--json", "statement", bank.address))
    assert json.loads(statement.to_json())["lines"] == by_command["lines"]
    assert statement.to_csv().count("\n") == len(statement.lines) + 3

    for setting in Consent(False), NoPolicy():
        order = client.change(b, "USD", setting).with_keys(bank.address, b.key, c.key)
        assert outcome(order) is Outcome.APPLIED
    assert client.settings(bank.address, "USD").policy is None
    assert client.submit(signed(client, localnet.wallet("issuer"), bank, 700)).applied
    assert client.supply("USD").amount == supply.amount + 700


def test_a_payment_and_the_end_of_a_hold_share_no_reference_in_any_folder(localnet):
    client, alice, bob = localnet.client(), localnet.wallet("alice"), localnet.wallet("bob")
    client.read_as(alice)

    def submit(folder, name, order):
        outbox = Outbox(client, localnet.folder / folder)
        order = replace(order, reference=reference(name))
        return outbox.submit(order, lambda it: it.signed_by(alice)).outcome

    leg = Leg(alice.address, bob.address, "USD", 1000)
    hold = client.hold(HoldTerms((leg,), alice.address, client.now_us() + HOUR_US)).signed_by(alice)
    assert client.submit(hold).applied
    assert submit("a", "PAID", client.draft([leg])) is Outcome.APPLIED
    with pytest.raises(ReferenceInUse):
        submit("b", "PAID", client.settle(alice, hold))
    assert submit("c", "END", client.settle(alice, hold)) is Outcome.APPLIED
    assert submit("d", "LATE", client.release(alice, hold)) is Outcome.NO_HOLD
    with pytest.raises(ReferenceInUse):
        submit("d", "END", client.release(alice, hold))
    with pytest.raises(ReferenceInUse):
        submit("e", "END", client.draft([leg]))
