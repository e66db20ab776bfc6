"""docs/guide.md and its examples, run as a reader would run them."""

import os
import re
import sqlite3
import subprocess
import sys
import time
import uuid
from contextlib import closing
from pathlib import Path

from conftest import BINARY, ROOT, Localnet


def test_every_command_of_the_guide(localnet: Localnet) -> None:
    blocks = re.findall(r"```sh\n(.*?)```", (ROOT / "docs/guide.md").read_text(), re.DOTALL)
    (localnet.folder / "sdk").symlink_to(ROOT / "sdk")
    path = os.pathsep.join(
        [str(BINARY.parent), str(Path(sys.executable).parent), os.environ["PATH"]]
    )
    printed = subprocess.run(
        ["bash", "-euxo", "pipefail", "-c", "\n".join(blocks)],
        cwd=localnet.folder,
        env=os.environ | {"PATH": path, "no_proxy": "*"},
        stdout=subprocess.PIPE,
        text=True,
        check=True,
    ).stdout
    for expected in [
        "verified   signed by validators",
        "Applied at position 3",
        "APPLIED at position 4",
        "the payee sees 400 minor units of USD",
        "{'APPLIED': 200}",
    ]:
        assert expected in printed


def test_a_payout_that_is_killed_again_and_again_pays_everyone_once(localnet: Localnet) -> None:
    folder, client, bob = localnet.folder, localnet.client(), localnet.bob
    references = [uuid.uuid4() for _ in range(400)]
    (folder / "payouts.csv").write_text("".join(f"{it},{bob.id.hex()},3\n" for it in references))
    script = str(ROOT / "sdk/python/examples/payout.py")
    files = ["localnet/genesis.json", "localnet/wallets/alice.key", "payouts.csv", "journal.db"]

    in_doubt = "SELECT count(*) FROM payouts WHERE transfer NOT NULL AND outcome IS NULL"
    doubts = []
    for delay_s in [0, 0.005, 0.01, 0.02, 0.04]:
        with subprocess.Popen(
            [sys.executable, script, *files], cwd=folder, stdout=subprocess.PIPE
        ) as run:
            assert run.stdout and run.stdout.readline()
            time.sleep(delay_s)
            run.kill()
        with closing(sqlite3.connect(folder / "journal.db")) as journal:
            doubts.append(journal.execute(in_doubt).fetchone()[0])
    assert any(doubts), "a run was killed between signing a transfer and learning its outcome"

    # As if a run had been killed long ago, just before it would have sent this.
    with closing(sqlite3.connect(folder / "journal.db")) as journal, journal:
        references.append(uuid.uuid4())
        reference = references[-1].bytes
        stale = client.sign(localnet.alice, bob.id, "USD", 3, reference=reference, valid_for_s=-5)
        row = [reference, bob.id, 3, stale.data]
        journal.execute("INSERT INTO payouts VALUES (?, ?, ?, ?, NULL, NULL)", row)

    subprocess.run([sys.executable, script, *files], cwd=folder, check=True)
    last = client.submit(client.sign(localnet.alice, bob.id, "USD", 1))
    assert last.position == len(references) + 1, "the log holds nothing else"
    log = client.follow(1)
    paid = [next(log).transfer.order.reference for _ in references]
    assert sorted(paid) == sorted(reference.bytes for reference in references)
