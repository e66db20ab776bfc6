"""Gets a group of transfers into the log, through one validator after another.

No validator can hold up the next: each is called on a thread of its own, and is waited for only so
long. After the preferred one the order is random, since neighbours tend to fail together.
One that has said "busy" to any group is left out for as long as it asked.
"""

import random
import re
import threading
import time
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from queue import Empty, Queue

from ._accounts import Accounts
from ._codec import Json, untrusted
from ._faults import permanent_faults
from ._pressure import LONGEST_PAUSE_S
from .endpoint import CallFailed, Connection
from .errors import InvalidProof, Refused, TidewaterError
from .proofs import Receipt
from .transfer import Transfer, deadline_s

# As many of the largest transfers as fit in a request.
GROUP_SIZE = 150

# Every repeat of a transfer is copied to every validator, so repeats grow rarer.
_FIRST_WAIT_S, _LONGEST_WAIT_S = 2.0, 8.0
# An answer is due this long after the wait that the validator was given.
_WAY_BACK_S = 0.5
# Each time that this much has been spent waiting, twice as many are called at once.
_WIDEN_AFTER_S, _MOST_AT_ONCE = 5.0, 4
_FIRST_PAUSE_S = 0.05
# A sound transfer may hear these, even one that has been applied.
_ABOUT_TIMING = {"busy", "over_limit", "behind", "deadline_passed"}
# Reasons are kept until the transfer ends, so a liar's must be short.
_REASON = re.compile(r"[a-z0-9_]{1,64}")


@dataclass(frozen=True, eq=False)
class _Call:
    connection: Connection
    transfers: list[Transfer]
    wait_s: float
    due: float
    # Anybody may answer at a former URL, so a refusal from there is not the member's (K4).
    may_be_detour: bool
    is_repeat: bool


class Submission:
    def __init__(self, transfers: Sequence[Transfer], accounts: Accounts) -> None:
        # The validators whose last answer was to come back later.
        self._full: set[str] = set()
        self._accounts, self._roster = accounts, accounts.roster
        self._open = {transfer.id: transfer for transfer in transfers}
        self._committee = self._roster.epochs.newest
        self._is_alone = len(transfers) == 1
        one_honest = min(self._committee.one_honest, len(self._roster.line()))
        self._handed_in = self._roster.pressure.hand_in(self._is_alone, one_honest)
        # By reason, or liars could add theirs to an honest validator's milder one.
        self._objectors: dict[tuple[bytes, str], set[str]] = defaultdict(set)
        self._enough_objectors = 0
        self._wait_s, self._pause_s = _FIRST_WAIT_S, _FIRST_PAUSE_S
        self._results: dict[bytes, Receipt | Refused] = {}
        self._waited_s, self._call_count = 0.0, 0
        # Each call puts one item here, however late.
        self._ended: Queue[tuple[_Call, Json | TidewaterError]] = Queue()

    def run(self) -> dict[bytes, Receipt | Refused]:
        """The result of each transfer that got one before its deadline."""
        while True:
            self._roster.stay_current()
            if self._is_outdated():
                self._committee = self._roster.epochs.newest
                self._objectors.clear()
            preferred, *others = self._roster.line()
            self._enough_objectors = min(self._committee.one_honest, 1 + len(others))
            calls_before = self._call_count
            self._call_each([*random.sample(others, len(others)), preferred])
            if not self._open:
                return self._results
            if self._is_outdated():
                continue
            self._accounts.now_s()  # The deadlines may have passed by the ledger's time.
            if self._call_count > calls_before:
                time.sleep(self._pause_s)
                self._pause_s = min(2 * self._pause_s, LONGEST_PAUSE_S)
            else:
                time.sleep(_FIRST_PAUSE_S)
                self._drop_ended()

    def _drop_ended(self) -> None:
        now = self._roster.clock.estimate_s()
        self._open = {id: it for id, it in self._open.items() if deadline_s(id) > now}
        pressure = self._roster.pressure
        is_passed_over = len(self._full) >= self._enough_objectors
        is_excess = self._is_alone and len(self._full) == self._call_count
        if (is_passed_over and pressure.is_out_of_patience(self._handed_in)) or (
            is_excess and pressure.is_overloaded()
        ):
            self._results |= {id: Refused(id, "busy") for id in self._open}
            self._open = {}

    def _is_outdated(self) -> bool:
        return self._roster.epochs.newest is not self._committee

    def _call_each(self, last_first: list[Connection]) -> None:
        calls: list[_Call] = []
        pressure = self._roster.pressure
        while self._open and (last_first or calls) and not self._is_outdated():
            at_once = min(2 ** int(self._waited_s / _WIDEN_AFTER_S), _MOST_AT_ONCE)
            while last_first and len(calls) < min(at_once, self._enough_objectors):
                if not pressure.is_busy(connection := last_first.pop()):
                    calls.append(self._start(connection))
            if not calls:
                return
            ended = self._await_one(min(calls, key=lambda call: call.due))
            self._drop_ended()
            if ended in calls:
                calls.remove(ended)
            if self._open:
                self._roster.demote(ended.connection)

    def _start(self, connection: Connection) -> _Call:
        if is_repeat := self._call_count > 0:
            time.sleep(self._roster.pressure.spend_repeat())
        self._call_count += 1
        due = time.monotonic() + self._wait_s + _WAY_BACK_S
        transfers, may_be_detour = list(self._open.values()), connection.may_be_detour()
        call = _Call(connection, transfers, self._wait_s, due, may_be_detour, is_repeat)
        threading.Thread(target=self._make, args=[call], daemon=True).start()
        return call

    def _make(self, call: _Call) -> None:
        transfers = [it.data.hex() for it in call.transfers]
        body = {"transfers": transfers, "wait_ms": int(call.wait_s * 1e3)}
        try:
            with untrusted("answer"):
                answer = call.connection.call("transfers", body, call.wait_s)
                proofs = [each["receipt"] for each in answer["answers"] if "receipt" in each]
                self._roster.reach(call.connection, max(map(Receipt.epoch_of, proofs), default=0))
            self._ended.put((call, answer))
        except TidewaterError as error:
            self._ended.put((call, error))

    def _await_one(self, first_due: _Call) -> _Call:
        """The next call to be answered, or `first_due` if its time runs out."""
        began = time.monotonic()
        try:
            call, answer = self._ended.get(timeout=max(first_due.due - began, 0))
        except Empty:
            call, answer = first_due, CallFailed("no answer came in time")
        self._waited_s += time.monotonic() - began
        self._full.discard(call.connection.member)
        if isinstance(answer, CallFailed) and answer.retry_after_s:
            self._full.add(call.connection.member)
            self._roster.pressure.stay_away(call.connection, answer.retry_after_s)
        elif not isinstance(answer, TidewaterError):
            self._take_all(call, answer)
            if call.is_repeat and any(it.id in self._results for it in call.transfers):
                self._roster.pressure.refund_repeat()
        return call

    def _take_all(self, call: _Call, answer: Json) -> None:
        # If it lies, the next validator gets what is still open.
        with suppress(TidewaterError), untrusted("answer"):
            for transfer, each in zip(call.transfers, answer["answers"], strict=True):
                if transfer.id not in self._results:
                    self._take(transfer, each, call)
            if any(each["status"] in ("pending", "behind") for each in answer["answers"]):
                self._wait_s = max(self._wait_s, min(1.5 * call.wait_s, _LONGEST_WAIT_S))

    def _take(self, transfer: Transfer, answer: Json, call: _Call) -> None:
        id, member = transfer.id, call.connection.member
        if "receipt" in answer:
            self._results[id] = Receipt.answered(answer["receipt"], id, self._roster.epochs)
            self._roster.pressure.note_receipt()
        elif refusal := answer.get("refusal"):
            if wait_ms := refusal.get("retry_after_ms"):
                self._full.add(member)
                self._roster.pressure.stay_away(call.connection, wait_ms / 1000)
            if refusal["reason"] == "deadline_passed":
                self._roster.clock.hint(deadline_s(id))
            is_member = member in self._committee.urls and not self._is_outdated()
            reason = refusal["reason"]
            is_members_word = is_member and not call.may_be_detour
            if is_members_word and reason == "deadline_passed" and self._agree(id, reason, member):
                self._open.pop(id, None)  # Only their signatures can say that it has expired.
            elif is_members_word and reason not in _ABOUT_TIMING:
                if not _REASON.fullmatch(reason):
                    raise InvalidProof("the reason is no name")
                self._object(transfer, Refused(id, reason), member)
        if id in self._results:
            self._open.pop(id, None)

    def _object(self, transfer: Transfer, refused: Refused, member: str) -> None:
        """Refusals are not signed. One that makes the caller sign anew must be seen to be true."""
        faults = permanent_faults(transfer.order, self._committee.network)
        may_be_true = refused.reason in faults or not refused.is_permanent
        if may_be_true and self._agree(transfer.id, refused.reason, member):
            self._results[transfer.id] = refused

    def _agree(self, id: bytes, reason: str, member: str) -> bool:
        """Whether enough have given this reason, now that `member` has."""
        self._objectors[id, reason].add(member)
        return len(self._objectors[id, reason]) >= self._enough_objectors
