"""The client against a validator that uses TLS and knows it by a token."""

import datetime
import ipaddress
import json
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

import pytest
from conftest import BINARY, Localnet, signed
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from tidewater import Client, Endpoint, Unavailable


def certify(folder: Path) -> None:
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.datetime.now(datetime.UTC)
    name, day = x509.Name.from_rfc4514_string("CN=validator"), datetime.timedelta(days=1)
    address = x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address("127.0.0.1"))])
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, now - day, now + day)
    certificate = builder.add_extension(address, critical=False).sign(key, hashes.SHA256())
    (folder / "api.pem").write_bytes(certificate.public_bytes(Encoding.PEM))
    secret = key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    (folder / "api.key").write_bytes(secret)


@pytest.fixture
def guarded(localnet: Localnet) -> Iterator[Endpoint]:
    """Restarts validator 0 as docs/spec/api.md describes, and gives the way to reach it."""
    home = localnet.folder / "localnet/validator-0"
    certify(home)
    credential = json.loads(subprocess.check_output([BINARY, "--json", "credential", "payroll"]))
    with (home / "node.toml").open("a") as settings:
        settings.write('[api.tls]\ncertificate = "api.pem"\nkey = "api.key"\n')
        settings.write(credential["settings"])
    os.kill(localnet.processes[0], signal.SIGTERM)
    while Path(f"/proc/{localnet.processes[0]}").exists():
        time.sleep(0.05)
    url = localnet.genesis.urls[0].replace("http:", "https:")
    with subprocess.Popen([BINARY, "node"], cwd=home) as node:
        yield Endpoint(localnet.genesis.members[0], url, credential["token"], str(home / "api.pem"))
        node.terminate()


def test_it_needs_the_right_token_and_certificate_and_otherwise_fails_over(
    localnet: Localnet, guarded: Endpoint
) -> None:
    def pay(*endpoints: Endpoint) -> bytes:
        client = Client(localnet.genesis, endpoints, only_listed=True)
        return client.submit(signed(client, localnet.alice, localnet.bob, 1)).id

    paid = pay(guarded)
    for mistaken in [replace(guarded, token="guess"), replace(guarded, authority=None)]:
        with pytest.raises(Unavailable):
            Client(localnet.genesis, [mistaken], only_listed=True).lookup(paid)
        pay(mistaken, Endpoint(localnet.genesis.members[1]))
