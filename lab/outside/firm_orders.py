"""A second mix of orders: holds, policies and claimed references, many of them by ten firms."""

from collections.abc import Iterable
from typing import NamedTuple

import formats
from formats import (
    CHANGE,
    CONSENT,
    HOLD,
    PAY,
    POLICY,
    RELEASE,
    SETTLE,
    Leg,
    Policy,
    Terms,
    u32,
    u64,
)
from orders import Orders
from record import now
from state import Signers


class SignedHold(NamedTuple):
    id: str
    terms: Terms
    secret: bytes


class FirmOrders:
    def __init__(self, orders: Orders) -> None:
        self.orders, self.random = orders, orders.random
        self.group_key: bytes = orders.new_key()
        self.holds: list[SignedHold] = []

    def signers_of(self, wallet: bytes, has_approval: bool = False) -> Signers:
        if policy := formats.policy_of(self.orders.settings[wallet]):
            count = policy.threshold if has_approval else self.random.randint(1, policy.threshold)
            return [(wallet, it) for it in self.random.sample(policy.keys, count)]
        return [(wallet, self.orders.key(wallet))]

    def payers_of(self, legs: Iterable[Leg]) -> list[Signers]:
        return [self.signers_of(it) for it in dict.fromkeys(leg[0] for leg in legs)]

    def party(self, unfunded: int = 0) -> bytes:
        """One time in ten, it is one of the first so many wallets that began with no account."""
        orders = self.orders
        groups = [[orders.issuers["USD"]], orders.firms, [orders.wallet()]]
        group = self.random.choices(groups, [4, 31, 65])[0]
        if unfunded and self.random.random() < 0.1:
            group = orders.unfunded[:unfunded]
        return bytes(self.random.choice(group))

    def sign(
        self,
        signers: Signers,
        action: bytes,
        memo: bytes = b"",
        claim_count: int | None = None,
        reference: bytes = b"",
    ) -> bytes:
        fresh, deadline, _ = self.orders.envelope()
        if claim_count is not None:
            deadline += formats.CLAIM_MARK + claim_count - deadline % 10**6
            reference = b"CLAIM-%010d" % self.random.randrange(self.random.choice([40, 4000]))
            signers = signers + [(self.group_key, self.group_key)] * (self.random.random() < 0.2)
        envelope = reference or fresh, deadline, memo
        data = formats.unsigned_order(self.orders.network, signers, action, *envelope)
        return bytes(self.orders.sign(data, [key for _, key in signers]))

    def hold(self) -> list[bytes]:
        pick, payer, legs = self.random.choice, self.party(), []
        for _ in range(pick([1, 1, 2, 3])):
            source = payer if self.orders.is_often() else self.party()
            legs.append((source, self.party(unfunded=3000), "USD", self.random.randint(60, 900)))
        if len(signers := sum(self.payers_of(legs), [])) > 7:
            return []
        secret = pick([b"", self.random.randbytes(32)])
        terms = Terms(
            tuple(legs),
            resolver=pick([*legs[0][:2], self.party()]),
            expiry=now() + int(pick([0.1, 2, 5, 60, 3600]) * 1e6),
            lock=secret and formats.sha256(secret),
            memo=pick([b"", b"memo"]),
        )
        action = bytes([HOLD]) + formats.terms_bytes(terms)
        data = self.sign(signers, action, terms.memo, pick([None] * 5 + [0, 1]))
        self.holds.append(SignedHold(formats.parse(data).id, terms, secret))
        return [data]

    def some_hold(self) -> SignedHold:
        among = min(self.random.choice([30, 100, 100_000]), len(self.holds))
        return self.holds[-int(self.random.randint(1, among))]

    def end_hold(self) -> list[bytes]:
        if not self.holds:
            return []
        name, terms, secret = self.some_hold()
        hold = formats.terms_bytes(terms) + bytes.fromhex(name)
        if self.random.random() < 0.35:
            wallet = terms.resolver if self.orders.is_often() else self.party()
            return [self.sign(self.signers_of(wallet), bytes([RELEASE]) + hold, terms.memo)]
        whole = terms.legs[0][3]
        part = self.random.choice([whole, self.random.randint(20, whole)])
        amounts = u32(len(terms.legs)) + b"".join(u64(it[3] * part // whole) for it in terms.legs)
        action = bytes([SETTLE]) + hold + amounts + formats.optional(secret)
        claim_count = self.random.choice([None] * 5 + [0])
        return [self.sign(self.signers_of(terms.resolver), action, terms.memo, claim_count)]

    def firm_pays(self) -> list[bytes]:
        """One in three is signed twice, with one reference."""
        firm, reference = self.random.choice(self.orders.firms), self.random.randbytes(16)
        leg = firm, self.party(), "USD", self.orders.amount()
        action, times = bytes([PAY]) + formats.legs_bytes([leg]), self.random.choice([1, 1, 2])
        return [self.sign(self.signers_of(firm), action, reference=reference) for _ in range(times)]

    def claiming_payment(self) -> list[bytes]:
        """A third of the legs are too large, so that rejections are kept."""
        pick, legs = self.random.choice, []
        for _ in range(pick([1, 1, 1, 2, 3])):
            source, target = self.party(unfunded=10), self.party(unfunded=10)
            too_much = 2**64 - 1 if source == self.orders.issuers["USD"] else 10**13
            amount = pick([self.orders.amount()] * 2 + [too_much])
            legs.append((source, target, pick(["USD"] * 5 + ["MXN"]), amount))
        payers = self.payers_of(legs)
        if len(signers := sum(payers, [])) > 7:
            return []
        named = payers[: self.random.randint(1, len(payers))] if self.orders.is_often() else []
        action = bytes([PAY]) + formats.legs_bytes(legs)
        return [self.sign(signers, action, claim_count=sum(map(len, named)))]

    def change_settings(self) -> list[bytes]:
        orders, firm = self.orders, self.random.choice(self.orders.firms)
        signers = self.signers_of(firm, has_approval=orders.is_often())
        if not orders.is_often():
            setting = bytes([CONSENT, self.random.random() < 0.3])
        elif not orders.is_often():
            setting = bytes([POLICY]) + formats.policy_bytes(None)
        else:
            keys = tuple(orders.new_key() for _ in range(3))
            limit = "USD", self.random.choice([1, 3000, 30_000])
            policy = Policy(keys, self.random.randint(1, 3), (limit,))
            setting = bytes([POLICY]) + formats.policy_bytes(policy)
            signers += [(firm, it) for it in keys[: policy.threshold]]
        sequence = u64(orders.settings[firm].get("sequence", 0))
        return [self.sign(signers, bytes([CHANGE]) + firm + b"USD" + sequence + setting)]

    def draw(self) -> list[tuple[bytes, bool]]:
        """Some orders, and that their bytes are valid."""
        weights = {
            self.hold: 30,
            self.end_hold: 40,
            self.firm_pays: 15,
            self.claiming_payment: 45,
            self.change_settings: 1.5,
        }
        make = self.random.choices(list(weights), list(weights.values()))[0]
        return [(data, True) for data in make()]
