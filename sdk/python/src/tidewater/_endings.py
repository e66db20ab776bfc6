"""Pairs each settlement or release with its hold, which has the payers' reference."""

import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass, replace

from .actions import Hold, Release, Settle
from .errors import Unavailable
from .proofs import Record
from .statement import FOREVER_US
from .transfer import Transfer

_POLL_S = 0.5


@dataclass(frozen=True)
class Endings:
    lookup: Callable[[bytes], Record | None]
    timeout_s: float

    def with_holds(self, records: Iterable[Record], until_us: int = FOREVER_US) -> list[Record]:
        """Pairs those dated before `until_us`. Only a hold that is not among them is looked up."""
        placed, paired = dict[bytes, Transfer](), list(records)
        for index, record in enumerate(paired):
            action, receipt = record.transfer.order.action, record.receipt
            if isinstance(action, Hold):
                placed[record.transfer.id] = record.transfer
            is_wanted = receipt.applied and receipt.date_us < until_us
            if is_wanted and isinstance(action, Settle | Release):
                hold = placed.pop(action.hold, record.hold) or self._logged(action.hold)
                paired[index] = replace(record, hold=hold)
        return paired

    def _logged(self, id: bytes) -> Transfer:
        """It is in the log, so whoever does not give it lags, lies or is busy."""
        end = time.monotonic() + self.timeout_s
        while True:
            with suppress(Unavailable):
                if record := self.lookup(id):
                    return record.transfer
            if time.monotonic() > end:
                raise Unavailable(f"no validator gives the hold {id.hex()}")
            time.sleep(_POLL_S)
