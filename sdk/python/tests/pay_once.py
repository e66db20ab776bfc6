"""Gives an outbox one order, and prints the answer in one word. See `payers.py`."""

import sys
import time
from dataclasses import replace
from datetime import timedelta

from tidewater import Client, Genesis, Leg, NoReceipt, Outbox, Wallet, reference

given = dict(word.split("=", 1) for word in sys.argv[1:])
client = Client(Genesis.load("localnet/genesis.json"))
keys, cents = [Wallet.load(given["key"])], int(given["cents"])
if "hold" in given:
    order = client.settle(keys[0], client.lookup(given["hold"]).transfer)
elif "provider" in given:
    keys.append(Wallet.load(given["provider"]))
    own, via = (it.address for it in keys)
    client.pay_as(given["payer"])
    order = client.draft([Leg(own, via, "USD", cents), Leg(via, given["to"], "MXN", cents)])
else:
    order = client.order(keys[0], given["to"], "USD", cents)
order = replace(order, reference=reference(given["reference"]))
if "life_s" in given:
    order = replace(order, deadline_us=client.now_us() + int(given["life_s"]) * 10**6)
time.sleep(int(given.get("delay_s", 0)))
horizon = timedelta(seconds=int(given["horizon_s"])) if "horizon_s" in given else None
outbox = Outbox(client, given["outbox"], horizon)
try:
    if "cancel" in given:
        print("applied" if outbox.cancel(keys[0], order.reference).paid else "cancelled")
    else:
        receipt = outbox.submit(order, lambda it: it.signed_by(*keys))
        print("applied" if receipt.applied else "rejected")
except NoReceipt as error:
    print(type(error).__name__.lower().removesuffix("outcome"))
