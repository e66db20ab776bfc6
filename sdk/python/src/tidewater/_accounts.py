"""Balances and settings, each signed by f+1 validators."""

import secrets
import time
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from itertools import islice
from typing import TypeVar

from ._address import canonical
from ._codec import Json, uint
from ._passes import NOBODY
from ._roster import Roster
from .committee import Committee
from .configuration import Currency
from .endpoint import Connection
from .epochs import MAX_AGE_S
from .errors import InvalidProof, Unavailable
from .proofs import Balance, BookStatus, DebitCount, FreezeStatus, HoldStatus, Settings, Supply
from .statement import proven_until_us

T = TypeVar("T", Balance, Settings)
S = TypeVar("S", Balance, Settings, HoldStatus, BookStatus)

_QUERIES = {
    Balance: "balance?",
    DebitCount: "balance?debits=true&",
    Supply: "balance?supply=true&",
    FreezeStatus: "balance?freeze=true&",
    Settings: "settings?",
}
_LATEST_HEIGHT = b"\x11"
_RECENT_S, _POLL_S = 10, 0.25


class Accounts:
    def __init__(self, roster: Roster) -> None:
        self.roster = roster

    def currency(self, code: str) -> Currency:
        self.roster.stay_current()
        if code not in self.roster.epochs.newest.currencies:
            self.roster.refresh()
        if code not in self.roster.epochs.newest.currencies:
            self._block_time_s()  # Only its signers show that this epoch is the present one.
        return self.roster.epochs.newest.currency(code)

    def path(self, wallet: str, currency: str) -> str:
        return f"wallets/{wallet}/{self.currency(currency).code}/"

    def recent(self, kind: type[T], wallet: str, currency: str) -> T:
        wallet, currency = canonical(wallet), self.currency(currency).code
        return self._recent(currency, lambda height: self.confirm(kind, wallet, currency, height))

    def hold_status(self, id: bytes, currency: str) -> HoldStatus:
        path, read = f"holds/{id.hex()}?", partial(HoldStatus.read, id)
        return self._recent(currency, lambda height: self._confirm(path, height, "", read))

    def book_status(self, wallet: str) -> BookStatus:
        path, read = f"wallets/{wallet}/book?", partial(BookStatus.read, wallet)
        return self._recent(self._any_currency(), lambda it: self._confirm(path, it, "", read))

    def _recent(self, currency: str, confirm_at: Callable[[int], S]) -> S:
        latest = self.path(NOBODY, currency) + "balance"
        height = self.roster.in_newest_epoch(partial(self._present_height, latest))
        answer = confirm_at(height)
        # Validators that are cut off can still sign what was true long ago.
        if (age_s := time.time() - answer.timestamp_us / 1e6) > MAX_AGE_S:
            why = "the network has stalled, or this machine's clock is wrong"
            raise Unavailable(f"the newest answer is {age_s:.0f} s old: {why}")
        return answer

    def now_s(self) -> float:
        """The time by which to choose a deadline (K7)."""
        self.roster.stay_current()
        return self.roster.clock.now_s(self._block_time_s)

    def await_block_after(self, moment_us: int | None) -> None:
        """An idle network's newest block is up to 2 s old, so a recent moment is waited for."""
        while moment_us and 0 <= time.time() - moment_us / 1e6 < _RECENT_S:
            if proven_until_us(self._latest_block()) >= moment_us:
                return
            time.sleep(_POLL_S)

    def _block_time_s(self) -> float:
        return self._latest_block().timestamp_us / 1e6

    def _latest_block(self) -> Balance:
        """Any balance shows the times of its block."""
        return self.recent(Balance, NOBODY, self._any_currency())

    def _any_currency(self) -> str:
        for it in self.roster.epochs.newest.currencies.values():
            return it.code
        raise Unavailable("the network has no currency")

    def confirm(self, kind: type[T], wallet: str, currency: str, height: int, more: str = "") -> T:
        path = self.path(wallet, currency) + _QUERIES[kind]
        return self._confirm(path, height, more, lambda it: kind.read(wallet, currency, it))

    def _confirm(self, path: str, height: int, more: str, read: Callable[[Json], S]) -> S:
        path += f"height={height}{more}&signed=true"

        def signed(connection: Connection) -> tuple[S, str, bytes]:
            answer = connection.call_patiently(path)
            value = read(answer)
            # Whoever is on the path can play back an older answer, with its true signature.
            if value.height != height:
                raise InvalidProof("the answer is for another height")
            share = self.roster.share(connection, value.statement(), answer["share"])
            return value, connection.member, share

        def agreed(committee: Committee) -> S:
            shares: dict[S, dict[str, bytes]] = defaultdict(dict)
            answers = self.roster.canvass(signed, committee.one_honest)
            while True:
                value, member, share = next(answers)
                shares[value][member] = share
                if len(shares[value]) == committee.one_honest:
                    self._note(value, shares[value])
                    return value

        return self.roster.in_newest_epoch(agreed)

    def _note(self, value: object, shares: dict[str, bytes]) -> None:
        """Takes each confirmed answer, with its signatures by member."""

    def leads_to(self, height: int, timestamp_us: int, present: Balance | BookStatus) -> bool:
        """Whether the log has this block, by the signatures of f+1 validators."""
        if height >= present.height and timestamp_us <= present.timestamp_us:
            return (height, timestamp_us) == (present.height, present.timestamp_us)
        block = self.confirm(Balance, NOBODY, self._any_currency(), height)
        return block.timestamp_us == timestamp_us

    def closing_height(self, currency: str, until_us: int) -> int:
        """A height from which on f+1 validators know no block that is dated before `until_us`."""
        path = f"{self.path(NOBODY, currency)}balance?until={until_us}"

        def ask(connection: Connection) -> int:
            if connection.is_detour():
                raise Unavailable("anybody may answer at a former URL")
            height = Balance.read(NOBODY, currency, connection.call_patiently(path)).height
            uint(height, 8)
            return height

        def agreed(committee: Committee) -> int:
            answers, heights = self.roster.canvass(ask, committee.one_honest), list[int]()
            while heights.count(height := next(answers)) + 1 < committee.one_honest:
                heights.append(height)
            return height

        return self.roster.in_newest_epoch(agreed)

    def _present_height(self, latest: str, committee: Committee) -> int:
        """A height at or above that of every receipt that anybody held when this was called.

        An honest validator gives its latest balance only at such a height, which is not true of its
        status. So f liars cannot move the (f+1)th lowest back, nor that of a quorum ahead.
        """

        def ask(held_s: float, connection: Connection) -> int:
            # Anybody may answer at a former URL, so there the member must sign a challenge (K4).
            challenge = secrets.token_bytes(32) if connection.is_detour() else b""
            query = f"?signed=true&challenge={challenge.hex()}" if challenge else ""
            answer = connection.call_patiently(latest + query, held_s)
            height: int = answer["height"]
            statement = _LATEST_HEIGHT + challenge + uint(height, 8)
            if challenge:
                self.roster.share(connection, statement, answer["share"])
            return height

        enough = max(min(committee.quorum, len(self.roster.line())), committee.one_honest)
        try:
            heights = self.roster.of_the_present(
                lambda it: list(islice(self.roster.canvass(partial(ask, it), enough), enough))
            )
        except Unavailable:
            self.roster.refresh()  # They may have left the committee.
            raise
        return max(sorted(heights)[committee.one_honest - 1], self.roster.epochs.newest_height)
