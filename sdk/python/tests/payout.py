"""Pays rows through an outbox on 16 threads, for the test that kills it."""

import csv
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

from tidewater import Client, Genesis, Outbox, Wallet, reference

genesis_file, key_file, payouts_csv, folder = sys.argv[1:]
client, wallet = Client(Genesis.load(genesis_file)), Wallet.load(key_file)
client.read_as(wallet)
outbox = Outbox(client, folder)


def pay(row):
    name, payee, amount = row
    order = client.order(wallet, payee, "USD", int(amount.replace(".", "")))
    order = replace(order, reference=reference(name))
    outcome = outbox.submit(order, lambda transfer: transfer.signed_by(wallet)).outcome.name
    print(f"{name} {outcome}\n", end="", flush=True)
    return outcome


with open(payouts_csv) as file, ThreadPoolExecutor(16) as threads:
    assert set(threads.map(pay, csv.reader(file))) == {"APPLIED"}
