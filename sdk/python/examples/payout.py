"""Pays everyone in a CSV file exactly once, however often it is killed and started again.

    payout.py GENESIS KEY_FILE PAYOUTS_CSV JOURNAL

Each row is `reference,payee,amount`, with a UUID as the reference. Two rules make it safe:

1. A transfer is in the journal, on disk, before it is first sent. After a crash the same bytes
   are sent again, and the network applies them at most once.
2. A payout is signed anew only when f+1 validators have signed that its transfer expired.
"""

import csv
import json
import sqlite3
import sys
import time
import uuid
from collections import Counter

from tidewater import Client, Expired, Genesis, Receipt, Refused, Transfer, Wallet

CURRENCY = "USD"
# Small enough to be sent well before the deadline that signing sets.
PAYOUTS_AT_ONCE = 50


def open_journal(path: str, payouts_csv: str) -> sqlite3.Connection:
    journal = sqlite3.connect(path)
    # Two runs at once could each sign the same payout.
    journal.execute("PRAGMA locking_mode = EXCLUSIVE")
    journal.execute("PRAGMA synchronous = EXTRA")
    with journal, open(payouts_csv, newline="") as rows:
        journal.execute("BEGIN EXCLUSIVE")
        journal.execute(
            "CREATE TABLE IF NOT EXISTS payouts (reference BLOB PRIMARY KEY, payee BLOB,"
            " amount INTEGER, transfer BLOB, outcome TEXT, receipt TEXT)"
        )
        journal.executemany(
            "INSERT OR IGNORE INTO payouts (reference, payee, amount) VALUES (?, ?, ?)",
            (
                (uuid.UUID(reference).bytes, bytes.fromhex(payee), int(amount))
                for reference, payee, amount in csv.reader(rows)
            ),
        )
    return journal


def sign_next(journal: sqlite3.Connection, client: Client, wallet: Wallet) -> list[Transfer]:
    """The next payouts that have no outcome, each with its one transfer safely on disk."""
    query = "SELECT reference, payee, amount, transfer FROM payouts WHERE outcome IS NULL LIMIT ?"
    transfers = []
    with journal:
        for reference, payee, amount, data in journal.execute(query, [PAYOUTS_AT_ONCE]).fetchall():
            data = data or client.sign(wallet, payee, CURRENCY, amount, reference=reference).data
            journal.execute(
                "UPDATE payouts SET transfer = ? WHERE reference = ?", [data, reference]
            )
            transfers.append(Transfer(data))
    return transfers


def pay(journal: sqlite3.Connection, client: Client, transfers: list[Transfer]) -> None:
    results = client.submit_many(transfers)
    with journal:
        for transfer, result in zip(transfers, results, strict=True):
            row: tuple[bytes | None, str | None, str | None]
            if isinstance(result, Receipt):
                row = (transfer.data, result.outcome.name, json.dumps(result.proof))
            elif isinstance(result, Expired):
                row = (None, None, None)
            elif isinstance(result, Refused):
                row = (transfer.data, f"REFUSED_{result.reason.upper()}", None)
            else:
                continue  # The outcome is not known, so the same bytes go again.
            journal.execute(
                "UPDATE payouts SET transfer = ?, outcome = ?, receipt = ? WHERE reference = ?",
                [*row, transfer.order.reference],
            )


def reconcile(journal: sqlite3.Connection, client: Client, wallet: Wallet) -> bool:
    """Whether the wallet's statement shows each applied payout once, and no other at all."""
    rows = journal.execute("SELECT reference, payee, amount, outcome FROM payouts").fetchall()
    references = {row[0] for row in rows}
    orders = (record.transfer.order for record in client.statement(wallet.id, CURRENCY))
    in_ledger = Counter(
        (order.reference, order.payee, order.amount)
        for order in orders
        if order.sender == wallet.id and order.reference in references
    )
    print("outcomes:", dict(Counter(row[3] for row in rows)))
    return in_ledger == Counter(row[:3] for row in rows if row[3] == "APPLIED")


def main(genesis_file: str, key_file: str, payouts_csv: str, journal_file: str) -> int:
    client, wallet = Client(Genesis.load(genesis_file)), Wallet.load(key_file)
    journal = open_journal(journal_file, payouts_csv)
    while transfers := sign_next(journal, client, wallet):
        print(f"sending {len(transfers)} payouts", flush=True)
        pay(journal, client, transfers)
    # The validator that gives the statement may be a moment behind the one that gave a receipt.
    for delay_s in [0, 1, 3]:
        time.sleep(delay_s)
        if agrees := reconcile(journal, client, wallet):
            break
    print("the ledger agrees with the journal" if agrees else "THE LEDGER DISAGREES")
    return 0 if agrees else 1


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
