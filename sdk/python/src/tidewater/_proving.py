"""Files that `tidewater verify` checks offline (sdk/README.md). They hold what was signed."""

import json
from collections.abc import Callable, Iterable
from dataclasses import asdict

from . import _bls
from ._accounts import Accounts
from ._codec import Json
from ._endings import Endings
from ._history import History
from ._roster import Roster
from .proofs import Balance, Record, Settings, Supply
from .statement import proven_until_us

_AMOUNTS = {"amount", "locked", "held", "spent_today"}


class Prover(Accounts):
    """Keeps the signatures of all that it confirms."""

    def __init__(self, roster: Roster) -> None:
        super().__init__(roster)
        self._committee = roster.epochs.newest
        self._shares: dict[object, dict[str, bytes]] = {}

    @classmethod
    def write(cls, roster: Roster, prove: Callable[["Prover"], Json]) -> str:
        while True:
            proof = prove(prover := cls(roster))
            # Only the newest committee's signatures count.
            if prover._committee is roster.epochs.newest:
                handovers = roster.epochs.chain.handovers[: prover._committee.epoch]
                return json.dumps(proof | {"handovers": handovers}, default=prover._signed)

    def balance(self, wallet: str, currency: str, at_us: int | None) -> Json:
        now = self.recent(Balance, wallet, currency)
        settings = self.confirm(Settings, now.wallet, now.currency, now.height)
        movements = self._back_to(at_us, now)
        return {"proves": "balance", "balance": now, "settings": settings, "movements": movements}

    def statement(
        self, wallet: str, currency: str, since_us: int, until_us: int, endings: Endings
    ) -> Json:
        history = History[Record](self, self.recent(Balance, wallet, currency), lambda it: it)
        end_us, closing, records = history.period(since_us, until_us)
        records = endings.with_holds(records, until_us)
        movements = self._movements(since_us, records, closing)
        return {"proves": "statement", "closing": closing, "until": end_us, "movements": movements}

    def supply(self, currency: str, at_us: int | None) -> Json:
        now = self.recent(Supply, self.currency(currency).issuer, currency)
        return {"proves": "supply", "closing": now, "movements": self._back_to(at_us, now)}

    def _note(self, value: object, shares: dict[str, bytes]) -> None:
        self._shares[value] = shares

    def _back_to(self, at_us: int | None, now: Balance) -> Json:
        """What leads back from a figure of the present, since validators sign no earlier one."""
        if at_us is None:
            return None
        if at_us > proven_until_us(now):
            raise ValueError("that moment is in the future")
        latest = self.recent(Balance, now.wallet, now.currency)
        records = History[Record](self, latest, lambda it: it).since(at_us)
        records = [it for it in records if it.receipt.height <= now.height]
        return self._movements(at_us, records, now)

    def _movements(self, since_us: int, records: list[Record], closing: Balance) -> Json:
        count = closing.count - len(records)
        fitting = (it for it in list(self._shares) if type(it) is Balance and it.count == count)
        opening = next((it for it in fitting if it.timestamp_us < since_us), None)
        return {"since": max(since_us, 0), "opening": opening, "records": list(map(_line, records))}

    def _signed(self, value: Balance | Settings) -> Json:
        statement, shares = asdict(value, dict_factory=_fields), self._shares[value]
        statement["timestamp"] = statement.pop("timestamp_us")
        if lead_us := statement.pop("lead_us", 0):
            statement["date"] = value.timestamp_us - lead_us
        if policy := statement.get("policy"):
            policy["daily_limits"] = [
                _fields(it._asdict().items()) for it in policy["daily_limits"]
            ]
        return {
            "epoch": self._committee.epoch,
            "statement": statement,
            "signers": sorted(map(self._committee.index_of, shares)),
            "signature": _bls.aggregate(shares.values()).hex(),
        }


def _fields(fields: Iterable[tuple[str, Json]]) -> dict[str, Json]:
    return {name: str(value) if name in _AMOUNTS else value for name, value in fields}


def _line(record: Record) -> Json:
    receipt = {part: record.receipt.proof[part] for part in ("inclusion", "results")}
    hold = {"hold": record.hold.data.hex()} if record.hold else {}
    return {"transfer": record.transfer.data.hex(), "receipt": receipt} | hold
