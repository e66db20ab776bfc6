"""Keeps a liar that answers each of many look-ups just in time from setting their pace."""

import time
from collections.abc import Callable
from typing import TypeVar

from ._roster import Roster
from .endpoint import Connection

T = TypeVar("T")

# No other validator is tried while one answers within this.
_QUICK_S = 0.05
# A read that lasts this long asks another validator anyway.
_SLOW_S = 0.5
# Old times shrink, or one slow moment would put an honest validator behind a liar for good.
_FADING = 0.2


class Quickest:
    """Begins each read with whoever was quickest. It tries up to f+1, so one of them is honest."""

    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        # By member, how long the last read took that began with it.
        self._took_s: dict[str, float] = {}

    def run(self, read: Callable[[Connection], T]) -> T:
        line, took_s = self._roster.line(), self._took_s
        tried = sorted((it for it in line if it.member in took_s), key=lambda it: took_s[it.member])
        is_enough = len(tried) >= min(self._roster.epochs.newest.one_honest, len(line))
        if is_enough or (tried and took_s[tried[0].member] <= _QUICK_S):
            first = tried[0]
        else:
            first = next((it for it in line if it not in tried), line[0])
        began = time.monotonic()
        try:
            return read(first)
        finally:
            faded = {it.member: took_s[it.member] * (1 - _FADING / len(tried)) for it in tried}
            last_s = min(time.monotonic() - began, _SLOW_S)
            self._took_s = (faded if last_s > _QUICK_S else took_s) | {first.member: last_s}
