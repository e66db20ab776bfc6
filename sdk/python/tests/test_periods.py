"""Periods and cut-offs mean real time."""

import time
from datetime import UTC, datetime, timedelta
from types import SimpleNamespace

import pytest
from conftest import Localnet


def test_a_statement_ends_where_it_was_asked_to_or_is_refused(localnet: Localnet) -> None:
    client, account = localnet.client(), (localnet.bob.address, "USD")
    for read in client.statement, client.prove_statement:
        with pytest.raises(ValueError, match="has not ended"):
            read(*account, until=datetime.now(UTC) + timedelta(hours=6))
    end = datetime.now(UTC)
    assert f"{end:%FT%T.%fZ}" in client.statement(*account, until=end).to_csv().splitlines()[-1]


def test_a_csv_names_a_payment_that_was_dated_ahead(
    localnet: Localnet, monkeypatch: pytest.MonkeyPatch
) -> None:
    slow = SimpleNamespace(time_ns=lambda: time.time_ns() - 3600 * 10**9)
    monkeypatch.setattr("tidewater.statement.time", slow)
    statement = localnet.client().statement(localnet.bob.address, "USD")
    *_, row, closing = statement.to_csv().splitlines()
    assert f",,{statement.post_dated[-1].record.receipt.id.hex()}," in row
    assert row.endswith(",,,post-dated movement of 25.00 outside the closing balance")
    assert closing.endswith(",closing balance")


def test_a_cut_off_counts_at_half_speed_while_the_ledger_is_ahead(
    localnet: Localnet, monkeypatch: pytest.MonkeyPatch
) -> None:
    client, now_us = localnet.client(), time.time_ns() // 1000
    cut_off_us, ledger_us = now_us + 40 * 10**6, now_us + 3600 * 10**6
    assert client.deadline_at(cut_off_us) == cut_off_us
    # A time that was signed before an outage of 50 s, and that no reading replaces.
    monkeypatch.setattr(client, "now_us", lambda: ledger_us + 25 * 10**6)
    monkeypatch.setattr(client._roster.clock, "_signed", (ledger_us / 1e6, time.monotonic() - 50))
    assert ledger_us < client.deadline_at(cut_off_us) <= ledger_us + 20 * 10**6
    assert client.deadline_at(now_us) == now_us
