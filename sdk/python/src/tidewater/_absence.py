"""When to go back to the preferred validator, which may know the client's credential (F17)."""

import math
import threading
import time
from contextlib import suppress

from ._codec import untrusted
from .endpoint import Connection
from .errors import TidewaterError

# It doubles with each relapse, so a validator that only says it is well costs little.
_LEAST_S, _LONGEST_S = 1.0, 64.0


class Absence:
    """A time away from it. Its status is asked on another thread, so nobody waits for that."""

    def __init__(self) -> None:
        self._length_s, self._is_well = 0.0, False
        self._ask_at, self._ended_at = math.inf, -math.inf

    def begin(self, was_costly: bool = True) -> None:
        """Does nothing while one lasts."""
        if self._ask_at == math.inf:
            now = time.monotonic()
            is_relapse = was_costly and now < self._ended_at + _LONGEST_S
            self._length_s = min(max(2 * self._length_s * is_relapse, _LEAST_S), _LONGEST_S)
            self._ask_at, self._is_well = now + self._length_s, False

    def ends(self, preferred: Connection, log_length: int = 0) -> bool:
        """True once, when it has said that it has caught up, and has so long a log."""
        now = time.monotonic()
        if self._is_well and self._ask_at < math.inf:
            self._ask_at, self._ended_at = math.inf, now
            return True
        if now >= self._ask_at:
            self._ask_at = now + _LEAST_S
            threading.Thread(target=self._ask, args=[preferred, log_length], daemon=True).start()
        return False

    def _ask(self, preferred: Connection, log_length: int) -> None:
        # It may trail its substitute by a moment.
        time.sleep(_LEAST_S / 4)
        with suppress(TidewaterError), untrusted("status"):
            status = preferred.call("status")
            self._is_well = status["caught_up"] is True and status["log_length"] >= log_length
