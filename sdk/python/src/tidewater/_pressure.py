"""What all of a client's submissions share, so that together they spare a busy network."""

import math
import threading
import time
from weakref import WeakKeyDictionary

from ._forks import in_each_process
from ._overload import Overload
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
        # All the time between receipts, with stalls left out.
        self._served_for_s, self._served_at = 0.0, -math.inf
        self._overload = Overload(time.monotonic())

    def _make_locks(self) -> None:
        self._lock = threading.Lock()

    def hand_in(self, is_alone: bool, one_honest: int) -> tuple[float, float]:
        """Gives the moment on both clocks. A group comes only when there is room for it (F2)."""
        with self._lock:
            now = time.monotonic()
            if now >= self._overload.began_at + 1:
                busy = sum(now < until + _STALL_S for until in self._busy_until.values())
                self._overload.end_second(now, busy >= one_honest)
            self._overload.handed_in += is_alone
            return now, self._served_for_s

    def note_receipt(self) -> None:
        with self._lock:
            now = time.monotonic()
            if now - self._served_at <= _STALL_S:
                self._served_for_s += now - self._served_at
            self._served_at = now
            self._overload.receipts += 1

    def is_out_of_patience(self, handed_in: tuple[float, float]) -> bool:
        with self._lock:
            at, served_for_s = handed_in
            return min(self._served_at - at, self._served_for_s - served_for_s) >= _PATIENCE_S

    def is_overloaded(self) -> bool:
        return self._overload.is_on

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
