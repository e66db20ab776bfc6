"""What all of a client's submissions share, so that together they spare a busy network."""

import math
import threading
import time
from weakref import WeakKeyDictionary

from ._forks import in_each_process
from .endpoint import Connection

# A validator may lie, so it is left alone for no longer than this.
LONGEST_PAUSE_S = 5.0
# The budget for calls after a group's first. A repeat that brings a receipt costs nothing.
_MOST_REPEATS, _REPEATS_PER_S = 100, 20
# A transfer may be passed over for this long (F16). Time in a stall does not count.
_PATIENCE_S, _STALL_S = 15.0, 5.0


class Pressure:
    def __init__(self) -> None:
        in_each_process(self, Pressure._make_locks)
        self._busy_until: WeakKeyDictionary[Connection, float] = WeakKeyDictionary()
        self._repeats, self._counted_at = float(_MOST_REPEATS), time.monotonic()
        # The first and the latest of the receipts that have come without a stall between them.
        self._served_since = self._served_at = -math.inf

    def _make_locks(self) -> None:
        self._lock = threading.Lock()

    def note_receipt(self) -> None:
        with self._lock:
            now = time.monotonic()
            if now - self._served_at > _STALL_S:
                self._served_since = now
            self._served_at = now

    def is_out_of_patience(self, handed_in_at: float) -> bool:
        with self._lock:
            return self._served_at - max(handed_in_at, self._served_since) >= _PATIENCE_S

    def stay_away(self, connection: Connection, asked_s: float) -> None:
        with self._lock:
            self._busy_until[connection] = time.monotonic() + min(asked_s, LONGEST_PAUSE_S)

    def is_busy(self, connection: Connection) -> bool:
        with self._lock:
            return time.monotonic() < self._busy_until.get(connection, 0)

    def spend_repeat(self) -> float:
        """How long the repeat must wait for its turn, in seconds."""
        with self._lock:
            now = time.monotonic()
            earned = (now - self._counted_at) * _REPEATS_PER_S
            self._repeats, self._counted_at = min(self._repeats + earned, _MOST_REPEATS) - 1, now
            return max(-self._repeats, 0) / _REPEATS_PER_S

    def refund_repeat(self) -> None:
        with self._lock:
            self._repeats += 1
