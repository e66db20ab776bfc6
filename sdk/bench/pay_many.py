"""Pays one cent to each address in a file: `pay_many.py plain|outbox GENESIS KEY_FILE PAYEES`."""

import sys
from pathlib import Path

from tidewater import Client, Genesis, Outbox, Wallet

how, genesis, key, payees = sys.argv[1:]
client, wallet = Client(Genesis.load(genesis)), Wallet.load(key)
orders = (client.order(wallet, to, "USD", 1) for to in Path(payees).read_text().split())
if how == "outbox":
    receipts = Outbox(client, "outbox").submit_many(orders, lambda it: it.signed_by(wallet))
else:
    receipts = client.submit_many(it.signed_by(wallet) for it in orders)
assert all(it.applied for it in receipts)
