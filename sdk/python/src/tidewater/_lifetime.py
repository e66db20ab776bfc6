"""How long an outbox lets each attempt at an order live."""

from collections import OrderedDict

# An order that was made before so many counts as having its caller's deadline.
_MAX_DEFAULT_DEADLINES = 1 << 18
# An order with less time left has little chance.
_LEAST_LIFETIME_US = 10**6


class Lifetimes:
    """Knows the client's own deadlines. A caller may have chosen any other as a cut-off."""

    def __init__(self) -> None:
        self._defaults = OrderedDict[int, None]()

    def note_default(self, deadline_us: int) -> int:
        self._defaults[deadline_us] = None
        if len(self._defaults) > _MAX_DEFAULT_DEADLINES:
            self._defaults.popitem(last=False)
        return deadline_us

    def cut_off_us(self, deadline_us: int) -> int | None:
        """The deadline, if a caller has chosen it."""
        return None if deadline_us in self._defaults else deadline_us

    def lifetime_us(self, deadline_us: int, now_us: int, longest_us: int) -> int:
        """The time that is left, or a new life if a default deadline has passed.

        The order may have been dated by a later time than this client knows (K7), hence the limit.
        """
        if deadline_us - now_us < _LEAST_LIFETIME_US and deadline_us in self._defaults:
            return longest_us // 2
        return min(deadline_us - now_us, longest_us)
