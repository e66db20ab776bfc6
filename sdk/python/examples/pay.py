"""Pays one wallet, and sees the payment arrive: pay.py GENESIS KEY_FILE PAYEE AMOUNT"""

import sys

from tidewater import Client, Genesis, Wallet

genesis_file, key_file, payee, amount = sys.argv[1:]
client = Client(Genesis.load(genesis_file))
wallet, dollars = Wallet.load(key_file), client.currency("USD")
before = client.balance(payee, "USD")

transfer = client.order(wallet, payee, "USD", dollars.parse(amount)).signed_by(wallet)
receipt = client.submit(transfer)
print(f"{receipt.outcome.name} at position {receipt.position}")

# This is all that a payee needs to do, starting from the balance that it saved last.
if receipt.applied:
    records, balance = next(client.follow_wallet(payee, "USD", after=before))
    print(f"the payee sees {dollars.format(records[-1].transfer.order.legs[0].amount)} USD")
