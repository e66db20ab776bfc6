"""Vetted accounts, seizure, and the pass for one currency."""

from dataclasses import replace

import pytest
from conftest import signed

from tidewater import Forbidden, Outbox, Outcome, Wallet, reference


@pytest.mark.parametrize("localnet", ["--private --seizure"], indirect=True)
def test_an_issuer_seizes_and_its_regulator_reads_that(localnet, tmp_path):
    localnet.amend("--set", "issuer_opens_USD=1")
    client, issuer, bob = localnet.client(), localnet.wallet("issuer"), localnet.bob
    assert (
        client.submit(signed(client, bob, Wallet(bytes(range(32))), 500)).outcome
        is Outcome.NOT_OPENED
    )
    assert client.submit(client.freeze(issuer, bob.address, "USD").signed_by(issuer)).applied
    order = replace(client.seize(issuer, bob.address, "USD", 200), reference=reference("COURT-1"))
    assert client.submit(order.signed_by(issuer)).applied
    assert client.submit(client.freeze(issuer, bob.address, "USD", False).signed_by(issuer)).applied

    regulator = localnet.client()
    key = "localnet/validator-3/governance.key"
    regulator.show_pass(localnet.run("pass", "--member", key, "--currency", "USD"))
    assert regulator.statement(bob.address, "USD").lines[-1].amount == -200
    with pytest.raises(Forbidden):
        regulator.balance(bob.address, "MXN")

    # The issuer's reference is not one of Bob's.
    payment = client.order(bob, localnet.alice.address, "USD", 7)
    client.read_as(bob)
    payment = replace(payment, reference=order.reference)
    assert Outbox(client, tmp_path).submit(payment, lambda it: it.signed_by(bob)).applied
