"""What an SDK has learned outlasts a power cut."""

import re
import subprocess

import pytest
from payers import PROGRAMS, Payer


@pytest.mark.parametrize("sdk", PROGRAMS)
def test_the_folder_is_synced_once_the_handovers_are_replaced(localnet, monkeypatch, sdk):
    if subprocess.run("strace -f --seccomp-bpf -e fsync true", shell=True).returncode:
        pytest.skip("strace is missing, or may not trace here")
    localnet.amend("--set", "max_deadline_ahead_ms=61000")
    next(localnet.folder.glob("localnet/handovers-*.json")).unlink()
    tracer = ["strace", "-ffy", "--seccomp-bpf", "-o", "calls", "-e", "trace=fsync,/^rename"]
    monkeypatch.setitem(PROGRAMS, sdk, tracer + PROGRAMS[sdk])
    assert Payer(localnet, sdk, "alice").pay("R") == "applied"
    calls = "".join(it.read_text() for it in localnet.folder.glob("calls.*"))
    assert re.search(
        r'handovers-\w+\.json".*\nfsync\(\d+<.*/localnet>', re.sub("---.*\n", "", calls)
    )
