"""Reads what all hosts noted in a run, in milliseconds since its start and on one clock."""

import json
from collections import defaultdict
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from statistics import median

from limit import Network


@dataclass
class Batch:
    """One of a block's batches. Its name is 0 unless it was followed."""

    name: int
    author: int
    sealed: float
    transfers: int


@dataclass
class Block:
    """The last proposal at a height."""

    leader: int
    proposed: float
    batches: list[Batch]


@dataclass
class Receipt:
    """One of the sampled transfers."""

    home: int
    sent: float
    received: float
    position: int


def quantile(values: list[float], share: float) -> float:
    """The value that this share of all do not exceed."""
    return (
        sorted(values)[min(int(share * len(values)), len(values) - 1)] if values else float("nan")
    )


def host_of(path: Path) -> int:
    """The index with which a file's name ends."""
    return int(path.name.rpartition("-")[2])


class Record:
    """The files `validator-N`, `clients-N` and `host-N` of one folder."""

    def __init__(self, folder: Path, network: Network) -> None:
        """Reads them all."""
        self.start_us = int(next(folder.glob("clients-*")).read_text().split()[0])
        self.offsets: dict[int, float] = defaultdict(float)
        #: By phase, then by batch or height, then by validator.
        self.moments: dict[str, dict[int, dict[int, float]]] = {}
        self.blocks: dict[int, Block] = {}
        #: Each block's first position and its count of entries.
        self.entries: dict[int, tuple[int, int]] = {}
        self._read_validators(folder)
        self._find_offsets(network)
        self._read_validators(folder)
        self.receipts = [
            Receipt(
                int(home), self._ms(host_of(path), sent), self._ms(host_of(path), at), int(position)
            )
            for path in folder.glob("clients-*")
            for at, _, position, sent, home in map(str.split, path.read_text().splitlines()[1:])
        ]
        self.samples: dict[int, list[dict[str, float]]] = {
            host_of(path): [json.loads(line) for line in path.read_text().splitlines()]
            for path in folder.glob("host-*")
        }

    def _ms(self, host: int, time_us: str) -> float:
        return (int(time_us) - self.start_us) / 1000 - self.offsets[host]

    def _read_validators(self, folder: Path) -> None:
        self.moments, self.blocks = defaultdict(lambda: defaultdict(dict)), {}
        for path in folder.glob("validator-*"):
            # A validator that was killed may have left half a line.
            for words in map(str.split, path.read_text().split("\n")[:-1]):
                if (
                    len(words) > 2
                    and len(words[0]) == len(str(self.start_us))
                    and words[2].isdigit()
                ):
                    self._read_line(
                        host_of(path),
                        self._ms(host_of(path), words[0]),
                        words[1],
                        int(words[2]),
                        words[3:],
                    )

    def _read_line(self, host: int, at: float, phase: str, key: int, rest: list[str]) -> None:
        if phase == "proposed" and (key not in self.blocks or self.blocks[key].proposed < at):
            batches = [
                Batch(int(name), int(author), self._ms(int(author), sealed), int(count))
                for name, author, sealed, count in (word.split(":") for word in rest)
            ]
            self.blocks[key] = Block(host, at, batches)
        if phase == "executed":
            self.entries[key] = (int(rest[0]), int(rest[1]))
        self.moments[phase][key].setdefault(int(rest[0]) if phase == "heard" else host, at)

    def _find_offsets(self, network: Network) -> None:
        """Takes every host's quickest pushes to have been equally quick, beyond the wire's time."""
        pushes = [
            (author, host, at - sealed - network.trip(author, host))
            for name, authors in self.moments["sealed"].items()
            for author, sealed in authors.items()
            for host, at in self.moments["pushed"][name].items()
        ]
        for _ in range(4):
            delays = defaultdict(list)
            for author, host, delay in pushes:
                delays[host].append(delay + self.offsets[author])
            least = {host: quantile(each, 0.03) for host, each in delays.items()}
            usual = median(least.values())
            self.offsets.update({host: it - usual for host, it in least.items()})

    def rates(self, host: int, from_s: float, to_s: float) -> dict[str, float]:
        """How much each counter of a host grew in a second of that time."""
        inside = [
            it for it in self.samples[host] if from_s <= it["time"] - self.start_us / 1e6 <= to_s
        ]
        rates: dict[str, float] = defaultdict(float)
        for name in {name for sample in inside for name in sample}:
            seen = [sample for sample in inside if name in sample]
            growth = sum(max(0, new[name] - old[name]) for old, new in pairwise(seen))
            rates[name] = growth / (seen[-1]["time"] - seen[0]["time"] or 1)
        return rates
