"""Protocol version 7 enters a seizure without claims in no book (O11 in sdk/once.md)."""

import subprocess
import time
import urllib.request
from contextlib import ExitStack, suppress
from dataclasses import replace

from conftest import BINARY, ROOT, Localnet
from test_released_folders import take_turn

from tidewater import Genesis, Outbox, reference

PORT = 6880


def wait_until_ready(member):
    for _ in range(600):
        with suppress(OSError):
            return urllib.request.urlopen(f"http://127.0.0.1:{PORT + 2 + 3 * member}/ready").close()
        time.sleep(0.2)
    raise TimeoutError(member)


def test_a_seizure_of_version_7_is_not_made_again(tmp_path):
    archive = ROOT / "samples/old/a2ceeff6-outboxes.tar.xz"
    subprocess.run(["tar", "--no-same-owner", "-xf", archive], cwd=tmp_path, check=True)
    with take_turn(PORT), ExitStack() as nodes:
        # `localnet` would raise the version.
        for member in range(4):
            config = f"localnet/validator-{member}/node.toml"
            command = [BINARY, "node", "--exit-with-stdin", "--confirm-date", "--config", config]
            nodes.enter_context(subprocess.Popen(command, cwd=tmp_path, stdin=subprocess.PIPE))
        for member in range(4):
            wait_until_ready(member)
        genesis = Genesis.load(tmp_path / "localnet/genesis.json")
        network = Localnet(tmp_path, genesis, [], None, None, PORT)
        network.amend("--set", "issuer_seizes_USD=1")
        client, issuer, bob = network.client(), network.wallet("issuer"), network.wallet("bob")
        assert client.submit(client.freeze(issuer, bob.address, "USD").signed_by(issuer)).applied

        def seizure(key):
            return replace(client.seize(issuer, bob.address, "USD", 200), reference=reference(key))

        def through(outbox, key):
            outbox = Outbox(client, tmp_path / outbox)
            return outbox.submit(seizure(key), lambda it: it.signed_by(issuer))

        first = client.submit(seizure("COURT").signed_by(issuer))
        assert first.applied
        assert [through(it, "COURT").id for it in ("one", "two")] == [first.id] * 2
        assert through("one", "ANOTHER").applied
        later = client.submit(seizure("LATER").signed_by(issuer))
        found = Outbox(client, tmp_path / "one").cancel(issuer, reference("LATER"))
        assert found.paid and found.transfer.id == later.id
