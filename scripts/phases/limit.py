"""The least time that a network's round trips allow, with no computing, syncs or intervals."""

import tomllib
from dataclasses import dataclass
from pathlib import Path


@dataclass
class Network:
    """Where the validators are, and which of them are up."""

    regions: list[str]
    region_of: list[int]
    round_trip_ms: list[list[int]]
    live: list[int]

    @staticmethod
    def read(path: Path, size: int, down: set[int]) -> "Network":
        """Places `size` validators as the lab does, by the largest remainders."""
        file = tomllib.loads(path.read_text())
        shares = [count * size / sum(file["validators"]) for count in file["validators"]]
        counts = [int(share) for share in shares]
        for region in sorted(range(len(shares)), key=lambda it: -(shares[it] % 1))[
            : size - sum(counts)
        ]:
            counts[region] += 1
        region_of = [region for region, count in enumerate(counts) for _ in range(count)]
        live = [one for one in range(size) if one not in down]
        return Network(file["regions"], region_of, file["round_trip_ms"], live)

    @property
    def quorum(self) -> int:
        """How many validators a decision takes."""
        return len(self.region_of) - (len(self.region_of) - 1) // 3

    def trip(self, one: int, other: int) -> float:
        """One way, in milliseconds."""
        return (
            0
            if one == other
            else self.round_trip_ms[self.region_of[one]][self.region_of[other]] / 2
        )

    def gather(self, sent: dict[int, float], to: int) -> float:
        """When a validator has a quorum of the messages that all sent at those times."""
        return sorted(at + self.trip(one, to) for one, at in sent.items())[self.quorum - 1]

    def spread(self, source: int) -> dict[int, float]:
        """When each live validator has what one sends to all."""
        return {one: self.trip(source, one) for one in self.live}

    def exchange(self, sent: dict[int, float]) -> dict[int, float]:
        """When each live validator has a quorum of the messages that all send to all."""
        return {one: self.gather(sent, one) for one in self.live}

    def one_round_trip(self) -> list[float]:
        """For each author: until a quorum has answered. No acked transfer can take less (P2)."""
        return sorted(self.gather(self.spread(author), author) for author in self.live)

    def five_trips(self) -> list[float]:
        """For each author: push, statement, proposal and two votes, with the best leader."""

        def led_by(leader: int) -> list[float]:
            committed = self.exchange(self.exchange(self.spread(leader)))
            return sorted(self.gather(self.spread(it), leader) + committed[it] for it in self.live)

        leaders = {self.region_of[one]: one for one in self.live}
        return min(map(led_by, leaders.values()), key=lambda waits: waits[-1])
