"""Following a wallet or the log, without end.

Members that accept a loss use heights and positions again. So a follower names the block that it
stands on, and raises `Undone` once the log lacks that.
"""

import logging
import time
from collections.abc import Callable, Generator, Iterator

from ._absence import Absence
from ._accounts import Accounts
from ._codec import untrusted
from ._history import History
from ._pace import Pace
from ._passes import NOBODY
from .endpoint import Connection, Denied
from .errors import TidewaterError, Unavailable, Undone
from .proofs import Balance, Receipt, Record

_LOG = logging.getLogger(__package__)
_POLL_S = 0.2
# A follower that has learned nothing for so long looks for its block again, or says why it cannot.
_LONG_SILENCE_S = 15
# A record that is older than this after a change of validator was delayed.
_DELAYED_S = 1.5


def _check_place(accounts: Accounts, place: Balance | Receipt, present: Balance) -> None:
    if not accounts.leads_to(place.height, place.timestamp_us, present):
        raise Undone


def follow_wallet(
    accounts: Accounts,
    account: tuple[str, str],
    after: Balance | None,
    complete: Callable[[list[Record]], list[Record]],
) -> Iterator[tuple[list[Record], Balance]]:
    heard, checked = time.monotonic(), float("-inf")
    while True:
        height, count = (after.height, after.count) if after else (0, 0)
        try:
            latest = accounts.recent(Balance, *account)
            if after and (after.wallet, after.currency) != (latest.wallet, latest.currency):
                raise ValueError("`after` is the balance of another account")
            if after and (latest.count != count or time.monotonic() > checked + _LONG_SILENCE_S):
                _check_place(accounts, after, latest)
                checked = time.monotonic()
            if latest.count > count:
                history = History[Record](accounts, latest, lambda it: it)
                yield complete(history.after(height, count)), latest
                after = latest
            heard = time.monotonic()
        except Unavailable as error:
            if time.monotonic() > heard + _LONG_SILENCE_S:
                _LOG.warning("cannot follow the wallet: %s", error)
                heard = time.monotonic()
        time.sleep(_POLL_S)


class LogFollower:
    def __init__(self, accounts: Accounts, position: int, last: Receipt | None) -> None:
        self._accounts, self._roster = accounts, accounts.roster
        self._position, self._last = last.position + 1 if last else position, last
        self._heard, self._absence = time.monotonic(), Absence()

    def __iter__(self) -> Iterator[Record]:
        roster = self._roster
        while True:
            # A validator that withholds looks like an idle network, so silence ends its turn too.
            roster.stay_current()
            start, denials, line = self._position, list[Denied](), roster.line()
            while line:
                connection = line.pop(0)
                try:
                    if preferred := (yield from self._records_from(connection)):
                        # The substitute comes next again if that fails.
                        line = [preferred, connection, *(it for it in line if it is not preferred)]
                        continue
                except Denied as denial:
                    denials.append(denial)
                except TidewaterError:
                    pass
                roster.epochs.check_no_forgery()
                roster.epochs.check_saved()
                if time.monotonic() > self._heard + _LONG_SILENCE_S:
                    self._explain_silence()
                time.sleep(_POLL_S)
            # A validator that knows the client's token needs no pass, and may just have no news.
            if self._position == start and not any(it.endpoint.token for it in roster.line()):
                roster.check_denials(denials)

    def _records_from(self, connection: Connection) -> Generator[Record, None, Connection | None]:
        """It begins with the last record again, which shows that the validator has the same log.

        Returns the preferred validator if it is time to go back there.
        """
        first = self._last.position if self._last else self._position
        with untrusted("stream"):
            pace, began = Pace(self._accounts.now_s), time.monotonic()
            lines = connection.lines(f"log/stream?from={first}&proofs=true")
            for position, line in enumerate(lines, first):
                waited_s = time.monotonic() - began
                self._roster.stay_current()
                receipt = (record := self._roster.record(connection, line)).receipt
                is_new = position == self._position
                if receipt.position != position or not (is_new or receipt == self._last):
                    break
                keeps_up = not is_new or pace.keeps_up(receipt.timestamp_us / 1e6, waited_s)
                if is_new:
                    self._position, self._last = position + 1, receipt
                    yield record
                self._heard = began = time.monotonic()
                if is_new and (preferred := self._roster.preferred) and preferred is not connection:
                    age_s = self._roster.clock.estimate_s() - receipt.timestamp_us / 1e6
                    self._absence.begin(was_costly=age_s > _DELAYED_S)
                    if self._absence.ends(preferred, self._position):
                        return preferred
                if not keeps_up:
                    break
        return None

    def _explain_silence(self) -> None:
        try:
            for currency in list(self._roster.epochs.newest.currencies)[:1]:
                present = self._accounts.recent(Balance, NOBODY, currency)
                _check_place(self._accounts, self._last or present, present)
        except Unavailable as error:
            _LOG.warning("cannot follow the log: %s", error)
        self._heard = time.monotonic()
