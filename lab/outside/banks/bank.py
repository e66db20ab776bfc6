"""Puts questions to the Python SDK, one JSON object a line, and prints what it believes."""

import json
import os
import sys
import time
from dataclasses import replace

import tidewater

GENESIS, TREASURY = tidewater.Genesis.load("genesis.json"), tidewater.Wallet.load("treasury.key")


def receipt(it):
    fields = {"id": it.id.hex(), "position": it.position, "height": it.height}
    return {"status": "receipt", "outcome": it.outcome.value + 32 * it.leg} | fields


def answer(client, question):
    subject = question["subject"]
    match question["ask"]:
        case "pay":
            order = replace(
                client.order(TREASURY, question["payee"], "USD", 100),
                reference=tidewater.reference(subject),
                deadline_us=int((time.time() + 3) * 1e6),
            )
            outbox = tidewater.Outbox(client, "outbox")
            return receipt(outbox.submit(order, lambda it: it.signed_by(TREASURY)))
        case "submit":
            return receipt(client.submit(tidewater.Transfer.parse(question["bytes"])))
        case "lookup":
            record = client.lookup(f"{subject}@{client.genesis.network.hex()}")
            return receipt(record.receipt) if record else {"status": "unknown"}
        case "balance":
            it = client.balance(subject, "USD")
            facts = {"amount": str(it.amount), "count": it.count}
            return {"status": "state", "height": it.height, "facts": facts}
        case "settings":
            it = client.settings(subject, "USD")
            facts = {"signing_key": it.signing_key, "consent": it.consent, "frozen": it.frozen}
            return {"status": "state", "height": it.height, "facts": facts}
        case "statement":
            statement = client.statement(subject, "USD")
            return {"status": "statement", "statement": json.loads(statement.to_json())}


def ending(client, question):
    try:
        return answer(client, question)
    except tidewater.Expired as expired:
        return {"status": "expired", "id": expired.id.hex()}
    except tidewater.Refused as refused:
        return {"status": "refused", "id": refused.id.hex(), "reason": refused.reason}
    except (tidewater.UnknownOutcome, tidewater.Unavailable) as error:
        return {"status": "unknown", "error": str(error)}
    except Exception as error:
        return {"status": "crashed", "error": repr(error)}


kept = tidewater.Client(GENESIS)
for question in map(json.loads, sys.stdin):
    # A new client has not yet learned to avoid the liars.
    liars = [tidewater.Endpoint(it["member"], it["url"]) for it in question["liars"]]
    client = tidewater.Client(GENESIS, liars) if liars else kept
    client.show_pass(os.environ["TIDEWATER_PASS"])
    print(json.dumps(ending(client, question)), flush=True)
