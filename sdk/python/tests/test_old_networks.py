"""What a real earlier build saved still verifies."""

import json

from conftest import ROOT

from tidewater import Genesis, Receipt


def test_a_genesis_and_handovers_without_a_limit_on_accounts_keep_their_bytes() -> None:
    genesis = Genesis.load(ROOT / "samples/old/eaedd3b-genesis.json")
    saved = json.loads((ROOT / "samples/old/eaedd3b-receipt.json").read_bytes())
    proof = saved["receipt"] | {"handovers": saved["handovers"]}
    assert Receipt.verify(proof, bytes.fromhex(saved["id"]), genesis).epoch == 2
