"""Whether callers keep handing in more than the network has lately carried for them (F16)."""

# So many seconds of excess make an overload. One burst can fall into two.
_SECONDS_TO_OVERLOAD = 3
_EXCESS = 1.25
# A lower capacity is believed after about 15 s.
_FADING = 63 / 64


class Overload:
    def __init__(self, now: float) -> None:
        self.handed_in, self.receipts = 0, 0
        self.began_at = now
        # The most receipts that a second without a crowd has lately brought.
        self._carried = 0.0
        self._strain = 0

    @property
    def is_on(self) -> bool:
        return self._strain >= _SECONDS_TO_OVERLOAD

    def end_second(self, now: float, is_crowded: bool) -> None:
        """It was longer if the client was idle. In a crowd, f+1 validators have said "busy"."""
        length_s = now - self.began_at
        handed_in, receipts = self.handed_in / length_s, self.receipts / length_s
        self.handed_in, self.receipts, self.began_at = 0, 0, now
        if not is_crowded:
            self._carried = max(self._carried, receipts)
        # A stall shows nothing of the capacity.
        self._carried *= _FADING if receipts else 1
        if is_crowded and handed_in > _EXCESS * max(self._carried, receipts):
            self._strain = min(self._strain + (receipts > 0), 2 * _SECONDS_TO_OVERLOAD)
        else:
            self._strain = max(self._strain - int(length_s), 0)
