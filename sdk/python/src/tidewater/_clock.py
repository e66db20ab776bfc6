"""The time by which deadlines are chosen: ours, or the ledger's if that is ahead (K7)."""

import math
import threading
import time
from collections.abc import Callable
from contextlib import suppress

from ._forks import in_each_process
from .errors import TidewaterError

# The ledger may be this far ahead when every clock is as good as it needs to be.
HARMLESS_LEAD_S = 1
# So a liar's hints cost no more than one read in this time.
_LEAST_GAP_S = 2
# A deadline by our own clock is of no use if the ledger is this far ahead.
_GRAVE_LEAD_S = 30
# So a reading that fails is then repeated for this long, in which a network recovers (P6).
_PATIENCE_S = 10
# The most that a deadline adds to a signed time: half of the longest time between refreshes.
_MOST_GUESSED_S = 30


class LedgerClock:
    def __init__(self) -> None:
        in_each_process(self, LedgerClock._make_locks)
        # A block time that f+1 members have signed, and when we got it.
        self._signed = (0.0, time.monotonic())
        # The greatest lead that has been suggested since the last reading.
        self._hinted_lead_s, self._next_read_at = 0.0, time.monotonic()

    def _make_locks(self) -> None:
        self._lock = threading.Lock()

    def estimate_s(self, most_added_s: float = math.inf) -> float:
        """While the ledger is ahead of the clocks, its time runs at half speed."""
        signed_s, got_at = self._signed
        return max(time.time(), signed_s + min(most_added_s, (time.monotonic() - got_at) / 2))

    def hint(self, ledger_s: float) -> None:
        """One validator says that the ledger has come this far. That is only a reason to ask.

        So is an estimate that is ahead of our clock, which an outage may have made wrong.
        """
        lead_s = max(ledger_s, self.estimate_s()) - time.time()
        self._hinted_lead_s = max(self._hinted_lead_s, lead_s)

    def now_s(self, read_signed_s: Callable[[], float]) -> float:
        """The time for a deadline, after a new reading if there has been a hint.

        The ledger's time stands still in a long outage, and a deadline that is too late keeps a
        signed payment alive.
        """
        with self._lock:
            if self._hinted_lead_s > HARMLESS_LEAD_S and time.monotonic() >= self._next_read_at:
                self._read(read_signed_s)
                self._hinted_lead_s, self._next_read_at = 0.0, time.monotonic() + _LEAST_GAP_S
        return self.estimate_s(_MOST_GUESSED_S)

    def _read(self, read_signed_s: Callable[[], float]) -> None:
        give_up_at = time.monotonic() + _PATIENCE_S
        while True:
            with suppress(TidewaterError):
                self._signed = (read_signed_s(), time.monotonic())
                return
            if self._hinted_lead_s <= _GRAVE_LEAD_S or time.monotonic() >= give_up_at:
                return
            time.sleep(_LEAST_GAP_S / 4)
