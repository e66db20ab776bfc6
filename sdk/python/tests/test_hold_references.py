"""Whoever ends a hold does not choose which invoice looks paid."""

import json
from dataclasses import replace

from tidewater import HoldTerms, Leg, reference


def test_the_payee_sees_the_reference_that_the_payer_signed(localnet):
    client, alice, carol = localnet.client(), localnet.alice, localnet.wallet("carol")
    account, invoice = (localnet.bob.address, "USD"), reference("INV-1")
    before = client.balance(*account)
    terms = HoldTerms((Leg(alice.address, *account, 900),), carol.address, client.now_us() + 10**9)
    hold = replace(client.hold(terms), reference=invoice).signed_by(alice)
    ending = replace(client.settle(carol, hold), reference=reference("INV-2")).signed_by(carol)
    assert client.submit(hold).applied and client.submit(ending).applied

    statement = client.statement(*account)
    line = json.loads(statement.to_json())["lines"][-1]
    assert line["reference"] == "INV-1" and line["resolver_reference"] == "INV-2"
    assert ",INV-1," in statement.to_csv() and "INV-2" not in statement.to_csv()
    (localnet.folder / "proof.json").write_text(client.prove_statement(*account))
    assert json.loads(localnet.run("--json", "verify", "proof.json"))["lines"][-1] == line
    [followed], _ = next(client.follow_wallet(*account, before))
    bare = client.lookup(ending.id)
    assert bare.reference is None
    assert followed.reference == client.with_holds([bare])[0].reference == invoice
