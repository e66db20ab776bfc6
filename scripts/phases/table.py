"""Prints where the time went in a run on many hosts. lab/README.md says how to record one."""

import argparse
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from functools import cache
from itertools import accumulate, pairwise
from pathlib import Path
from statistics import mean, median

from limit import Network
from record import Record, quantile

#: When each validator finished a phase.
Times = dict[int, float]
Rates = dict[str, float]

SHARES: dict[str, Callable[[Rates], float]] = {
    "the validator, computing": lambda it: it["process/validator"] - sending(it),
    "the validator's links": lambda it: sending(it),
    "the bank's client": lambda it: it["process/load"],
    "other programs and the kernel": lambda it: (
        busy(it) - it["process/validator"] - it["process/load"]
    ),
    "stolen by other machines": lambda it: it["cpu/steal"],
    "idle, waiting for the disk": lambda it: it["cpu/iowait"],
    "idle, waiting for peers": lambda it: it["cpu/idle"],
    "the validator's threads that wait for a core": lambda it: total(it, "thread_starved_seconds"),
    "share of the time that the disk is busy": lambda it: it["disk/busy_s"],
    "GB a second read and written": lambda it: (
        (it["disk/read_bytes"] + it["disk/written_bytes"]) / 1e9
    ),
}


def total(rates: Rates, prefix: str) -> float:
    """The sum of the series whose names begin so."""
    return sum(rate for name, rate in rates.items() if name.startswith(prefix))


def sending(rates: Rates) -> float:
    """The cores of the threads that send and receive."""
    return total(rates, "thread_cpu_seconds_total/link-")


def busy(rates: Rates) -> float:
    """The cores that this host's own programs and kernel used."""
    return sum(rates[f"cpu/{name}"] for name in ["user", "nice", "system", "irq", "softirq"])


def show(heading: list[str], rows: Iterable[Iterable[object]]) -> None:
    """Prints a table in Markdown."""
    print("| " + " | ".join(heading) + " |\n|---|" + "--:|" * (len(heading) - 1))
    for row in rows:
        print("| " + " | ".join(map(str, row)) + " |")
    print()


def marks(times: Iterable[float]) -> list[float]:
    """When half, 90% and the last had finished."""
    values = list(times)
    return [quantile(values, share) for share in (0.5, 0.9, 1)]


def typical(rows: list[list[float]]) -> str:
    """The median of each column."""
    return " / ".join(f"{median(column):.0f}" for column in zip(*rows, strict=True))


@dataclass
class Phase:
    """One phase of one batch. After the phase before, it could have ended at `possible`."""

    name: str
    finished: Times
    possible: Times
    limit: Times


class Tables:
    """The tables for one part of a run."""

    def __init__(self, record: Record, network: Network, from_s: float, to_s: float) -> None:
        """Counts what was sent or sealed between these times."""
        self.record, self.network = record, network
        self.is_inside: Callable[[float], bool] = lambda ms: from_s * 1000 <= ms < to_s * 1000
        self.rates = {host: record.rates(host, from_s, to_s) for host in network.live}
        self.lasts: dict[str, Counter[int]] = defaultdict(Counter)
        self.after_proposal = cache(self._after_proposal)

    def _at(self, phase: str, key: int) -> Times:
        return {one: at for one, at in self.record.moments[phase][key].items() if one in self.rates}

    def _exchange(self, sent: Times) -> Times:
        return self.network.exchange(sent) if len(sent) >= self.network.quorum else {}

    def _after_proposal(self, height: int) -> list[Phase]:
        """The limits count from the proposal."""
        block = self.record.blocks[height]
        at = {it: self._at(it, height) for it in list(self.record.moments)}
        arrived = self.network.spread(block.leader)
        certified = self.network.exchange(arrived)
        committed = self.network.exchange(certified)
        return [
            Phase(
                "proposal arrived",
                at["proposal"],
                {one: block.proposed + it for one, it in arrived.items()},
                arrived,
            ),
            Phase("voted", at["voted"], at["proposal"], arrived),
            Phase("executed", at["executed"] | at["tried"], at["voted"], arrived),
            Phase(
                "sent the commit vote", at["commit-voted"], self._exchange(at["voted"]), certified
            ),
            Phase("committed", at["committed"], self._exchange(at["commit-voted"]), committed),
            Phase("had the results' signatures", at["results"], at["committed"], committed),
        ]

    def _phases(self, name: int, author: int, sealed: float, height: int) -> Iterator[Phase]:
        network, block = self.network, self.record.blocks[height]
        at = {it: self._at(it, name) for it in ["pushed", "checked", "synced", "vouched", "heard"]}
        wire, back = network.spread(author), network.spread(block.leader)
        yield Phase(
            "push arrived", at["pushed"], {one: sealed + it for one, it in wire.items()}, wire
        )
        yield Phase("checked", at["checked"], at["pushed"], wire)
        yield Phase("synced", at["synced"], at["checked"], wire)
        yield Phase("sent the statement", at["vouched"], at["synced"], wire)
        sent = {one: it + back[one] for one, it in at["vouched"].items()}
        yield Phase(
            "the leader had it", at["heard"], sent, {one: wire[one] + back[one] for one in wire}
        )
        least = network.gather(wire, block.leader)
        heard = sorted(at["heard"].values())[network.quorum - 2 :][:1]
        certified = {block.leader: min([block.proposed, *heard])}
        yield Phase("certificate", certified, {}, {block.leader: least})
        yield Phase("proposed", {block.leader: block.proposed}, certified, {block.leader: least})
        for it in self.after_proposal(height):
            yield Phase(
                it.name, it.finished, it.possible, {one: least + ms for one, ms in it.limit.items()}
            )

    def phases(self) -> None:
        """Each phase of the followed batches, in milliseconds since the seal."""
        columns: dict[str, list[list[list[float]]]] = defaultdict(lambda: [[], [], []])
        for height, block in self.record.blocks.items():
            for batch in block.batches:
                if not (batch.name and self.is_inside(batch.sealed) and block.leader in self.rates):
                    continue
                for phase in self._phases(batch.name, batch.author, batch.sealed, height):
                    finished, limit, own = columns[phase.name]
                    late = {
                        one: it - phase.possible[one]
                        for one, it in phase.finished.items()
                        if one in phase.possible
                    }
                    if phase.finished:
                        finished.append(marks(it - batch.sealed for it in phase.finished.values()))
                        limit.append(marks(phase.limit.values()))
                    if late:
                        own.append(marks(late.values()))
                        self.lasts[phase.name][max(late, key=late.__getitem__)] += 1
        show(
            [
                "ms since the seal",
                "half / 90% / last",
                "the limit",
                "its own delay: half / 90% / last",
                "that last, at p99",
                "most often that last",
            ],
            (
                [
                    name,
                    *map(typical, [finished, limit, own]),
                    f"{quantile([it[-1] for it in own], 0.99):.0f}" if own else "",
                    ", ".join(
                        f"{one} ({count / len(own):.0%})"
                        for one, count in self.lasts[name].most_common(3)
                    ),
                ]
                for name, (finished, limit, own) in columns.items()
            ),
        )

    def requests(self) -> None:
        """The steps of the sampled transfers, and the limits."""
        record, network = self.record, self.network
        firsts = sorted(
            (first, height) for height, (first, count) in record.entries.items() if count
        )
        ways = []
        for receipt in record.receipts:
            first, height = firsts[bisect_right(firsts, (receipt.position, 1 << 64)) - 1]
            block, region = record.blocks.get(height), network.region_of[receipt.home]
            near = (
                [receipt.home]
                if receipt.home in self.rates
                else [one for one in network.live if network.region_of[one] == region]
            )
            ends = [
                [at for one, at in self._at(it, height).items() if one in near]
                for it in ["committed", "results"]
            ]
            if block and block.batches and all(ends) and self.is_inside(receipt.sent):
                # Repeats get no position, so the batch is exact only in a block without them.
                counts = list(accumulate(batch.transfers for batch in block.batches))
                place = (receipt.position - first) * counts[-1] / record.entries[height][1]
                sealed = block.batches[bisect_right(counts, place)].sealed
                committed, results = (min(median(it), receipt.received) for it in ends)
                way = [receipt.sent, sealed, block.proposed, committed, results, receipt.received]
                ways.append([way[-1] - way[0], *(end - start for start, end in pairwise(way))])
        ways.sort()
        parts = {
            "typical": ways[len(ways) * 45 // 100 : len(ways) * 55 // 100],
            "slowest 1%": ways[len(ways) * 99 // 100 :],
        }
        show(
            [
                "mean ms",
                "in all",
                "to the seal",
                "to the proposal",
                "to the commit",
                "to the results",
                "to the receipt",
            ],
            (
                [name, *(f"{mean(column):.0f}" for column in zip(*part, strict=True))]
                for name, part in parts.items()
            ),
        )
        waits = {
            "measured, if acked": [way[0] for way in ways],
            "five trips": network.five_trips(),
            "one round trip to a quorum": network.one_round_trip(),
        }
        show(
            ["ms", "p50", "p99"],
            (
                [name, *(f"{quantile(it, share):.0f}" for share in (0.5, 0.99))]
                for name, it in waits.items()
            ),
        )

    def hosts(self) -> None:
        """What the cores did, on all hosts and on those that were most often last."""
        lasts: Counter[int] = sum(
            (it for name, it in self.lasts.items() if name != "proposed"), Counter()
        )
        worst = [one for one, _ in lasts.most_common(5)]
        show(
            ["cores", "mean", "half / 90% / most", *(f"host {one}" for one in worst)],
            (
                [
                    name,
                    f"{mean(map(read, self.rates.values())):.2f}",
                    " / ".join(f"{it:.2f}" for it in marks(map(read, self.rates.values()))),
                    *(f"{read(self.rates[one]):.2f}" for one in worst),
                ]
                for name, read in SHARES.items()
            ),
        )


def main() -> None:
    """Prints all tables."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="with the files of all hosts")
    parser.add_argument("--wan", type=Path, required=True, help="the regions and round trips")
    parser.add_argument("--seconds", type=float, nargs=2, required=True, metavar=("FROM", "TO"))
    parser.add_argument("--down", type=int, nargs="*", default=[], help="validators to leave out")
    options = parser.parse_args()
    network = Network.read(
        options.wan, len(list(options.folder.glob("validator-*"))), set(options.down)
    )
    tables = Tables(Record(options.folder, network), network, *options.seconds)
    tables.requests()
    tables.phases()
    tables.hosts()


if __name__ == "__main__":
    main()
