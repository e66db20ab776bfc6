"""The time by which deadlines are chosen: ours, or the ledger's if that is ahead (K7)."""

import math
import threading
import time
from collections.abc import Callable
from contextlib import suppress

from .errors import TidewaterError

# The ledger may be this far ahead when every clock is as good as it needs to be.
_HARMLESS_LEAD_S = 1
# So a liar's hints cost no more than one read in this time.
_LEAST_GAP_S = 2
# The most that a deadline adds to a signed time: half of the longest time between refreshes.
_MOST_GUESSED_S = 30


class LedgerClock:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        # A block time that f+1 members have signed, and when we got it.
        self._signed = (0.0, time.monotonic())
        self._is_in_doubt, self._next_read_at = False, time.monotonic()

    def estimate_s(self, most_added_s: float = math.inf) -> float:
        """While the ledger is ahead of the clocks, its time runs at half speed."""
        signed_s, got_at = self._signed
        return max(time.time(), signed_s + min(most_added_s, (time.monotonic() - got_at) / 2))

    def hint(self, ledger_s: float) -> None:
        """One validator says that the ledger has come this far. That is only a reason to ask.

        So is an estimate that is ahead of our clock, which an outage may have made wrong.
        """
        if max(ledger_s, self.estimate_s()) > time.time() + _HARMLESS_LEAD_S:
            self._is_in_doubt = True

    def now_s(self, read_signed_s: Callable[[], float]) -> float:
        """The time for a deadline, after a new reading if there has been a hint.

        The ledger's time stands still during an outage, and a deadline that is too late keeps a
        signed payment alive.
        """
        with self._lock:
            if self._is_in_doubt and time.monotonic() >= self._next_read_at:
                with suppress(TidewaterError):
                    self._signed = (read_signed_s(), time.monotonic())
                self._is_in_doubt, self._next_read_at = False, time.monotonic() + _LEAST_GAP_S
        return self.estimate_s(_MOST_GUESSED_S)
