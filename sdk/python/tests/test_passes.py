"""Reads on a network whose validators want passes."""

import pytest
from conftest import signed

from tidewater import Consent, Forbidden

pytestmark = pytest.mark.parametrize("localnet", ["--private"], indirect=True)


def test_a_stranger_pays_and_reads_a_wallet_only_with_its_key(localnet):
    client, alice, bob = localnet.client(), localnet.alice, localnet.bob
    receipt = client.submit(signed(client, alice, bob, 7))
    assert client.lookup(receipt.id).receipt.position == receipt.position
    for read in (client.balance, client.settings, client.statement):
        with pytest.raises(Forbidden, match="takes a pass"):
            read(alice.address, "USD")
    for follower in (client.follow(), client.follow_wallet(alice.address, "USD")):
        with pytest.raises(Forbidden):
            next(follower)

    client.read_as(alice)
    assert client.statement(alice.address, "USD").lines[-1].amount == -7
    with pytest.raises(Forbidden):
        client.balance(bob.address, "USD")


def test_orders_that_need_settings_read_them_with_the_key_at_hand(localnet):
    client, issuer, bob = localnet.client(), localnet.wallet("issuer"), localnet.bob
    assert client.submit(client.freeze(issuer, bob.address, "USD").signed_by(issuer)).applied
    client = localnet.client()
    assert client.submit(client.change(bob, "USD", Consent(True)).signed_by(bob)).applied


def test_a_members_pass_opens_everything_until_it_expires(localnet):
    client, command = localnet.client(), ("pass", "--member", "localnet/validator-3/governance.key")
    with pytest.raises(ValueError, match="not a pass"):
        client.show_pass(localnet.run(*command)[:-3])
    client.show_pass(localnet.run(*command, "--valid-for", "0s"))
    with pytest.raises(Forbidden, match="expired"):
        client.balance(localnet.bob.address, "USD")
    client.show_pass(localnet.run("pass", "--wallet", "localnet/wallets/alice.key"))
    assert client.balance(localnet.alice.address, "USD").amount > 0

    client.show_pass(localnet.run(*command))
    assert client.balance(localnet.bob.address, "USD").amount > 0
    assert next(client.follow()).receipt.position == 0
