"""Who may dispute which handovers (K6).

A member that we know only from a handover cannot alone dispute that one, or any before it. If our
chain is true, it is a liar with retired keys. If ours is forged, the forger has chosen its address.
"""

from dataclasses import dataclass, field


@dataclass
class Dissent:
    """The members of one committee whose chain was last heard to differ from ours."""

    epoch: int
    enough: int
    """So many include an honest one."""
    members: set[str] = field(default_factory=set)

    def testify(self, member: str, agrees: bool) -> int:
        """Notes whether it has our chain. Gives the epoch after which it may dispute handovers."""
        (self.members.discard if agrees else self.members.add)(member)
        return self.epoch if len(self.members) < self.enough else 0
