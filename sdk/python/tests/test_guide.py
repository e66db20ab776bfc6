"""docs/guide.md and its examples, run as a reader would run them."""

import os
import re
import subprocess
import sys
import time
import uuid
from pathlib import Path

from conftest import BINARY, ROOT, Localnet


def test_every_command_of_the_guide(localnet: Localnet) -> None:
    blocks = re.findall(r"```sh\n(.*?)```", (ROOT / "docs/guide.md").read_text(), re.DOTALL)
    (localnet.folder / "sdk").symlink_to(ROOT / "sdk")
    path = os.pathsep.join(
        [str(BINARY.parent), str(Path(sys.executable).parent), os.environ["PATH"]]
    )
    # The last of the ports that the network has claimed are free.
    script = "trap 'kill $(jobs -p) 2>/dev/null || true' EXIT\n" + "\n".join(blocks)
    script = re.sub(r"\b750([01])\b", lambda it: str(localnet.port + 14 + int(it[1])), script)
    script = script.replace("cargo run", f"cargo run --manifest-path '{ROOT}/Cargo.toml'")
    printed = subprocess.run(
        ["bash", "-euxo", "pipefail", "-c", script],
        cwd=localnet.folder,
        env=os.environ | {"PATH": path, "no_proxy": "*"},
        stdout=subprocess.PIPE,
        text=True,
        check=True,
    ).stdout
    for expected in [
        "verified   signed by validators",
        "426.25 MXN at block",
        "Applied at position 6",
        "APPLIED at position 7",
        "the payee sees 4.00 USD",
        "APPLIED at position 8",
        "2000 of 2000 applied",
        "TxSts>ACSC<",
        "852.50 MXN at block",
        "900.00 USD on hold",
        "credit of 900.00 USD: REMIT-2",
        "3850.00,closing balance",
        "4000600.00 USD was in circulation",
        "applied  200",
    ]:
        assert expected in printed


def test_a_payout_that_is_killed_again_and_again_pays_everyone_once(localnet: Localnet) -> None:
    folder, client, bob = localnet.folder, localnet.client(), localnet.bob
    references = [uuid.uuid4() for _ in range(400)]
    rows = "".join(f"{it},{bob.address},0.03\n" for it in references)
    (folder / "payouts.csv").write_text(rows)
    script = str(ROOT / "sdk/python/tests/payout.py")
    files = ["localnet/genesis.json", "localnet/wallets/alice.key", "payouts.csv", "outbox"]

    doubts, reported = [], set[bytes]()
    for delay_s in [0, 0.005, 0.01, 0.02, 0.04]:
        with subprocess.Popen(
            [sys.executable, script, *files], cwd=folder, stdout=subprocess.PIPE
        ) as run:
            assert run.stdout
            reported.add(next(line for line in run.stdout if line not in reported))
            time.sleep(delay_s)
            run.kill()
            reported.update(run.stdout)
        doubts.append(client.balance(bob.address, "USD").count - 1 - len(reported))
    assert any(doubts), "a run was killed between sending an order and learning its outcome"

    subprocess.run([sys.executable, script, *files], cwd=folder, check=True)
    lines = client.statement(bob.address, "USD").lines[1:]
    paid = [it.record.transfer.order.reference for it in lines]
    assert sorted(paid) == sorted(reference.bytes for reference in references)


def test_the_java_example_takes_a_reference_beyond_ascii_only_as_utf_8(localnet: Localnet) -> None:
    """Another locale may read it as valid letters. Only this one is on every machine."""
    jars = f"{ROOT}/sdk/java/client/target/*:{ROOT}/sdk/java/client/target/lib/*"
    files = ["localnet/genesis.json", "localnet/wallets/alice.key"]
    pay = ["java", "-cp", jars, f"{ROOT}/sdk/java/examples/Pay.java", *files, localnet.bob.address]
    run = subprocess.run(
        [*pay, "1.00", b"a\xc3\xb1o"],
        cwd=localnet.folder,
        env=os.environ | {"LC_ALL": "C"},
        capture_output=True,
    )
    assert run.returncode != 0 and b"needs a locale with UTF-8" in run.stderr, run
