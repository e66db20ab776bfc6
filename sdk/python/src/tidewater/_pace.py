"""Keeps a liar that sends true records slowly from setting the pace (docs/spec/api.md)."""

import math
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, wait
from contextlib import contextmanager
from functools import partial
from typing import TypeVar

from . import _bls
from ._roster import Roster, start_for_read
from .endpoint import Connection
from .errors import TidewaterError, Unavailable

T = TypeVar("T")

_RACE_PATIENCE_S = 2
# Beside its signatures, no more of a record's time counts as verifying: a liar can pad it.
_MOST_PER_RECORD_S = 0.002
# Once at most f validators are left, they may all be liars. The read then ends if they have
# brought no record for this long.
_LAST_CHANCE_S = 4
# A record that is this old when it comes is late. A validator's pace is judged each time that it
# has been waited for this long for late records.
_LOG_PATIENCE_S = 3
# What it must have sent for each second of that: so many records, and so much of the log's time.
_LEAST_RECORDS, _LEAST_SPAN_S = 100, 2


class Race:
    """A long read, such as a statement.

    An honest validator may need long, so there is no deadline. But while the client does more
    waiting than verifying, one more validator is started every so often, up to f+1.
    """

    def __init__(self, roster: Roster) -> None:
        self._roster, self._busy_s, self._is_over = roster, 0.0, threading.Event()
        self._verified_at = -math.inf

    def run(self, ask: Callable[[Connection, "Race"], T]) -> T:
        """The first good answer. Whoever was started earlier, and has lost, goes to the back."""
        line, failure, wanted = self._roster.line(), "", 1
        unasked = list(line)
        asking: dict[Future[T], Connection] = {}
        asked_at: dict[Future[T], float] = {}
        try:
            while unasked or asking:
                while unasked and len(asking) < wanted:
                    connection = unasked.pop(0)
                    work = partial(self._roster.ask, lambda it: ask(it, self), connection)
                    answer = start_for_read(work, self._is_over)
                    asking[answer], asked_at[answer] = connection, time.monotonic()
                self._busy_s, left_s = 0, math.inf
                if not unasked and 3 * len(asking) < len(line):
                    since = max(self._verified_at, *(asked_at[it] for it in asking))
                    left_s = max(0, since + _LAST_CHANCE_S - time.monotonic())
                done, _ = wait(asking, min(_RACE_PATIENCE_S, left_s), FIRST_COMPLETED)
                if not done and left_s == 0:
                    break
                if not done and self._busy_s < _RACE_PATIENCE_S / 2:
                    wanted = min(wanted + 1, self._roster.epochs.newest.one_honest)
                for answer in done:
                    connection = asking.pop(answer)
                    if not isinstance(error := answer.exception(), TidewaterError):
                        for loser in line[: line.index(connection)]:
                            self._roster.demote(loser)
                        return answer.result()
                    failure = str(error)
        finally:
            self._is_over.set()
        raise Unavailable(f"no validator gave a complete statement: {failure}")

    @contextmanager
    def verifying(self) -> Iterator[None]:
        """Around the work for each record. It also stops those who have lost."""
        if self._is_over.is_set():
            raise _Lost
        began, spent_s = time.thread_time(), _bls.spent_s.get()
        yield
        most_s = _bls.spent_s.get() - spent_s + _MOST_PER_RECORD_S
        self._busy_s += min(time.thread_time() - began, most_s)
        self._verified_at = time.monotonic()


class _Lost(Exception):
    """No fault of the validator's, so it is no `TidewaterError`."""


class Pace:
    """Whether a validator brings the follower of its log nearer to the present."""

    def __init__(self, now_s: Callable[[], float]) -> None:
        """`now_s` gives the ledger's time: while that is ahead, no record is late by ours (K7)."""
        self._now_s = now_s
        self._waited_s, self._records, self._since_s = 0.0, 0, 0.0

    def keeps_up(self, record_time_s: float, waited_s: float) -> bool:
        if self._now_s() - record_time_s <= _LOG_PATIENCE_S:
            return True
        if self._records == 0:
            self._since_s = record_time_s
        self._waited_s, self._records = self._waited_s + waited_s, self._records + 1
        if self._waited_s <= _LOG_PATIENCE_S:
            return True
        earned_s = min(
            self._records / _LEAST_RECORDS, (record_time_s - self._since_s) / _LEAST_SPAN_S
        )
        waited_s, self._waited_s, self._records = self._waited_s, 0, 0
        return earned_s >= waited_s
