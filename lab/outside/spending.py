"""The rules for an order that moves money: a payment, a hold, a settlement or a release.

Each rule gives the codes of its rejection, or none. Those for holds, policies and group keys were
written after reading the ledger's source, so they could share a mistake with it.
"""

from collections.abc import Sequence
from dataclasses import replace

from books import Books
from formats import HOLD, PAY, SEIZE, Leg, Terms, Transfer
from state import DAY_US, Account, AccountName, ClaimName, Hold, State, Wallet, codes

NEVER_KEPT = codes(
    wrong_key=True, approval_required=True, duplicate_reference=True, stale_book=True
)


class Spending:
    """Collects one order's effects, which reach the state together or not at all."""

    def __init__(self, state: State, books: Books, position: int, transfer: Transfer) -> None:
        self.state, self.books, self.position, self.transfer = state, books, position, transfer
        self.legs: Sequence[Leg] = transfer.legs()
        self.sources = [it[0] for it in self.legs]
        self.accounts: dict[AccountName, Account] = {}
        self.wallets: dict[bytes, Wallet] = {}
        self.supplies: dict[str, int] = {}
        self.debited: set[AccountName] = set()
        self.claimed: list[ClaimName] = []
        self.opened = state.opened.copy()

    def execute(self) -> list[int]:
        position = self.position
        rules = {PAY: self.spend, HOLD: self.spend, SEIZE: self.seize}
        if failures := rules.get(self.transfer.kind, self.resolve)():
            return self.keep_rejection(position, failures[:1])
        state = self.state
        for name, account in self.accounts.items():
            state.put(name, replace(account, count=account.count + 1))
            state.movements[name].append(position)
        for name in self.debited:
            state.debits[name].append(position)
        for wallet, settings in self.wallets.items():
            state.put(wallet, settings)
        for currency, supply in self.supplies.items():
            state.put(currency, supply)
        state.opened = self.opened
        state.keep_claims(self.claimed)
        return []

    def keys(self, wallet: bytes) -> set[bytes]:
        return {key for name, key in self.transfer.signers if name == wallet}

    def has_signed(self, wallet: bytes) -> bool:
        it = self.state.get(wallet)
        return set() < self.keys(wallet) <= set(it.policy.keys if it.policy else [it.signing_key])

    def check_every_key(self, legs: Sequence[Leg]) -> list[int]:
        """B3: an order with claims has no wrong key at all."""
        for wallet, _ in self.transfer.signers if self.transfer.claims else []:
            if not self.has_signed(wallet):
                naming = (index for index, it in enumerate(legs) if wallet in it[:2])
                return codes(next(naming, 0), wrong_key=True)
        return []

    def check_books(self) -> list[int]:
        return self.books.check(self.position, self.transfer)

    def named_payers(self) -> set[bytes] | None:
        """The payers that a claiming order names, which may be none. None if it claims nothing."""
        count = self.transfer.claim_count()
        if count is None or self.state.version < (3 if count else 2):
            return None
        named = [it for it, _ in self.transfer.signers[:count] if it in self.sources]
        return set(named) if len(named) == count else None

    def claim(self, *name: object) -> bool:
        self.claimed.append(name)
        return not self.state.is_claimed(*name)

    def claim_by_deadline(self, wallet: bytes, *name: object, leg: int = 0) -> list[int]:
        """B6: a wallet with a book takes no such claim."""
        is_free = self.claim(*name, wallet, self.transfer.reference)
        return codes(leg, duplicate_reference=not is_free, stale_book=wallet in self.books.open)[:1]

    def claim_for_group(self) -> list[int]:
        wallet, key = self.transfer.signers[-1]
        is_party = key == self.transfer.signers[0][0] or any(key in it[:2] for it in self.legs)
        return [] if wallet != key or is_party else self.claim_by_deadline(key, "group")

    def claim_reference(self) -> list[int]:
        if (named := self.named_payers()) is None:
            return []
        origins = set(self.sources) - {it[1] for it in self.legs if it[0] != it[1]}
        payers = named or ({self.sources[0], *origins} if origins else set(self.sources))
        for index, wallet in enumerate(self.sources):
            if wallet in payers and (failures := self.claim_by_deadline(wallet, leg=index)):
                return failures
        return self.claim_for_group()

    def refuse_a_repeat(self) -> list[int]:
        """Under a policy, other keys can sign the same payment, which gives it another id."""
        state, reference = self.state, self.transfer.reference
        guarded = [index for index, it in enumerate(self.sources) if state.is_guarded(it)]
        if not guarded:
            return []
        is_new = self.claim(reference, tuple(self.legs), self.transfer.kind)
        is_taken = all(state.is_claimed(it, reference) for it in self.sources)
        return codes(guarded[0], duplicate_reference=is_taken or not is_new)

    def keep_rejection(self, position: int, failure: list[int]) -> list[int]:
        """E33: it is kept, or its reason says why not."""
        state = self.state
        named = self.named_payers() if self.transfer.kind in (PAY, HOLD) else None
        if state.version < 6 or not named or failure[0] % 32 in NEVER_KEPT:
            return failure
        for index, wallet in enumerate(self.sources):
            if not self.has_signed(wallet):
                return codes(index, wrong_key=True)
        firsts = sorted(map(self.sources.index, named))
        names = [(self.sources[it], self.legs[it][2]) for it in firsts]
        for index, name in zip(firsts, names, strict=True):
            if name[0] != state.currencies[name[1]][0] and not state.get(name).exists:
                return codes(index, no_account=True)
        for name in names:
            state.debits[name].append(position)
        state.kept_rejections += 1
        state.keep_claims(self.claimed)
        return failure

    def charge(self, index: int, name: bytes, keys: set[bytes], amount: int) -> list[int]:
        """What fewer keys than a policy's threshold sign counts towards its daily limit."""
        wallet, currency = self.wallets.get(name) or self.state.get(name), self.legs[index][2]
        if not amount or not wallet.policy or len(keys) >= wallet.policy.threshold:
            return []
        spent, day = wallet.spent_on_day_of(self.state.now), self.state.now // DAY_US
        spent[currency] += amount
        self.wallets[name] = replace(wallet, day=day, spent=tuple(spent.items()))
        limit = dict(wallet.policy.daily_limits).get(currency, 0)
        return codes(index, approval_required=spent[currency] > limit)

    def charge_payers(self, resolver: bytes | None) -> list[int]:
        for index, (source, _, _, amount) in enumerate(self.legs):
            due = 0 if source == resolver else amount
            if failures := self.charge(index, source, self.keys(source), due):
                return failures
        return []

    def spend(self) -> list[int]:
        terms: Terms | None = self.transfer.action[0] if self.transfer.kind == HOLD else None
        state, resolver = self.state, terms.resolver if terms else None
        if failures := self.check_every_key(self.legs):
            return failures
        if all(map(self.has_signed, self.sources)) and (
            failures := self.claim_reference()
            or self.refuse_a_repeat()
            or self.charge_payers(resolver)
            or self.check_books()
        ):
            return failures
        if terms and terms.expiry < state.time_of_holds:
            return codes(hold_expired=True)
        for index, leg in enumerate(self.legs):
            source, target = leg[:2]
            consents = bool(self.keys(target))
            if not self.has_signed(source) or (consents and not self.has_signed(target)):
                return codes(index, wrong_key=True)
            if failures := self.move(index, leg, consents or target == resolver):
                return failures
        if terms:
            payees = {it[1] for it in self.legs if state.version >= 6}
            state.holds[self.transfer.id] = Hold(
                terms,
                approvals=self.keys(terms.resolver) if resolver in self.sources else set(),
                resolver_sequence=state.get(terms.resolver).sequence,
                unasked={it for it in payees if it != resolver and not self.keys(it)},
                heights=range(state.height, 2**63),
            )
        return []

    def seize(self) -> list[int]:
        """E35."""
        ((source, issuer, currency, amount),) = self.legs
        account = self.account((source, currency))
        if failures := codes(wrong_key=not self.has_signed(issuer)) or codes(
            not_frozen=not account.frozen,
            insufficient_funds=account.frozen and account.amount - account.locked < amount,
        ):
            return failures
        self.debited.add((source, currency))
        self.add((source, currency), -amount)
        self.add((issuer, currency), amount)
        return []

    def charge_resolver(self, hold: Hold, paid: Sequence[int]) -> list[int]:
        wallet = self.transfer.signers[0][0]
        if wallet != hold.terms.resolver:
            return codes(wrong_key=True)
        keys = self.keys(wallet)
        if hold.resolver_sequence == self.state.get(wallet).sequence:
            keys |= hold.approvals
        for index, (source, _, _, amount) in enumerate(self.legs):
            due = paid[index] if source == wallet else amount
            if failures := self.charge(index, wallet, keys, due):
                return failures
        return []

    def resolve(self) -> list[int]:
        state, (terms, name, amounts) = self.state, self.transfer.action
        if self.check_every_key([]) or not self.has_signed(self.transfer.signers[0][0]):
            return codes(wrong_key=True)
        if not state.is_open(name, state.height) or state.holds[name].terms != terms:
            return codes(no_hold=True)
        hold, paid = state.holds[name], amounts or [0] * len(self.legs)
        is_over = terms.expiry < state.time_of_holds
        if failures := codes(hold_expired=amounts) if is_over else self.charge_resolver(hold, paid):
            return failures
        if amounts and self.transfer.claim_count() is not None:
            pays = terms.resolver in (it for it, due in zip(self.sources, paid, strict=True) if due)
            own = self.claim_by_deadline(terms.resolver) if pays else []
            # Either claim's `duplicate_reference` comes first, and has the lower number.
            if failures := sorted(own + self.claim_for_group()):
                return failures
        if failures := self.check_books():
            return failures
        for source, _, currency, amount in self.legs:
            self.add((source, currency), amount, held=-amount)
        for index, (source, target, currency, _) in enumerate(self.legs):
            leg = source, target, currency, paid[index]
            if paid[index] and (failures := self.move(index, leg, target not in hold.unasked)):
                return failures
        hold.heights = range(hold.heights.start, state.height)
        return []

    def account(self, name: AccountName) -> Account:
        return self.accounts.get(name) or self.state.get(name)

    def supply(self, currency: str) -> int:
        return self.supplies.get(currency, int(self.state.get(currency)))

    def add(self, name: AccountName, change: int, held: int = 0) -> None:
        account, (issuer, reserve) = self.account(name), self.state.currencies[name[1]]
        if name[0] == issuer:
            self.supplies[name[1]] = self.supply(name[1]) - change - held
            self.accounts[name] = replace(account, unissued=account.unissued + held)
        else:
            self.accounts[name] = replace(
                account,
                amount=account.amount + change,
                held=account.held + held,
                locked=account.locked if account.exists else reserve,
                exists=True,
            )

    def move(self, index: int, leg: Leg, has_consent: bool) -> list[int]:
        source, target, currency, amount = leg
        issuer, reserve = self.state.currencies[currency]
        debited, credited = self.account((source, currency)), self.account((target, currency))
        is_hold = self.transfer.kind == HOLD
        opens = not is_hold and target != issuer and not credited.exists
        is_vetted = self.state.parameters.get(f"issuer_opens_{currency}")
        is_small = is_hold and sum(it[3] - reserve for it in self.legs if it[2] == currency) < 0
        if failures := codes(
            index,
            frozen=debited.frozen or credited.frozen,
            consent_required=self.state.get(target).consent and not has_consent,
            insufficient_funds=source != issuer and debited.amount - debited.locked < amount,
            overflow=source == issuer
            and self.supply(currency) + debited.unissued + amount >= 2**64,
            not_opened=opens and source != issuer and is_vetted,
            below_reserve=is_small or (opens and amount < reserve),
            too_many_accounts=opens and self.opened[currency] >= self.state.max_opened,
        ):
            return failures
        self.opened[currency] += opens
        self.debited.add((source, currency))
        self.add((source, currency), -amount, held=amount * is_hold)
        if not is_hold:
            self.add((target, currency), amount)
        return []
