"""Gets a group of transfers into the log, through one validator after another."""

import time
from collections import defaultdict
from collections.abc import Sequence

from ._codec import Json, untrusted
from ._roster import Roster
from .endpoint import CallFailed, Connection
from .errors import Refused, TidewaterError
from .genesis import Genesis
from .proofs import Receipt
from .transfer import Transfer, deadline_s

# As many of the largest transfers as fit in a request.
GROUP_SIZE = 240

# Every repeat of a transfer is copied to every validator, so repeats grow rarer.
_FIRST_WAIT_S, _LONGEST_WAIT_S = 2.0, 8.0
_FIRST_PAUSE_S, _LONGEST_PAUSE_S = 0.05, 5.0
# A sound transfer may hear these, even one that has been applied.
_ABOUT_TIMING = {"busy", "over_limit", "behind", "deadline_passed"}


class Submission:
    def __init__(self, transfers: Sequence[Transfer], genesis: Genesis, roster: Roster) -> None:
        self._genesis, self._roster = genesis, roster
        self._open = {transfer.id: transfer for transfer in transfers}
        # By reason, or liars could add theirs to an honest validator's milder one.
        self._objectors: dict[tuple[bytes, str], set[int]] = defaultdict(set)
        self._enough_objectors = min(genesis.one_honest, len(roster.line()))
        self._wait_s, self._pause_s = _FIRST_WAIT_S, _FIRST_PAUSE_S
        self._results: dict[bytes, Receipt | Refused] = {}

    def run(self) -> dict[bytes, Receipt | Refused]:
        """The result of each transfer that got one before its deadline."""
        while self._open:
            for connection in self._roster.line():
                self._attempt(connection)
                now = time.time()
                self._open = {id: it for id, it in self._open.items() if deadline_s(id) > now}
                if not self._open:
                    return self._results
                self._roster.demote(connection)
            # Everybody has been tried, and is left alone for as long as any of them asked.
            time.sleep(min(self._pause_s, _LONGEST_PAUSE_S))
            self._pause_s = min(2 * self._pause_s, _LONGEST_PAUSE_S)
        return self._results

    def _attempt(self, connection: Connection) -> None:
        transfers = list(self._open.values())
        body = {
            "transfers": [it.data.hex() for it in transfers],
            "wait_ms": int(self._wait_s * 1e3),
        }
        try:
            with untrusted("answer"):
                answers = connection.call("transfers", body, self._wait_s)["answers"]
                for transfer, answer in zip(transfers, answers, strict=True):
                    self._take(transfer.id, answer, connection.validator)
                if any(answer["status"] == "pending" for answer in answers):
                    self._wait_s = min(1.5 * self._wait_s, _LONGEST_WAIT_S)
        except CallFailed as failure:
            self._pause_s = max(self._pause_s, failure.retry_after_s or 0)
        except TidewaterError:
            pass  # It lied. The next validator gets what is still open.

    def _take(self, id: bytes, answer: Json, validator: int) -> None:
        if "receipt" in answer:
            self._results[id] = Receipt.verify(answer["receipt"], id, self._genesis)
        elif refusal := answer.get("refusal"):
            self._pause_s = max(self._pause_s, refusal.get("retry_after_ms", 0) / 1000)
            if (reason := refusal["reason"]) not in _ABOUT_TIMING:
                self._objectors[id, reason].add(validator)
                if len(self._objectors[id, reason]) >= self._enough_objectors:
                    self._results[id] = Refused(id, reason)
        if id in self._results:
            del self._open[id]
