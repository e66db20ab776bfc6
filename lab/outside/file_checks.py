"""Two rivals pay each file, are killed, and lose their outboxes. Each row must be paid once."""

import asyncio
import itertools
import shutil
from collections import Counter
from collections.abc import Iterator

from clients import Clients
from formats import address
from judge import Judge, reference_of
from record import now

ROWS, TRIES = 10, 10
# Longer than the outage in which an old quorum is alone, and then catches up.
PATIENCE_S = 120


async def pay_one_file(clients: Clients, name: str, rival: int) -> None:
    """The first try may be killed. After the exit code 6, the same command is run again."""
    outbox = clients.network.folder / f"file-outbox-{rival}"
    command = f"pay-file {name}.csv --from treasury.key --outbox {outbox} --results {name}.{rival}"
    command += f" --run {name} --count {ROWS} --total {ROWS}.00"
    life_s, end = clients.random.uniform(0.05, 0.6), now() + PATIENCE_S * 10**6
    while now() < end:
        if clients.random.random() < 0.2:
            shutil.rmtree(outbox, ignore_errors=True)
        sent = now()
        code, _, errors = await clients.network.command(command, kill_after_s=life_s)
        clients.record("file", name=name, rival=rival, sent=sent, code=code, errors=errors)
        if code == 0:
            return
        life_s = 60


async def pay_files(clients: Clients) -> None:
    payee = address(clients.orders.rich[-2])
    for name in (f"FILE-{it}" for it in itertools.count()):
        rows = "".join(f"{payee},1.00,{name}-{it}\n" for it in range(ROWS))
        (clients.network.folder / f"{name}.csv").write_text(f"to,amount,reference\n{rows}")
        await asyncio.gather(*(pay_one_file(clients, name, it) for it in range(2)))
        await asyncio.sleep(3)
        while clients.is_resting:
            await asyncio.sleep(0.1)
        if not clients.is_running:
            return


def rows_are_paid_once(judge: Judge) -> Iterator[str]:
    """`pay-file` pays each row exactly once, among rivals, kills and lost outboxes."""
    applied = (it for it, entry in zip(judge.transfers, judge.log, strict=True) if entry[3] == 0)
    paid = Counter(map(reference_of, applied))
    for event in judge.events["file"]:
        judge.seen["runs of pay-file killed"] += event["code"] < 0
        if event["code"] not in (-9, 0, 6):
            yield f"pay-file ended so: {event}"
    failed = (it for it in judge.events["file"] if it["code"])
    owed = (it for it in failed if not any(map(judge.is_in_outage, [it["sent"], it["time"]])))
    for (name, _), tries in Counter((it["name"], it["rival"]) for it in owed).items():
        if tries > TRIES:
            yield f"{tries} tries to pay {name} failed outside an outage"
    for name in {it["name"] for it in judge.events["file"]}:
        judge.seen["rows of files"] += ROWS
        if (times := [paid[f"{name}-{it}"] for it in range(ROWS)]) != [1] * ROWS:
            yield f"the rows of {name} were paid {times} times"


def position_of_a_row(judge: Judge) -> int:
    rows = (index for index, it in enumerate(judge.transfers) if it.reference[:5] == b"FILE-")
    return next(it for it in rows if judge.log[it][3] == 0)


def pay_a_row_twice(judge: Judge) -> None:
    judge.log.append(judge.log[position_of_a_row(judge)])


def leave_a_row_unpaid(judge: Judge) -> None:
    judge.log[position_of_a_row(judge)][3] = 1


def fail_again_and_again(judge: Judge) -> None:
    judge.events["file"] += [judge.events["file"][0] | {"code": 6}] * (TRIES + 1)


CHECKS = [rows_are_paid_once]
TAMPERINGS = [
    (pay_a_row_twice, rows_are_paid_once),
    (leave_a_row_unpaid, rows_are_paid_once),
    (fail_again_and_again, rows_are_paid_once),
]
