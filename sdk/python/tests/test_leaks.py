"""Who can still read a wallet on a network whose validators want passes."""

import re

import pytest
import urllib3
from expected_failure import expect_failure

pytestmark = pytest.mark.parametrize("localnet", ["--private"], indirect=True)


def test_a_member_that_has_left_cannot_use_a_pass_that_it_was_shown(localnet):
    def read(validator, shown):
        url = f"{localnet.genesis.urls[validator]}/v1/wallets/{localnet.alice.address}/USD/balance"
        patience = urllib3.Retry(10, status_forcelist=[429, 503], backoff_factor=0.1)
        headers = {"tidewater-pass": shown.strip()}
        return urllib3.request("GET", url, headers=headers, retries=patience, timeout=60).status

    its_own = localnet.run("pass", "--member", "localnet/validator-3/governance.key")
    alices = localnet.run("pass", "--wallet", "localnet/wallets/alice.key")
    assert read(3, alices) == 200
    localnet.amend("--remove", "validator-3")
    assert read(0, its_own) == 403
    status = read(0, alices)
    with expect_failure("known-31", "the replay got 200"):
        assert status == 403, f"the replay got {status}"


def test_the_admin_port_shows_no_wallet_without_a_credential(localnet):
    wallet = localnet.alice.address
    settings = (localnet.folder / "localnet/validator-0/node.toml").read_text()
    admin = re.search(r'(?ms)^\[admin\].*?^listen = "(.*?)"', settings)[1]
    patience = urllib3.Retry(10, status_forcelist=[503], backoff_factor=0.1)
    api = f"{localnet.genesis.urls[0]}/v1/wallets/{wallet}/USD/balance"
    assert urllib3.request("GET", api, retries=patience, timeout=60).status == 403
    console = f"http://{admin}/console/look-up?text={wallet}"
    answer = urllib3.request("GET", console, retries=patience, timeout=60)
    assert b'"balance"' not in answer.data, "the balance is shown"
