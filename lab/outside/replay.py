"""The rules of docs/spec/ledger.md, transfer by transfer. spending.py and books.py have parts."""

from dataclasses import replace

from books import Books
from formats import CHANGE, CONSENT, FREEZE, NOTE, POLICY, RECOVERY_KEY, key_of, parse_policy
from spending import Spending
from state import Account, State, Wallet, codes


class Replay(State):
    """Each rule gives the outcomes that the documents allow, and applies the order if that is 0."""

    def __init__(self, opening, network):
        super().__init__()
        self.books = Books(self, network)
        for wallet, currency, amount in opening:
            self.put((key_of(wallet), currency), Account(amount, exists=True))
            self.put(currency, self.get(currency) + amount)

    def enter_epoch(self, height, began, configuration, resets):
        self.height, self.version = height, configuration["version"]
        self.books.epoch_began, self.parameters = began, configuration["parameters"]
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

    def execute(self, position, height, now, date, transfer):
        self.height, self.now = height, now
        self.time_of_holds = date if self.version >= 8 else now
        order = Spending(self, self.books, position, transfer)
        if rule := {CHANGE: self.change, FREEZE: self.freeze}.get(transfer.kind):
            failures = rule(transfer.signers, transfer.action, order.check_books)
        elif transfer.kind == NOTE:
            failures = order.check_every_key([]) or order.check_books()
        else:
            failures = order.execute()
        self.books.enter(position, transfer, not failures)
        return failures or [0]

    def change(self, signers, action, check_books):
        name, currency, sequence, setting = action
        wallet, account = self.get(name), self.get((name, currency))
        reserve = 0 if wallet.has_settings else self.currencies[currency][1]
        rule = (
            self.change_by_policy if wallet.policy or setting[0] == POLICY else self.change_by_key
        )
        failures, due, fields = rule(name, [key for _, key in signers], setting)
        failures = (
            failures
            or check_books()
            or codes(
                wrong_sequence=sequence != due,
                insufficient_funds=account.amount - account.locked < reserve,
            )
        )
        if failures:
            return failures
        if self.version >= 6 and self.is_guarded(name):
            self.keep_claims([("guard", name)])
        self.put(name, replace(wallet, has_settings=True, sequence=wallet.sequence + 1, **fields))
        self.put((name, currency), replace(account, locked=account.locked + reserve))

    def change_by_key(self, name, keys, setting):
        """What is wrong with the keys, the sequence number that is due, and the new settings."""
        wallet = self.get(name)
        by_recovery = keys[0] == wallet.recovery_key
        needs_recovery = setting[0] == RECOVERY_KEY and wallet.recovery_key is not None
        due = wallet.recovery_sequence if by_recovery else wallet.sequence
        value = bool(setting[1]) if setting[0] == CONSENT else setting[1:]
        fields = {["signing_key", "recovery_key", "consent"][setting[0]]: value}
        if setting[0] == RECOVERY_KEY and (wallet.sequence > 0 or value == name):
            fields["recovery_sequence"] = wallet.sequence + 1
        elif by_recovery:
            fields["recovery_sequence"] = due + 1
        is_wrong = not by_recovery and (keys[0] != wallet.signing_key or needs_recovery)
        # Further signers are those of a policy that has gone, unless one is the new key.
        return codes(wrong_key=is_wrong or len(keys) > 1 + (setting[0] < CONSENT)), due, fields

    def change_by_policy(self, name, keys, setting):
        """The same, for a wallet that has a policy or takes one."""
        wallet = self.get(name)
        old, new = wallet.policy, parse_policy(setting[1:]) if setting[0] == POLICY else None
        new_keys, due = set(new.keys if new else ()), wallet.sequence
        fields = {"policy": new, "spent": ()}
        if setting[0] == CONSENT:
            fields = {"consent": bool(setting[1])}
        elif old and not new:
            fields |= {"signing_key": keys[0], "recovery_key": None}
        if old:
            sets_a_key = setting[0] < CONSENT
            signed = set(keys[:-1] if sets_a_key else keys)
            approvals = len(signed & set(old.keys))
            failures = codes(wrong_key=not approvals or signed - new_keys - set(old.keys))
            is_short = approvals < old.threshold
            failures = failures or codes(approval_required=is_short, wrong_key=sets_a_key)
        else:
            owner = wallet.recovery_key or wallet.signing_key
            failures = codes(wrong_key=keys[0] != owner or set(keys[1:]) - new_keys)
            due = wallet.recovery_sequence if wallet.recovery_key else due
        return failures, due, fields | {"recovery_sequence": wallet.sequence + 1}

    def freeze(self, signers, action, check_books):
        name, currency, sequence, frozen = action
        account, issuer = self.get((name, currency)), self.currencies[currency][0]
        is_wrong = signers != [(issuer, self.get(issuer).signing_key)]
        if (
            failures := codes(wrong_key=is_wrong)
            or check_books()
            or codes(
                no_account=not account.exists,
                wrong_sequence=sequence != account.freeze_sequence,
            )
        ):
            return failures
        changed = replace(account, frozen=frozen == b"\1", freeze_sequence=sequence + 1)
        self.put((name, currency), changed)
