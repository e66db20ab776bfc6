"""Has the members code a finished run's history, takes pieces away, and reads it again."""

import asyncio

from faults import Faults
from record import now

CODING_WAIT_S = 60


def copies(faults: Faults) -> set[str]:
    """The chunks of which some member has a whole copy."""
    homes = [faults.network.home(it) for it in faults.everyone]
    places = ["archive/*/chunks/*/chunk-*", "data/chunk-*"]
    return {it.name for home in homes for place in places for it in home.glob(place)}


async def code_and_read_back(faults: Faults, length: int) -> None:
    """It follows the first reading back, which must find each member's own copy."""
    network, chunks = faults.network, copies(faults)
    await faults.propose("coding", "draft --set code_after_ms=10000", faults.everyone[faults.f :])
    await network.must("governance wait coding.json")
    began = now()
    # The chunks after the newest archived checkpoint stay whole, so not all copies go.
    while len(chunks - copies(faults)) < len(chunks) / 3 and now() - began < CODING_WAIT_S * 1e6:
        await asyncio.sleep(1)
    if not (dropped := chunks - copies(faults)):
        raise RuntimeError("every chunk still has a whole copy, so no read would need pieces")
    faults.record("effects", counts={"coding": len(dropped)})

    victims = await faults.leaders(2 * faults.f)
    wiped, killed = victims[: faults.f], victims[faults.f :]
    await network.wait_for("/whole", faults.everyone)
    network.kill(wiped)
    for node in wiped:
        faults.replace_disk(node, with_backup=False)
        network.mount_empty_archive(node)
    network.start(wiped)
    await network.wait_for("/whole", wiped)
    network.kill(killed)
    logs = await asyncio.gather(*map(faults.read_log_from, wiped))
    for node, log in zip(wiped, logs, strict=True):
        faults.record_digest("coded_digest", node, log[:length])
