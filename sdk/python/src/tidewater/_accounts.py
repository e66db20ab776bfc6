"""Balances and settings, each signed by f+1 validators."""

import time
from collections import Counter
from itertools import islice
from typing import TypeVar

from ._address import canonical
from ._codec import uint
from ._roster import Roster
from .committee import Committee
from .endpoint import Connection
from .errors import InvalidProof, Unavailable
from .proofs import Balance, Settings

T = TypeVar("T", Balance, Settings)

_MAX_AGE_S = 20


class Accounts:
    def __init__(self, roster: Roster) -> None:
        self.roster = roster

    def path(self, wallet: str, currency: str) -> str:
        return f"wallets/{wallet}/{self.roster.currency(currency).code}/"

    def recent(self, kind: type[T], wallet: str, currency: str) -> T:
        wallet, currency = canonical(wallet), self.roster.currency(currency).code
        height = self.roster.in_newest_epoch(self._recent_height)
        answer = self.confirm(kind, wallet, currency, height)
        # Validators that are cut off can still sign what was true long ago.
        if (age_s := time.time() - answer.timestamp_us / 1e6) > _MAX_AGE_S:
            why = "the network has stalled, or this machine's clock is wrong"
            raise Unavailable(f"the newest answer is {age_s:.0f} s old: {why}")
        return answer

    def confirm(self, kind: type[T], wallet: str, currency: str, height: int, more: str = "") -> T:
        query = f"height={height}{more}"
        path = f"{self.path(wallet, currency)}{kind.__name__.lower()}?{query}&signed=true"

        def signed(connection: Connection) -> T:
            answer = connection.call_patiently(path)
            value = kind.read(wallet, currency, answer)
            # Whoever is on the path can play back an older answer, with its true signature.
            if value.height != height:
                raise InvalidProof("the answer is for another height")
            self.roster.share(connection, value.statement(), answer["share"])
            return value

        def agreed(committee: Committee) -> T:
            votes: Counter[T] = Counter()
            answers = self.roster.canvass(signed, committee.one_honest)
            while True:
                votes[value := next(answers)] += 1
                if votes[value] == committee.one_honest:
                    return value

        return self.roster.in_newest_epoch(agreed)

    def _recent_height(self, committee: Committee) -> int:
        """The middle one of the heights that a quorum has reached.

        f liars can move it neither into the past nor into the future. It is never before a
        receipt that this client has seen.
        """
        answers, heights = self.roster.canvass(self._height, committee.quorum), []
        try:
            for height in islice(answers, committee.quorum):
                heights.append(height)
        except Unavailable:
            if len(heights) < committee.one_honest:
                raise
        return max(sorted(heights)[-committee.one_honest], self.roster.epochs.newest_height)

    def _height(self, connection: Connection) -> int:
        height: int = self.roster.status(connection)["executed_height"]
        uint(height, 8)
        return height
