"""What the replayed ledger holds, at every height."""

from bisect import bisect_right
from collections import Counter, defaultdict
from dataclasses import dataclass
from typing import Any

from formats import REJECTIONS, Policy, Terms

AccountName = tuple[bytes, str]  # a wallet and a currency
Signers = list[tuple[bytes, bytes]]  # each a wallet and the key that signs for it
ClaimName = tuple[object, ...]
DAY_US = 86_400 * 10**6


@dataclass(frozen=True, slots=True)
class Account:
    amount: int = 0
    count: int = 0
    locked: int = 0
    frozen: bool = False
    freeze_sequence: int = 0
    exists: bool = False
    held: int = 0
    unissued: int = 0  # what an issuer has on hold


@dataclass(frozen=True, slots=True)
class Wallet:
    signing_key: bytes
    recovery_key: bytes | None = None
    consent: bool = False
    sequence: int = 0
    recovery_sequence: int = 0
    has_settings: bool = False
    policy: Policy | None = None
    day: int = 0
    spent: tuple[tuple[str, int], ...] = ()

    def spent_on_day_of(self, time: int) -> Counter[str]:
        return Counter(dict(self.spent) if self.day == time // DAY_US else {})


@dataclass(slots=True)
class Hold:
    terms: Terms
    approvals: set[bytes]  # the resolver's keys that signed it as a payer
    resolver_sequence: int
    unasked: set[bytes]  # payees that have not consented to it
    heights: range  # at which it is open


def codes(leg: int = 0, **reasons: object) -> list[int]:
    """The outcome codes of those reasons that hold."""
    return [REJECTIONS.index(it) + 1 + 32 * leg for it, holds in reasons.items() if holds]


class State:
    def __init__(self) -> None:
        self.height = self.now = self.time_of_holds = 0
        self.version = self.limit = self.honoured_until = self.max_opened = 0
        self.parameters: dict[str, int] = {}
        self.currencies: dict[str, tuple[bytes, int]] = {}  # the issuer and the reserve
        # For an account, a wallet or a currency's supply: each height and new value.
        self.history: dict[object, list[tuple[int, Any]]] = defaultdict(list)
        # For an account: the positions that moved it, and those that count as its debits.
        self.movements: dict[AccountName, list[int]] = defaultdict(list)
        self.debits: dict[AccountName, list[int]] = defaultdict(list)
        self.opened: Counter[str] = Counter()  # for a currency: its new accounts
        self.claims: dict[ClaimName, int] = {}  # until when each holds
        self.holds: dict[str, Hold] = {}
        self.kept_rejections = 0

    def put(self, name: AccountName | bytes | str, value: Account | Wallet | int) -> None:
        self.history[name].append((self.height, value))

    def get(self, name: AccountName | bytes | str, height: int | None = None) -> Any:
        """An account by wallet and currency, a wallet's settings by its id, or a supply."""
        values = self.history.get(name, [])
        known = (
            len(values) if height is None else bisect_right(values, height, key=lambda it: it[0])
        )
        if known:
            return values[known - 1][1]
        if isinstance(name, str):
            return 0
        return Account() if isinstance(name, tuple) else Wallet(name)

    def is_open(self, hold: str, height: int) -> bool:
        return hold in self.holds and height in self.holds[hold].heights

    def is_claimed(self, *name: object) -> bool:
        return self.now <= self.claims.get(name, -1)

    def keep_claims(self, names: list[ClaimName]) -> None:
        until = max(self.now + self.limit, self.honoured_until) + 30 * 10**6
        self.claims |= dict.fromkeys(names, until)

    def is_guarded(self, wallet: bytes) -> bool:
        """Whether it has a policy, or had one so lately that orders signed under it may live."""
        return bool(self.get(wallet).policy) or self.is_claimed("guard", wallet)
