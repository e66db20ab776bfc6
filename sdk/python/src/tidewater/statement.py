"""A statement of account, and its JSON and CSV forms (sdk/README.md)."""

import csv
import io
import json
import re
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace
from datetime import UTC, datetime, timedelta
from typing import Self

from .actions import Hold, Release, Settle
from .configuration import Currency
from .proofs import Balance, Record
from .transfer import reference_text

_COLUMNS = ["time", "position", "id", "reference", "counterparty", "amount", "balance", "memo"]
# Dates go back only from one that is 6 s or more ahead of the validators' clocks.
_MOST_AHEAD_US = 5_000_000
FOREVER_US = 2**64
_EPOCH, _MICROSECOND = datetime(1970, 1, 1, tzinfo=UTC), timedelta(microseconds=1)


@dataclass(frozen=True)
class Line:
    """One side of one leg. A debit's `amount` is negative."""

    record: Record
    counterparty: str
    amount: int
    balance: int

    @property
    def hold(self) -> bytes | None:
        """The id of the hold of which this is a step, if any."""
        transfer = self.record.transfer
        if isinstance(action := transfer.order.action, Settle | Release):
            return action.hold
        return transfer.id if isinstance(action, Hold) else None


@dataclass(frozen=True)
class Statement:
    """Every movement of one account from `since_us` to just before `until_us`.

    It is proven complete up to the block at `height`. A later one is dated in the period only if
    the validators' clocks are set back.

    Amounts are in minor units. An issuer's balance in its own currency always reads 0.
    """

    wallet: str
    currency: Currency
    since_us: int
    until_us: int
    opening: int
    closing: int
    lines: list[Line]
    """In the order of the log. All statements of a period agree, but on what `is_booked_late`."""
    post_dated: list[Line] = field(default_factory=list)
    """Final already and asked for, but dated after the period because a clock was wrong."""
    back_dated: list[Line] = field(default_factory=list)
    """Made since the period began by the ledger's time, but dated before it. In `opening`."""
    height: int = field(kw_only=True)

    @classmethod
    def of(
        cls,
        currency: Currency,
        latest: Balance,
        records: list[Record],
        since_us: int,
        until_us: int,
    ) -> Self:
        """From all the `records` up to the `latest` balance with a timestamp from `since_us` on.

        Dates can go back, so the period may be several stretches of the log. The balances count
        every movement by its date, and so one period's closing is the next one's opening.
        """
        records = [record for record in records if record.receipt.date_us >= since_us]
        sides = list(_sides(records, latest.wallet, currency.code))
        weight = 0 if latest.wallet == currency.issuer else 1
        balance = opening = latest.amount - weight * sum(amount for _, _, amount in sides)
        lines = []
        for record, counterparty, amount in sides:
            if record.receipt.date_us < until_us:
                balance += weight * amount
                lines.append(Line(record, counterparty, amount, balance))
        until_us = min(until_us, max(since_us, proven_until_us(latest)))
        period = since_us, until_us
        return cls(latest.wallet, currency, *period, opening, balance, lines, height=latest.height)

    def is_booked_late(self, line: Line) -> bool:
        """Whether `line` is dated in the period, but was made after it by the ledger's time.

        Clocks were set back then, and an earlier statement of the period may lack it.
        """
        return line.record.receipt.date_us < self.until_us <= line.record.receipt.timestamp_us

    def to_json(self) -> str:
        return json.dumps(
            {
                "wallet": self.wallet,
                "currency": self.currency.code,
                "since": _date(self.since_us),
                "until": _date(self.until_us),
                "height": self.height,
                "opening": self.currency.format(self.opening),
                "closing": self.currency.format(self.closing),
                "lines": [self._row(line) for line in self.lines],
            }
            | ({"post_dated": list(map(self._row, self.post_dated))} if self.post_dated else {})
            | ({"back_dated": list(map(self._row, self.back_dated))} if self.back_dated else {})
        )

    def to_csv(self) -> str:
        """The first and the last row hold the two balances.

        The column `booked_late` is there only if a line is.
        """
        columns = _COLUMNS + ["booked_late"] * any(map(self.is_booked_late, self.lines))
        writer = csv.DictWriter(text := io.StringIO(), columns, extrasaction="ignore")
        writer.writeheader()
        name = "opening balance" + (" with back-dated movements" if self.back_dated else "")
        writer.writerow(self._balance_row(self.since_us, self.opening, name))
        for row in map(self._row, self.lines):
            row["booked_late"] = json.dumps("booked_late" in row)
            writer.writerow(row | {it: _harmless(str(row[it])) for it in ["reference", "memo"]})
        # With no position and no amount, an importer books such a row only in its own period.
        for row in map(self._row, self.post_dated):
            memo = f"post-dated movement of {row['amount']} outside the closing balance"
            row |= {"position": "", "amount": "", "balance": "", "booked_late": "false"}
            writer.writerow(row | {"reference": _harmless(str(row["reference"])), "memo": memo})
        writer.writerow(self._balance_row(self.until_us, self.closing, "closing balance"))
        return text.getvalue()

    def _balance_row(self, time_us: int, balance: int, memo: str) -> dict[str, str]:
        row = {"time": _date(time_us), "balance": self.currency.format(balance), "memo": memo}
        return row | {"booked_late": "false"}

    def _row(self, line: Line) -> dict[str, object]:
        receipt, order = line.record.receipt, line.record.transfer.order
        paid_under, ended_under = line.record.reference, line.record.resolver_reference
        row: dict[str, object] = {
            "time": _date(receipt.date_us),
            "position": receipt.position,
            "id": receipt.id.hex(),
            "reference": reference_text(paid_under) if paid_under else "",
            "counterparty": line.counterparty,
            "amount": self.currency.format(line.amount),
            "balance": self.currency.format(line.balance),
            "memo": _memo_text(order.memo),
        }
        row |= {"hold": line.hold.hex()} if line.hold else {}
        row |= {"resolver_reference": reference_text(ended_under)} if ended_under else {}
        return row | ({"booked_late": True} if self.is_booked_late(line) else {})


def with_misdated(
    of: Callable[[int, int], Statement], since_us: int, end_us: int, until_us: int
) -> Statement:
    """The statement `of` a period that was asked for up to `until_us`, and proven to `end_us`."""
    back_dated = [it for it in of(0, since_us).lines if it.record.receipt.timestamp_us >= since_us]
    post_dated = of(end_us, until_us).lines
    return replace(of(since_us, end_us), post_dated=post_dated, back_dated=back_dated)


def proven_until_us(latest: Balance) -> int:
    """Later blocks are dated from here on, unless the validators' clocks fall behind.

    Clocks that are ahead will be set back, so a date that this machine has yet to reach closes no
    period.
    """
    now_us = time.time_ns() // 1000
    is_ahead = latest.date_us > now_us + _MOST_AHEAD_US
    return now_us - _MOST_AHEAD_US if is_ahead else latest.date_us + 1


def microseconds(time: datetime) -> int:
    if time.tzinfo is None:
        raise ValueError("give the time a zone, such as tzinfo=UTC")
    return (time - _EPOCH) // _MICROSECOND


def _sides(records: list[Record], wallet: str, currency: str) -> Iterator[tuple[Record, str, int]]:
    for record in records:
        for leg in record.transfer.order.legs:
            if (leg.sender, leg.currency) == (wallet, currency):
                yield record, leg.payee, -leg.amount
            if (leg.payee, leg.currency) == (wallet, currency):
                yield record, leg.sender, leg.amount


def _date(time_us: int) -> str:
    return f"{_EPOCH + time_us * _MICROSECOND:%Y-%m-%dT%H:%M:%S.%fZ}"


def _memo_text(memo: bytes) -> str:
    try:
        return memo.decode()
    except UnicodeDecodeError:
        return "0x" + memo.hex()


def _harmless(text: str) -> str:
    """A stranger chooses the memo and the reference, and a spreadsheet would run a formula."""
    if re.fullmatch(r"-[0-9.]+", text):
        return text
    # One that splits rows at semicolons or tabs begins a cell there, and at each line.
    return re.sub(r'^(?=[\t\r])|(?<![^;\t\r\n])(?=[ "]*[-=+@])', "'", text)
