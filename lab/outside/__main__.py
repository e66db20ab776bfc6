"""Records what clients send and get back while validators fail, and judges that record."""

import argparse
import asyncio
import gc
import multiprocessing
import random
import shutil
import sys
import tempfile
from pathlib import Path

import access_checks
import book_checks
import connector_checks
import file_checks
import firm_checks
import firm_tamper
import formats
import operation_checks
import tamper
from clients import Clients
from coding import code_and_read_back
from connectors import Connectors
from faults import Faults
from impostor import LIES
from judge import CHECKS, Judge
from network import Network
from orders import Orders
from record import Recorder, read_record
from sdks import COMMANDS

PARTS = [book_checks, connector_checks, file_checks, access_checks, operation_checks]
TAMPERINGS = [it for part in [tamper, firm_tamper, *PARTS] for it in part.TAMPERINGS]

# A run that never met one of these has not tested what it claims to.
MUST_BE_SEEN = [
    "receipts of basis committed",
    "receipts of basis commit_voted",
    "receipts signed in epoch 3",
    "receipts under a seal",
    "receipts under a handover",
    "false receipts from liars",
    "proofs of lies",
    "payments undone at a later leg",
    "applied payments of several legs",
    "applied changes",
    "applied changes of a wallet's key",
    "applied freezes",
    *(f"rejected: {it}" for it in formats.REJECTIONS[:7]),
    *(f"applied {it}" for it in ["holds", "settlements", "releases", "changes of a policy"]),
    "holds said to be open",
    "kept rejections",
    "applied notes",
    "rejected: stale_book",
    "heads of open books",
    "pages of books",
    "applied seizures",
    "rejected: not_frozen",
    "rejected: not_opened",
    *(f"connectors said: {it}" for it in ["applied", "rejected", "cancelled", "conflict", "404"]),
    "keys for which two orders raced",
    "keys that a connector found paid by another program",
    "remittances that a bank refused",
    "refunds over the cap",
    "effects of lost folders at connectors",
    "readers told of pruning",
    "movements that a webhook got again",
    "reads forbidden to a credential",
    "reads opened by a credential",
    "answers with a date before the ledger's time",
    "old balances signed",
    "proofs from ended epochs",
    "statements proved by the SDK",
    "payers killed",
    "runs of pay-file killed",
    "effects of archiving",
    "effects of partition",
    "effects of power-loss",
    "effects of clock-skew",
    "effects of full-disk",
    "spoiled copies refused",
    "newest statement pages",
    "old disks that said that they forgot",
    *(f"effects of lies to SDKs in {it}" for it in LIES),
    *(f"effects of false pages for the {sdk} SDK" for sdk in COMMANDS),
    *(
        f"{sdk} SDK, {whom}: {status}"
        for sdk in COMMANDS
        for whom in ["past liars", "under any faults"]
        for status in ["receipt", "state", "statement"]
    ),
]


async def run(network, options):
    orders = Orders(random.Random(options.seed))
    clients = Clients(network, orders, options.rate)
    connectors = Connectors(network, orders)
    network.sponsored_wallets = [formats.address(it) for it in orders.rich[40:42]]
    try:
        genesis = await network.found(orders.charter())
        orders.network = formats.network_id(genesis)
        orders.write_key(network.folder / "treasury.key", orders.treasury)
        opening = [(formats.address(wallet), *rest) for wallet, *rest in orders.opening]
        network.record("genesis", genesis=genesis, opening=opening)
        network.record("sponsored", wallets=network.sponsored_wallets)
        await connectors.set_up()
        faults = Faults(network, clients, connectors)
        length = await faults.run()
        if options.coded:
            print(f"{'':9}code the history, and read it back", flush=True)
            await code_and_read_back(faults, length)
    finally:
        await clients.abandon()
        await connectors.close()
        await network.close()
        network.record.file.close()


def is_caught(index):
    """Runs in a forked process of its own, which may spoil its copy of the record."""
    tamper, check = TAMPERINGS[index]
    tamper(JUDGE)
    return any(it not in FINDINGS[check] for it in check(Judge(JUDGE.events)))


def judge(folder):
    global JUDGE, FINDINGS
    gc.disable()
    JUDGE = Judge(read_record(folder / "record.jsonl"))
    checks = CHECKS + [it for part in [firm_checks, *PARTS] for it in part.CHECKS]
    FINDINGS = {check: dict.fromkeys(check(JUDGE)) for check in checks}
    seen = JUDGE.seen
    seen.update({"transfers signed": len(JUDGE.events["signed"]), "log entries": len(JUDGE.log)})
    for event in JUDGE.events["effects"]:
        seen.update({f"effects of {kind}": count for kind, count in event["counts"].items()})
    print("", *(f"{count:9,}  {name}" for name, count in sorted(seen.items())), "", sep="\n")
    for check, findings in FINDINGS.items():
        print(f"{f'BROKEN {len(findings)}' if findings else 'held':>9}  {check.__doc__}")
        for finding in list(findings)[:5]:
            print(f"{'':13}{finding:.700}")
    with multiprocessing.Pool(4, maxtasksperchild=1) as pool:
        caught = pool.map(is_caught, range(len(TAMPERINGS)), chunksize=1)
    print(f"\nThe judge caught {sum(caught)} of {len(caught)} errors planted in the record.")
    gaps = [f"never seen: {it}" for it in MUST_BE_SEEN if not seen[it]]
    gaps += [
        f"not caught: {it[0].__name__}" for it, ok in zip(TAMPERINGS, caught, strict=True) if not ok
    ]
    print(*gaps, sep="\n")
    return not gaps and not any(FINDINGS.values())


def main():
    parser = argparse.ArgumentParser(prog="independent-check", description=__doc__)
    parser.add_argument("--programs", type=Path, default="target/debug", help="the built programs")
    parser.add_argument("--validators", type=int, default=7, help="7 or more")
    parser.add_argument("--rate", type=int, default=500, help="new transfers a second")
    parser.add_argument("--seed", type=int, default=1, help="of the wallets and the orders")
    # Off because it adds a minute or two: see journal/bugs/known-46-the-second-checker.md.
    # Turn it on after any change to coded reads.
    parser.add_argument("--coded", action="store_true", help="also read the log back from pieces")
    parser.add_argument("--first-port", type=int, help="default: some free ports below 7000")
    parser.add_argument("--keep", action="store_true", help="keep the folder of a run that passes")
    parser.add_argument("--judge", type=Path, metavar="FOLDER", help="only judge a kept run again")
    options = parser.parse_args()
    folder = options.judge or Path(tempfile.mkdtemp(prefix="tidewater-outside-"))
    print(f"The record and the validators' logs are in {folder}", flush=True)
    if not options.judge:
        record = Recorder(folder / "record.jsonl")
        network = Network(
            options.programs.resolve(), folder, options.validators, record, options.first_port
        )
        asyncio.run(run(network, options))
    has_passed = judge(folder)
    print("PASSED" if has_passed else "FAILED")
    if has_passed and not options.keep and not options.judge:
        shutil.rmtree(folder)
    return 0 if has_passed else 1


sys.exit(main())
