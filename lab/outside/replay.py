"""The rules of docs/ledger.md, written from that page alone, one transfer after another."""

from bisect import bisect_right
from collections import Counter, defaultdict
from dataclasses import dataclass, replace

from formats import CHANGE, CONSENT, FREEZE, PAY, RECOVERY_KEY, REJECTIONS, key_of


@dataclass(frozen=True, slots=True)
class Account:
    amount: int = 0
    count: int = 0
    locked: int = 0
    frozen: bool = False
    freeze_sequence: int = 0
    exists: bool = False


@dataclass(frozen=True, slots=True)
class Wallet:
    signing_key: bytes
    recovery_key: bytes | None = None
    consent: bool = False
    sequence: int = 0
    recovery_sequence: int = 0
    has_settings: bool = False


def codes(leg=0, **reasons):
    """The outcome codes of those reasons that hold."""
    return [REJECTIONS.index(it) + 1 + 32 * leg for it, holds in reasons.items() if holds]


class Replay:
    """Each rule gives the outcomes that the documents allow, and applies the order if that is 0."""

    def __init__(self, opening):
        self.height, self.currencies = 0, {}
        self.history = defaultdict(list)  # for an account or a wallet: each height and new value
        self.movements = defaultdict(list)  # for an account: the positions that moved it
        self.supply = defaultdict(int)
        self.opened, self.max_opened = Counter(), 0  # for a currency: its new accounts
        self.claims = {}  # for a wallet and a reference: until when the claim holds
        self.version = self.limit = self.honoured_until = 0
        for wallet, currency, amount in opening:
            self.put((key_of(wallet), currency), Account(amount, exists=True))
            self.supply[currency] += amount

    def put(self, name, value):
        self.history[name].append((self.height, value))

    def get(self, name, height=None):
        """An account by wallet and currency, or a wallet's settings by its id."""
        values = self.history.get(name, [])
        known = (
            len(values) if height is None else bisect_right(values, height, key=lambda it: it[0])
        )
        if known:
            return values[known - 1][1]
        return Account() if isinstance(name, tuple) else Wallet(name)

    def enter_epoch(self, height, began, configuration, resets):
        self.height, self.version = height, configuration["version"]
        former, self.limit = self.limit, configuration["parameters"]["max_deadline_ahead_ms"] * 1000
        if self.limit < former:
            self.honoured_until = began + 2 * former - self.limit
        self.max_opened = configuration["parameters"]["max_new_accounts"]
        for rules in configuration["currencies"]:
            issuer = key_of(rules["issuer"])
            if rules["currency"] not in self.currencies:
                self.put(issuer, Wallet(issuer, key_of(rules["recovery_key"]), has_settings=True))
            self.currencies[rules["currency"]] = issuer, int(rules["reserve"])
        for reset in resets:
            issuer = self.currencies[reset["currency"]][0]
            keys = {f"{role}_key": key_of(reset[role]) for role in ["signing", "recovery"]}
            count = self.get(issuer).sequence + 1
            counts = {"sequence": count, "recovery_sequence": count}
            self.put(issuer, replace(self.get(issuer), **keys, **counts))

    def execute(self, position, height, now, transfer):
        self.height = height
        count = transfer.deadline % 10**6 - 999_983
        if transfer.data[:2] == b"\x11\x4f" and transfer.kind == PAY and 0 <= count <= 8:
            named = {wallet for wallet, _ in transfer.signers[:count]}
            are_debited = len(named & {leg[0] for leg in transfer.action}) == count
            if are_debited and self.version >= (3 if named else 2):
                return self.pay_once(position, now, transfer, named) or [0]
        rule = {PAY: self.pay, CHANGE: self.change, FREEZE: self.freeze}[transfer.kind]
        return rule(position, transfer.signers, transfer.action) or [0]

    def pay_once(self, position, now, transfer, named):
        debited, keys = [leg[0] for leg in transfer.action], dict(transfer.signers)
        sources = set(debited) - {leg[1] for leg in transfer.action if leg[0] != leg[1]}
        payers = named or ({debited[0], *sources} if sources else set(debited))
        names = [(wallet, transfer.reference) for wallet in payers]
        is_signed = all(keys.get(it) == self.get(it).signing_key for it in debited)
        for index, name in enumerate((wallet, transfer.reference) for wallet in debited):
            if is_signed and name in names and now <= self.claims.get(name, -1):
                return codes(index, duplicate_reference=True)
        if failures := self.pay(position, transfer.signers, transfer.action):
            if self.version < 6 or not named or failures[0] % 32 in codes(wrong_key=True):
                return failures
            # E33: it is kept, or its reason says why not.
            for index, wallet in enumerate(debited):
                if keys.get(wallet) != self.get(wallet).signing_key:
                    return codes(index, wrong_key=True)
            for index in sorted(map(debited.index, named)):
                wallet, _, currency, _ = transfer.action[index]
                is_issuer = wallet == self.currencies[currency][0]
                if not is_issuer and not self.get((wallet, currency)).exists:
                    return codes(index, no_account=True)
        self.claims |= dict.fromkeys(names, max(now + self.limit, self.honoured_until) + 30 * 10**6)
        return failures

    def pay(self, position, signers, legs):
        keys, moved, supply = dict(signers), {}, dict(self.supply)
        opened = self.opened.copy()
        for index, (source, target, currency, amount) in enumerate(legs):
            issuer, reserve = self.currencies[currency]
            names = (source, currency), (target, currency)
            debited, credited = (moved.get(it) or self.get(it) for it in names)
            signed = [source] + [target] * (target in keys)
            opens = target != issuer and not credited.exists
            failures = codes(
                index,
                wrong_key=any(keys.get(it) != self.get(it).signing_key for it in signed),
                frozen=debited.frozen or credited.frozen,
                consent_required=self.get(target).consent and target not in keys,
                insufficient_funds=source != issuer and debited.amount - debited.locked < amount,
                overflow=source == issuer and supply.get(currency, 0) + amount >= 2**64,
                below_reserve=opens and amount < reserve,
                too_many_accounts=opens and opened[currency] >= self.max_opened,
            )
            if failures:
                return failures[:1]
            opened[currency] += opens
            for name, change in zip(names, [-amount, amount], strict=True):
                account = moved.get(name) or self.get(name)
                if name[0] == issuer:
                    supply[currency] = supply.get(currency, 0) - change
                else:
                    locked = account.locked if account.exists else reserve
                    account = replace(
                        account, amount=account.amount + change, locked=locked, exists=True
                    )
                moved[name] = account
        self.supply.update(supply)
        self.opened = opened
        for name, account in moved.items():
            self.put(name, replace(account, count=account.count + 1))
            self.movements[name].append(position)

    def change(self, _, signers, action):
        name, currency, sequence, setting = action
        wallet, account, key = self.get(name), self.get((name, currency)), signers[0][1]
        reserve = 0 if wallet.has_settings else self.currencies[currency][1]
        by_recovery = key == wallet.recovery_key
        needs_recovery = setting[0] == RECOVERY_KEY and wallet.recovery_key is not None
        counter = "recovery_sequence" if by_recovery else "sequence"
        if failures := codes(
            wrong_key=not by_recovery and (key != wallet.signing_key or needs_recovery),
            wrong_sequence=sequence != getattr(wallet, counter),
            insufficient_funds=account.amount - account.locked < reserve,
        ):
            return failures
        field = ["signing_key", "recovery_key", "consent"][setting[0]]
        value = bool(setting[1]) if setting[0] == CONSENT else setting[1:]
        counts = {counter: sequence + 1, "sequence": wallet.sequence + 1}
        if setting[0] == RECOVERY_KEY and (wallet.sequence > 0 or value == name):
            counts["recovery_sequence"] = counts["sequence"]
        self.put(name, replace(wallet, has_settings=True, **{field: value}, **counts))
        self.put((name, currency), replace(account, locked=account.locked + reserve))

    def freeze(self, _, signers, action):
        name, currency, sequence, frozen = action
        account, issuer = self.get((name, currency)), self.currencies[currency][0]
        if failures := codes(
            wrong_key=signers != [(issuer, self.get(issuer).signing_key)],
            no_account=not account.exists,
            wrong_sequence=sequence != account.freeze_sequence,
        ):
            return failures
        changed = replace(account, frozen=frozen == b"\1", freeze_sequence=sequence + 1)
        self.put((name, currency), changed)
