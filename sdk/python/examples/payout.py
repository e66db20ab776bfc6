"""Pays everyone in a CSV file exactly once, however often it is killed and started again.

    payout.py GENESIS KEY_FILE PAYOUTS_CSV OUTBOX

Each row is `reference,payee,amount`, such as `INV-42,tw1...,25.00`. The whole file is checked
before anything is paid. The outbox makes it safe: it keeps each order on disk before it is signed,
and pays each reference at most once.
"""

import csv
import sys
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from typing import NamedTuple

from tidewater import Client, Currency, Genesis, Leg, NoReceipt, Outbox, Wallet, reference

CURRENCY = "USD"
PAYOUTS_AT_ONCE = 16
EXIT_BAD_FILE = 2


class Payout(NamedTuple):
    name: str
    reference: bytes
    leg: Leg


def read(payouts_csv: str, sender: str, currency: Currency) -> list[Payout]:
    payouts: dict[bytes, Payout] = {}
    # Spreadsheets put a byte order mark in front, which is no part of the first reference.
    with open(payouts_csv, newline="", encoding="utf-8-sig") as file:
        rows = csv.reader(file, strict=True)
        try:
            for row in filter(None, rows):
                payout = parse(row, sender, currency)
                if payouts.setdefault(payout.reference, payout) is not payout:
                    raise ValueError(f"an earlier row has the reference {payout.name}")
        except (ValueError, csv.Error) as error:
            raise ValueError(f"{payouts_csv}, line {rows.line_num}: {error}") from error
    if not payouts:
        raise ValueError(f"{payouts_csv} has no rows")
    return list(payouts.values())


def parse(row: list[str], sender: str, currency: Currency) -> Payout:
    if len(row) != 3:
        raise ValueError("a row is reference,payee,amount")
    name, payee, amount = row
    if (minor_units := currency.parse(amount)) == 0:
        raise ValueError("the amount is zero")
    return Payout(name, reference(name), Leg(sender, payee, currency.code, minor_units))


def pay(client: Client, outbox: Outbox, wallet: Wallet, payout: Payout) -> str:
    order = client.order(wallet, payout.leg.payee, CURRENCY, payout.leg.amount)
    try:
        order = replace(order, reference=payout.reference)
        outcome = outbox.submit(order, lambda transfer: transfer.signed_by(wallet)).outcome.name
    except NoReceipt as error:
        outcome = type(error).__name__
    print(f"{payout.name} {outcome}\n", end="", flush=True)
    return outcome


def main(genesis_file: str, key_file: str, payouts_csv: str, outbox_folder: str) -> int:
    client, wallet = Client(Genesis.load(genesis_file)), Wallet.load(key_file)
    client.read_as(wallet)
    try:
        payouts = read(payouts_csv, wallet.address, client.currency(CURRENCY))
    except ValueError as error:
        print(f"{error}; this run has paid nothing", file=sys.stderr)
        return EXIT_BAD_FILE
    with ThreadPoolExecutor(PAYOUTS_AT_ONCE) as threads:
        outcomes = list(
            threads.map(partial(pay, client, Outbox(client, outbox_folder), wallet), payouts)
        )
    print("outcomes:", dict(Counter(outcomes)))

    # The statement is proven complete, so a second payment could not hide.
    paid, statement = defaultdict(list), client.statement(wallet.address, CURRENCY)
    for line in statement.lines + statement.post_dated:
        if line.amount < 0:
            paid[line.record.transfer.order.reference].append((line.counterparty, -line.amount))
    is_done = all(outcome == "APPLIED" for outcome in outcomes) and all(
        paid[it.reference] == [(it.leg.payee, it.leg.amount)] for it in payouts
    )
    print("the ledger shows each payout once" if is_done else "NOT EVERY PAYOUT IS MADE ONCE")
    return 0 if is_done else 1


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
