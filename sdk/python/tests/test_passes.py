"""Reads on a network whose validators want passes."""

import threading
import time
from unittest.mock import Mock, patch

import pytest
import urllib3
from conftest import signed

from tidewater import CommandSigner, Consent, Forbidden, Outbox, Wallet, _passes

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
    assert client.is_frozen(bob.address, "USD")
    with pytest.raises(Forbidden):
        client.settings(bob.address, "USD")
    assert client.submit(client.freeze(issuer, bob.address, "USD", False).signed_by(issuer)).applied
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


def test_a_key_in_an_hsm_pays_and_reads(localnet):
    client, bob = localnet.client(), localnet.bob
    bank = Wallet.load(path := localnet.hsm_key("hsm"))
    assert client.submit(signed(client, localnet.alice, bank, 500)).applied
    order = client.order(bank, bob.address, "USD", 7)
    assert Outbox(client, localnet.folder / "outbox").submit(order, lambda it: it.signed_by(bank))
    assert client.balance(bank.address, "USD").amount == 493

    for line, fault in [("exit 3", "status 3"), ("head -c 64", "64 bytes"), ("echo", "64 bytes")]:
        with pytest.raises(OSError, match=fault):
            order.signed_by(CommandSigner(bank.key, line))
    stranger, broken = localnet.client(), CommandSigner(bank.key, f"echo >> {path}.tries; exit 3")
    order = stranger.order(broken, bob.address, "USD", 7)
    with pytest.raises(OSError, match="status 3"):
        Outbox(stranger, localnet.folder / "outbox").submit(order, lambda it: it.signed_by(broken))
    assert path.with_suffix(".key.tries").read_text() == "\n", "a wrong PIN is tried only once"
    path.chmod(0o666)
    with pytest.raises(PermissionError, match="chmod 600"):
        Wallet.load(path)


def test_a_pass_is_renewed_twice_a_day_and_sooner_once_it_has_expired(localnet, monkeypatch):
    passes, start_s = _passes.Passes(localnet.client().epochs), time.time()
    signer, tries = Mock(key=localnet.bob.key), []
    signer.sign.side_effect = [bytes(64), OSError(), OSError(), bytes(64)]
    passes.add_signer(signer.key, signer)
    for hours in 11, 13, 14, 60, 60.01, 60.1, 61:
        monkeypatch.setattr(_passes, "time", Mock(time=Mock(return_value=start_s + hours * 3600)))
        expiry_s, _ = passes._newest(signer.key)
        tries.append(signer.sign.call_count)
    assert tries == [1, 2, 2, 3, 3, 4, 4] and expiry_s > start_s + 100 * 3600

    is_back = threading.Event()
    signer.sign.side_effect = lambda _: is_back.wait() and bytes(64)
    monkeypatch.setattr(_passes, "_RENEWAL_WAIT_S", 0)
    for hours in 200, 201:
        monkeypatch.setattr(_passes, "time", Mock(time=Mock(return_value=start_s + hours * 3600)))
        assert passes._newest(signer.key)[0] == expiry_s, "a signer that hangs stops no read"
    is_back.set()
    passes._renewals[signer.key].join()
    assert passes._newest(signer.key)[0] > expiry_s and signer.sign.call_count == 5


def test_a_validator_can_use_what_it_is_shown_nowhere_else(localnet):
    client, path = localnet.client(), f"/v1/wallets/{localnet.alice.address}/USD/balance"
    client.show_pass(whole := localnet.run("pass", "--wallet", "localnet/wallets/alice.key"))
    send = urllib3.PoolManager.request
    with patch("urllib3.PoolManager.request", autospec=True, side_effect=send) as sent:
        client.balance(localnet.alice.address, "USD")
    own, other = (it + path for it in localnet.genesis.urls[:2])
    calls = (it for it in sent.call_args_list if it.args[2].startswith(own))
    shown = next(calls).kwargs["headers"]["tidewater-pass"]
    patience = urllib3.Retry(10, status_forcelist=[429, 503], backoff_factor=0.1)
    for url, text, status in [
        (own, shown, 200),
        (other, shown, 403),
        (other, shown[: len(whole.strip())], 403),
    ]:
        headers = {"tidewater-pass": text}
        assert (
            urllib3.request("GET", url, headers=headers, retries=patience, timeout=60).status
            == status
        )
