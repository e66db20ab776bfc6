"""Which validators are asked in each epoch, and in what order.

Whoever fails goes to the back. Only the first that the caller has listed comes back by itself.
"""

import math
import random
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import TypeVar

from ._absence import Absence
from ._address import canonical
from ._clock import LedgerClock
from ._codec import Json, uint, untrusted
from ._dissent import Dissent
from ._forks import in_each_process
from ._passes import Passes
from ._pressure import Pressure
from ._threads import start
from .committee import Committee
from .endpoint import Connection, Denied, Endpoint, read_is_over
from .epochs import Chain, Epochs
from .errors import Forbidden, InvalidProof, TidewaterError, Unavailable
from .proofs import Receipt, Record

T = TypeVar("T")

# Each time that a read has lasted this long, twice as many validators are asked. No answer puts
# that off, or liars that answer one after another would set the pace.
_PATIENCE_S = 0.5
# Once more than f validators have failed a read and at most f are left, those may all be liars.
# They are asked again for only this long.
_LAST_CHANCE_S = 2.0
# A liar with retired keys would go on naming its old epoch, so everybody is asked this often.
_REFRESH_INTERVAL_S, _REFRESH_RETRY_S = 30, 2
# A client that has not refreshed for this long believes nothing until it has.
_MAX_AGE_S = 60
_REFRESH_TIMEOUT_S = 3
# A quorum of retired keys could make up a chain without end.
# A usual call has ended by then. A validator holds one for up to 9 s, if it needs a slow voter.
_SLOW_POLL_S, _LONGEST_POLL_WAIT_S = 3, 7
_SLOW_POLLS_LAST_S = 60
_FETCH_TIMEOUT_S = 60


def start_for_read(work: Callable[[], T], is_over: threading.Event) -> Future[T]:
    """On a thread that repeats no call once the read `is_over`."""

    def run() -> T:
        read_is_over.set(is_over)
        return work()

    return start(run)


def _no_dissent(chain: Chain, line: list[Connection]) -> Dissent:
    return Dissent(chain.newest.epoch, min(chain.newest.one_honest, len(line)))


class Roster:
    def __init__(
        self,
        epochs: Epochs,
        endpoints: Sequence[Endpoint],
        only_listed: bool,
        seeds: Sequence[str],
        authority: str | None,
    ) -> None:
        self.epochs, self._only_listed, self._authority = epochs, only_listed, authority
        self._listed = {canonical(it.member): it for it in endpoints}
        if len(self._listed) < len(endpoints):
            raise ValueError("list no member twice")
        self._seeds = [Connection(Endpoint("", url, authority=authority)) for url in seeds]
        in_each_process(self, Roster._make_locks)
        self.passes = Passes(epochs)
        self.pressure = Pressure()
        self.clock = LedgerClock()
        self._line: list[Connection] = []
        self.preferred: Connection | None = None
        self._absence = Absence()
        self._polls_are_slow_until = -math.inf
        self._dissent = Dissent(0, 0)
        self._seated: Chain | None = None
        self._refreshed_at, self._refresh_after_s = 0.0, 0

    def _make_locks(self) -> None:
        self._lock, self._refreshing = threading.RLock(), threading.Lock()

    def line(self) -> list[Connection]:
        """The members of the newest known epoch. There is at least one."""
        with self._lock:
            if self.epochs.chain is not self._seated:
                chain, outgoing = self.epochs.seat_newest(self._seated)
                if outgoing:
                    # One liar's answer may have ended the epoch, and a forged committee would hide
                    # the true one for good. So the outgoing one is asked once more (K6).
                    members = self._seat(outgoing.newest)
                    self._start_comparing(members + self._seeds, _no_dissent(outgoing, members))
                self._line, self._seated = self._seat(chain.newest), chain
                self._dissent = _no_dissent(chain, self._line)
                self.preferred = self._line[0] if self._line[0].member in self._listed else None
            if self.preferred and self._absence.ends(self.preferred):
                self._line.sort(key=lambda it: it is not self.preferred)
            return list(self._line)

    def demote(self, connection: Connection) -> None:
        with self._lock:
            if connection in self._line:
                self._line.remove(connection)
                self._line.append(connection)
            if connection is self.preferred:
                self._absence.begin()

    def canvass(
        self, ask: Callable[[Connection], T], wanted: int = 1, first: Connection | None = None
    ) -> Iterator[T]:
        """Yields answers for as long as the caller wants more, asking as few as will do.

        Raises `Unavailable` when nobody is left to ask.
        """
        unasked, failure = self.line(), "too few validators agree"
        unasked.sort(key=lambda it: it is not first)
        denials: list[Denied] = []
        asking: dict[Future[T], tuple[Connection, float]] = {}
        spare, widen_at, is_over = 0, time.monotonic() + _PATIENCE_S, threading.Event()
        size, failures, give_up_at = len(unasked), 0, math.inf
        try:
            while unasked or asking:
                if 3 * (len(unasked) + len(asking)) < size <= 3 * failures:
                    give_up_at = min(give_up_at, time.monotonic() + _LAST_CHANCE_S)
                if time.monotonic() >= give_up_at:
                    is_over.set()
                if time.monotonic() >= widen_at:
                    spare, widen_at = 2 * spare + wanted, time.monotonic() + _PATIENCE_S
                while unasked and len(asking) < wanted + spare:
                    connection = unasked.pop(0)
                    answer = start_for_read(partial(self.ask, ask, connection), is_over)
                    asking[answer] = connection, time.monotonic()
                done, _ = wait(asking, max(widen_at - time.monotonic(), 0), FIRST_COMPLETED)
                for answer in done:
                    del asking[answer]
                    failures += answer.exception() is not None
                    try:
                        yield answer.result()
                        wanted = max(wanted - 1, 1)
                    except Denied as denial:
                        denials.append(denial)
                    except TidewaterError as error:
                        failure = str(error)
        finally:
            is_over.set()
            # Or each read of a task would wait for the same silent ones. The preferred one may only
            # be busy with this client's transfers, so it stays until it fails.
            for answer, (connection, asked_at) in asking.items():
                is_silent = not answer.done() and time.monotonic() - asked_at > _PATIENCE_S / 2
                if is_silent and connection is not self.preferred:
                    self.demote(connection)
        self.check_denials(denials)
        raise Unavailable(failure)

    def of_the_present(self, read: Callable[[float], T]) -> T:
        """`read` is told how much longer than usual a validator may hold it for a poll (C9).

        Mostly that is no time, since a call to a silent validator holds up the program's exit.
        """
        began = time.monotonic()
        if began > self._polls_are_slow_until:
            try:
                return read(0)
            except Unavailable:
                if time.monotonic() - began < _SLOW_POLL_S:
                    raise
            began = time.monotonic()
        answer = read(_LONGEST_POLL_WAIT_S)
        if time.monotonic() - began >= _SLOW_POLL_S:
            self._polls_are_slow_until = time.monotonic() + _SLOW_POLLS_LAST_S
        return answer

    def check_denials(self, denials: list[Denied]) -> None:
        """Raises `Forbidden` if they are so many that one is an honest validator's."""
        if 3 * len(denials) >= len(self.line()) and self.passes.is_form_known():
            raise Forbidden(str(denials[-1]))

    def in_newest_epoch(self, read: Callable[[Committee], T]) -> T:
        """Starts again if a newer epoch becomes known, since two epochs' shares do not add up."""
        while True:
            self.stay_current()
            committee = self.epochs.newest
            try:
                result = read(committee)
            except Unavailable:
                self.epochs.check_no_forgery()
                self.epochs.check_saved()
                if self.epochs.newest is committee:
                    raise
            else:
                self.epochs.check_no_forgery()
                if self.epochs.newest is committee:
                    return result

    def reach(self, connection: Connection, epoch: int) -> None:
        """Fetches the handovers up to an epoch that this validator has named, if any lack."""
        uint(epoch, 4)
        if self.epochs.has_reached(epoch):
            return
        has_turn = self.epochs.fetching.acquire(timeout=_PATIENCE_S)
        try:
            chain, due = self.epochs.chain, time.monotonic() + _FETCH_TIMEOUT_S
            while not self.epochs.has_reached(epoch):
                if time.monotonic() > due:
                    raise InvalidProof(f"no trusted chain of handovers leads to epoch {epoch}")
                chain = self._fetch_page(connection, chain)
        finally:
            if has_turn:
                self.epochs.fetching.release()
            self.line()  # This may be the client's last call, so the comparison begins now (K6).

    def status(self, connection: Connection) -> Json:
        return self._accept(connection, connection.call("status"))

    def _accept(self, connection: Connection, status: Json) -> Json:
        self.reach(connection, status["epoch"])
        with suppress(TidewaterError), untrusted("status"):
            uint(status["executed_timestamp"], 8)
            self.clock.hint(status["executed_timestamp"] / 1e6)
        return status

    def record(self, connection: Connection, line: Json) -> Record:
        """A line of the log, if the newest committee has signed it."""
        self.reach(connection, Receipt.epoch_of(line["receipt"]))
        return Record.answered(line, self.epochs)

    def share(self, connection: Connection, statement: bytes, share: Json) -> bytes:
        """The signature in `share`, if it is this validator's in the newest epoch."""
        self.reach(connection, share["epoch"])
        return self.epochs.judge_of(share["epoch"]).check_share(statement, connection.member, share)

    def stay_current(self) -> None:
        """Refreshes if it is time. Other threads wait for that only if it is long overdue."""
        if self._is_due() and self._refreshing.acquire(blocking=self._age_s() > _MAX_AGE_S):
            try:
                if self._is_due():
                    self.refresh()
            finally:
                self._refreshing.release()

    def refresh(self) -> None:
        """Asks each committee in turn whether there is a later one."""
        committee = None
        while committee is not self.epochs.newest:
            has_quorum = self._ask_everybody(committee := self.epochs.newest)
        self.passes.has_heard_quorum |= has_quorum
        self._refresh_after_s = _REFRESH_INTERVAL_S if has_quorum else _REFRESH_RETRY_S
        self._refreshed_at = time.time()

    def _age_s(self) -> float:
        """By the wall clock, which runs on while the machine sleeps."""
        return abs(time.time() - self._refreshed_at)

    def _is_due(self) -> bool:
        return self._age_s() >= self._refresh_after_s

    def _ask_everybody(self, committee: Committee) -> bool:
        """Waits for every seed and a quorum of the members, and says if that quorum answered."""
        with self._lock:
            line, due = self.line(), time.monotonic() + _REFRESH_TIMEOUT_S
            calls = self._start_comparing(self._seeds + line, self._dissent)
        seeds, asking = set(calls[: len(self._seeds)]), set(calls)
        wanted = min(committee.quorum, len(line))
        # Even when one has shown a later epoch, since another may show a rival of it.
        while asking and (wanted > 0 or seeds & asking):
            done, asking = wait(asking, max(due - time.monotonic(), 0), FIRST_COMPLETED)
            if not done:
                break
            wanted -= sum(not it.exception() for it in done - seeds)
        return wanted <= 0

    def _start_comparing(
        self, connections: list[Connection], dissent: Dissent
    ) -> list[Future[None]]:
        """The program's exit waits for these, since they may show that it was deceived."""
        return [start(partial(self._compare, it, dissent), daemon=False) for it in connections]

    def _compare(self, connection: Connection, dissent: Dissent) -> None:
        """Learns this validator's epoch, and whether its chain is a rival of another's (K6)."""
        status = connection.call("status")
        try:
            self._accept(connection, status)
        finally:
            # Also if its handovers do not follow ours, since ours may be the forged ones.
            with suppress(TidewaterError), untrusted("handover"):
                self._seek_rival(connection, status, dissent)

    def _seek_rival(self, connection: Connection, status: Json, dissent: Dissent) -> None:
        ours, due = self.epochs.chain, time.monotonic() + _FETCH_TIMEOUT_S
        epoch = min(status["epoch"], len(ours.hashes))
        # If the last has the same hash, all are the same.
        agrees = epoch == 0 or status.get("handover") == ours.hashes[epoch - 1].hex()
        listed = self._listed.get(connection.member)
        is_chosen = connection in self._seeds or (listed and listed.url)
        after = settled = 0 if is_chosen else dissent.testify(connection.member, agrees)
        while after < epoch and not agrees:
            page = connection.call_patiently(f"handovers?after={after}")["handovers"]
            if rival := ours.rival_in(it for it in page if it["statement"]["epoch"] > settled):
                self.epochs.adopt(rival)
            if rival or not page or time.monotonic() > due:
                return
            after += len(page)

    def _fetch_page(self, connection: Connection, chain: Chain) -> Chain:
        page = connection.call_patiently(f"handovers?after={chain.newest.epoch}")
        if (longer := chain.extended(page["handovers"])).newest is chain.newest:
            raise InvalidProof("no trusted chain of handovers leads to the validator's epoch")
        self.epochs.adopt(longer)
        return longer

    def _seat(self, committee: Committee) -> list[Connection]:
        members = [it for it in self._listed if it in committee.urls]
        if not (members and self._only_listed):
            others = [it for it in committee.urls if it not in self._listed]
            members += random.sample(others, len(others))
        kept = {it.endpoint: it for it in self._line}
        earlier = self.epochs.chain.committees[: committee.epoch]

        def connect(member: str) -> Connection:
            given = self._listed.get(member, Endpoint(member))
            url, authority = given.url or committee.urls[member], given.authority or self._authority
            endpoint = replace(given, member=member, url=url, authority=authority)
            former = [] if given.url else committee.former_urls(member, earlier)
            old = kept.get(endpoint)
            return (
                old
                if old and old.former_urls == former
                else Connection(endpoint, former, partial(self.passes.shown_to, member))
            )

        return [connect(member) for member in members]

    def ask(self, ask: Callable[[Connection], T], connection: Connection) -> T:
        """One validator's answer. If it has none, or a false one, it goes to the back."""
        try:
            with untrusted("answer"):
                return ask(connection)
        except TidewaterError:
            self.demote(connection)
            raise
