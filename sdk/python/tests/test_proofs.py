"""Files for a regulator, which the command must verify."""

import json
from datetime import UTC, datetime, timedelta

from conftest import signed

from tidewater import DailyLimit, HoldTerms, Leg, Policy


def test_the_command_verifies_each_kind_of_proof(localnet):
    client, alice, bob = localnet.client(), localnet.alice, localnet.bob
    issuer, account = localnet.wallet("issuer"), (bob.address, "USD")

    def verify(proof, *names):
        (localnet.folder / "proof.json").write_text(proof)
        shown = json.loads(localnet.run("--json", "verify", "proof.json"))
        return [client.currency("USD").parse(shown[it]) for it in names] or shown

    def hold(cents):
        leg = Leg(bob.address, alice.address, "USD", cents)
        terms = HoldTerms((leg,), bob.address, client.now_us() + 10**9)
        return client.submit(client.hold(terms).signed_by(bob))

    client.submit_many(signed(client, issuer, bob, 1) for _ in range(120))
    at = datetime.fromtimestamp(0, UTC) + timedelta(microseconds=hold(300).date_us + 1)
    balance, supply = client.balance(*account).amount, client.supply("USD").amount
    assert hold(200).applied and client.submit(signed(client, issuer, bob, 7)).applied
    policy = Policy((bob.key, alice.key), 1, (DailyLimit("USD", 9),))
    assert client.submit(client.change(bob, "USD", policy).signed_by(bob)).applied

    assert client.balance_at(*account, at) == balance
    assert verify(client.prove_statement(*account, at, at), "balance") == [balance]
    assert verify(client.prove_balance(*account, at), "balance", "held") == [balance, 300]
    assert verify(client.prove_balance(*account), "balance", "held") == [balance - 193, 500]
    assert verify(client.prove_supply("USD", at), "supply") == [supply]
    assert verify(client.prove_supply("USD"), "supply") == [supply + 7]
    for period in (None, at), (at, None):
        lines = json.loads(client.statement(*account, *period).to_json())["lines"]
        assert verify(client.prove_statement(*account, *period))["lines"] == lines != []


def test_a_moment_that_has_only_just_passed_is_waited_for(localnet):
    client, bob = localnet.client(), localnet.bob.address
    assert client.balance_at(bob, "USD", datetime.now(UTC)) == 100_002_500
    assert json.loads(client.prove_balance(bob, "USD", datetime.now(UTC)))["movements"]
