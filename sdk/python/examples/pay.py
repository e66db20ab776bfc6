"""Pays one wallet, and sees the payment arrive: pay.py GENESIS KEY_FILE PAYEE AMOUNT"""

import sys

from tidewater import Client, Genesis, Wallet

genesis_file, key_file, payee, amount = sys.argv[1:]
client = Client(Genesis.load(genesis_file))

transfer = client.sign(Wallet.load(key_file), bytes.fromhex(payee), "USD", int(amount))
receipt = client.submit(transfer)
print(f"{receipt.outcome.name} at position {receipt.position}")

# This is all that a payee needs to do, starting from the position that it saved last.
for record in client.follow(receipt.position):
    order = record.transfer.order
    if record.receipt.applied and order.payee.hex() == payee:
        print(f"the payee sees {order.amount} minor units of {order.currency}")
    break
