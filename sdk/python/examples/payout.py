"""Pays everyone in a CSV file exactly once, however often it is killed and started again.

    payout.py GENESIS KEY_FILE PAYOUTS_CSV OUTBOX

Each row is `reference,payee,amount`, such as `INV-42,tw1...,25.00`. The outbox makes it safe:
it keeps each order on disk before it is signed, and pays each reference at most once.
"""

import csv
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial

from tidewater import Client, Genesis, NoReceipt, Outbox, Wallet, reference

CURRENCY = "USD"
PAYOUTS_AT_ONCE = 16


def pay(client: Client, outbox: Outbox, wallet: Wallet, row: list[str]) -> str:
    name, payee, amount = row
    order = client.order(wallet, payee, CURRENCY, client.currency(CURRENCY).parse(amount))
    try:
        order = replace(order, reference=reference(name))
        outcome = outbox.submit(order, lambda transfer: transfer.signed_by(wallet)).outcome.name
    except NoReceipt as error:
        outcome = type(error).__name__
    print(f"{name} {outcome}\n", end="", flush=True)
    return outcome


def main(genesis_file: str, key_file: str, payouts_csv: str, outbox_folder: str) -> int:
    client, wallet = Client(Genesis.load(genesis_file)), Wallet.load(key_file)
    with open(payouts_csv, newline="") as file:
        rows = list(csv.reader(file))
    with ThreadPoolExecutor(PAYOUTS_AT_ONCE) as threads:
        outcomes = list(
            threads.map(partial(pay, client, Outbox(client, outbox_folder), wallet), rows)
        )
    print("outcomes:", dict(Counter(outcomes)))

    # The statement is proven complete, so a second payment could not hide.
    debits = [line for line in client.statement(wallet.address, CURRENCY).lines if line.amount < 0]
    paid = Counter(line.record.transfer.order.reference for line in debits)
    is_done = all(paid[reference(name)] == 1 for name, _, _ in rows)
    print("the ledger shows each payout once" if is_done else "NOT EVERY PAYOUT IS MADE")
    return 0 if is_done else 1


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
