"""The network that the other tests use."""

import socket

import pytest
from conftest import Localnet


def test_no_other_test_can_claim_the_ports_of_a_running_network(localnet: Localnet) -> None:
    port = min(int(url.rpartition(":")[2]) for url in localnet.genesis.committee.urls.values())
    with socket.socket(type=socket.SOCK_DGRAM) as rival, pytest.raises(OSError, match="in use"):
        rival.bind(("127.0.0.1", port - port % 16))
