"""A signer that stays running."""

import subprocess

import pytest
from conftest import BINARY, ROOT

from tidewater import ResidentSigner, Wallet, signers
from tidewater.transfer import is_signature


def test_it_is_started_once_and_again_after_it_has_ended(tmp_path):
    script = [ROOT / "scripts/ci/soft-hsm", tmp_path, BINARY]
    line = subprocess.check_output(script, text=True).strip()
    key = subprocess.check_output(f"{line} --public-key", shell=True, text=True).strip()
    starts, file = tmp_path / "starts", tmp_path / "hsm.key"
    line = f"echo >>{starts}; sed -u 3q | {line} --resident"
    new = ["wallet", "new", file, "--resident", "--signer", line, "--public-key", key]
    subprocess.check_call([BINARY, *new])
    starts.unlink()
    wallet = Wallet.load(file)
    for message in (bytes([number]) * 5000 for number in range(7)):
        assert is_signature(wallet.sign(message), key, message)
    assert starts.read_text() == "\n" * 3


@pytest.mark.parametrize(
    ("line", "fault"),
    [
        ("exit 3", "without an answer"),
        ("cat", "signature"),
        ("yes", "signature"),
        ("exec sleep 9", "in 1 s"),
    ],
)
def test_a_failure_is_an_error_and_not_tried_again(line, fault, tmp_path, monkeypatch):
    monkeypatch.setattr(signers, "_TIMEOUT_S", 1 if "sleep" in line else 30)
    signer = ResidentSigner(Wallet(bytes(32)).key, f"echo >>{tmp_path}/starts; {line}")
    with pytest.raises(OSError, match=fault):
        signer.sign(b"message")
    assert (tmp_path / "starts").read_text() == "\n"
