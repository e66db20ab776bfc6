"""The wallets of a run, and the mix of sound, doomed and invalid orders that they sign."""

import json
import os
from collections import defaultdict

from nacl.signing import SigningKey

import formats
from formats import CHANGE, CONSENT, FREEZE, PAY, RECOVERY_KEY, SEIZE, SIGNING_KEY, address, u64
from record import now

# The euro comes by an amendment. Orders name it from the start.
RESERVES = {"USD": 100, "MXN": 2000, "EUR": 100}
DEADLINE_S = 12


class Orders:
    def __init__(self, random):
        self.random, self.keys, self.network = random, {}, None
        self.lead_s = 0  # How far the ledger's time is ahead of the clock.
        self.issuers = {currency: self.new_key() for currency in RESERVES}
        self.rich = [self.new_key() for _ in range(150)]
        self.poor = [self.new_key() for _ in range(50)]
        self.unfunded = [self.new_key() for _ in range(3000)]
        self.providers = self.rich[:4]
        # These change their keys and consent, and are frozen and thawed.
        self.changing = self.rich[4:20] + self.poor[:4] + self.unfunded[:12]
        self.treasury = self.new_key()
        self.firms = [self.new_key() for _ in range(10)]  # These take policies.
        self.opening = [(it, "USD", 10**8) for it in [*self.rich, self.treasury, *self.firms]]
        self.opening += [(it, "USD", 3000) for it in self.poor]
        self.opening += [(it, "MXN", 10**7) for it in self.providers]
        # With the treasury, these run connectors. The payee's bank is in much of the other traffic.
        self.corridor_provider, self.corridor_payee = self.rich[30], self.providers[0]
        self.opening += [(self.corridor_provider, "MXN", 10**8)]
        # What some validator last said. It may be stale or false, which is part of the test.
        self.settings = defaultdict(dict)

    def new_key(self):
        secret = SigningKey(self.random.randbytes(32))
        self.keys[bytes(secret.verify_key)] = secret
        return bytes(secret.verify_key)

    def write_key(self, path, key):
        with open(path, "w", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
            json.dump({"wallet": address(key), "seed": bytes(self.keys[key]).hex()}, file)

    def charter(self):
        lines = ['name = "outside"']
        for currency in ["USD", "MXN"]:
            lines += ["[[currencies]]", f'currency = "{currency}"', "exponent = 2"]
            lines += [f'issuer = "{address(self.issuers[currency])}"']
            lines += [f'recovery_key = "{address(self.new_key())}"']
            lines += [f'reserve = "{RESERVES[currency] // 100}.00"']
        for wallet, currency, amount in self.opening:
            lines += ["[[opening_balances]]", f'wallet = "{address(wallet)}"']
            lines += [f'currency = "{currency}"', f'amount = "{amount // 100}.00"']
        return "\n".join(lines)

    def key(self, wallet, role="signing_key"):
        written = self.settings[wallet].get(role)
        return formats.key_of(written) if written else wallet

    def wallet(self):
        group = self.random.choices([self.rich, self.poor, self.changing], [6, 2, 2])[0]
        return self.random.choice(group)

    def currency(self):
        return self.random.choices(["USD", "MXN", "EUR"], [7, 2, 1])[0]

    def amount(self):
        return self.random.choice([1, 99, 100, 101, 1999, 2000, self.random.randint(1, 5000)])

    def envelope(self):
        """A reference, a deadline and a memo. One deadline in twenty races its block."""
        seconds = self.random.uniform(0, 0.6) if self.random.random() < 0.05 else DEADLINE_S
        memo = self.random.randbytes(self.random.choice([0, 0, 20, 200]))
        return self.random.randbytes(16), now() + int((self.lead_s + seconds) * 1e6), memo

    def sign(self, data, keys):
        return data + b"".join(self.keys[key].sign(data).signature for key in keys)

    def plain(self, leg, network=None):
        data = formats.unsigned_plain(network or self.network, leg, *self.envelope())
        return self.sign(data, [leg[0]])

    def order(self, signers, action):
        data = formats.unsigned_order(self.network, signers, action, *self.envelope())
        return self.sign(data, [key for _, key in signers])

    def payment(self, legs, signers=None):
        if signers is None:
            signers = [leg[0] for leg in legs]
            signers += [leg[1] for leg in legs if leg[1] in self.changing and self.is_often()]
        action = bytes([PAY]) + formats.legs_bytes(legs)
        return self.order([(it, self.key(it)) for it in dict.fromkeys(signers)], action)

    def is_often(self):
        return self.random.random() < 0.8

    def transfer(self):
        leg = self.wallet(), self.wallet(), "USD", self.amount()
        return [self.plain(leg) if self.key(leg[0]) == leg[0] else self.payment([leg])]

    def exchange(self):
        payer, provider = self.wallet(), self.random.choice(self.providers)
        pesos = self.amount() if self.is_often() else 10**12
        legs = [(payer, provider, "USD", self.amount()), (provider, self.wallet(), "MXN", pesos)]
        return [self.payment(legs)]

    def chain(self):
        """Up to eight legs, each spending what the one before brought, through new accounts too."""
        stops = [*self.random.sample(self.unfunded, 2), *(self.wallet() for _ in range(3))]
        legs, source, amount = [], self.wallet(), self.random.randint(200, 3000)
        for _ in range(self.random.randint(2, 8)):
            target = self.random.choice(stops)
            legs.append((source, target, "USD", max(amount, 1)))
            source, amount = target, amount - self.random.choice([0, 99, 100, 100, 101])
        return [self.payment(legs)]

    def opening_credit(self):
        payee = self.random.choice(self.unfunded)
        return [self.payment([(self.wallet(), payee, self.currency(), self.amount())])]

    def mint_or_redeem(self):
        currency = self.random.choice(list(RESERVES))
        issuer, holder = self.issuers[currency], self.wallet()
        amount = self.amount() if self.is_often() else 2**64 - self.amount()
        ends = (issuer, holder) if self.is_often() else (holder, issuer)
        if ends[0] == issuer and currency == "EUR" and amount > 2**63:
            amount = 10**6  # The first euros must not use up the whole supply.
        return [self.payment([(*ends, currency, amount)])]

    def change(self):
        """A change of settings, between two payments that are signed as things stood before."""
        wallet = self.random.choice(self.changing)
        by_recovery = self.settings[wallet].get("recovery_key") and self.random.random() < 0.5
        signers = [(wallet, self.key(wallet, "recovery_key" if by_recovery else "signing_key"))]
        sequence = self.settings[wallet].get("recovery_sequence" if by_recovery else "sequence", 0)
        setting = bytes([CONSENT, self.random.random() < 0.5])
        if self.is_often():
            signers.append((wallet, self.new_key()))
            setting = bytes([self.random.choice([SIGNING_KEY, RECOVERY_KEY])]) + signers[1][1]
        action = bytes([CHANGE]) + wallet + b"USD" + u64(sequence + (not self.is_often())) + setting
        legs = [(self.wallet(), wallet, "USD", 150), (wallet, self.wallet(), "USD", 50)]
        return [self.payment(legs), self.order(signers, action), self.payment(legs)]

    def freeze(self):
        wallet = self.random.choice(self.changing)
        sequence = self.settings[wallet].get("freeze_sequence", 0) + (not self.is_often())
        action = bytes([FREEZE]) + wallet + b"USD" + u64(sequence) + bytes([not self.is_often()])
        return [self.order([(self.issuers["USD"], self.key(self.issuers["USD"]))], action)]

    def seizure(self):
        """From an account that may be frozen. Some are signed by a key that is not the issuer's."""
        issuer = self.issuers["USD"]
        amount = self.amount() if self.is_often() else 10**12
        leg = self.random.choice(self.changing), issuer, "USD", amount
        key = self.key(issuer) if self.is_often() else self.wallet()
        return [self.order([(issuer, key)], bytes([SEIZE]) + formats.leg_bytes(*leg))]

    def seizure_without_a_right(self, leg, signer):
        return self.order([(signer, signer)], bytes([SEIZE]) + formats.leg_bytes(*leg))

    def theft(self):
        """Well signed, by a key that never had a say in the wallet."""
        thief, victim = self.random.sample(self.rich, 2)
        action = bytes([PAY]) + formats.legs_bytes([(victim, thief, "USD", 1000)])
        return [self.order([(victim, thief)], action)]

    def invalid(self):
        source, target = self.random.sample(self.rich[20:], 2)
        leg = source, target, "USD", 7
        forged = bytearray(self.payment([leg, (target, source, "USD", 7)]))
        forged[-self.random.choice([10, 74])] ^= 1
        frozen, dollars, pesos = (
            self.random.choice(self.changing),
            *map(self.issuers.get, ["USD", "MXN"]),
        )
        makers = [
            lambda: bytes(forged),
            lambda: self.plain((source, target, "USD", 0)),
            lambda: self.plain((source, target, "XTS", 7)),
            lambda: self.plain((source, b"\1" + bytes(31), "USD", 700)),
            lambda: self.plain(leg, network=bytes(16)),
            lambda: self.payment([leg] * 9),
            lambda: self.payment([leg, (target, source, "USD", 7)], signers=[source]),
            lambda: self.payment([leg], signers=[source, self.treasury]),
            lambda: self.seizure_without_a_right((frozen, dollars, "USD", 7), target),
            lambda: self.seizure_without_a_right((frozen, target, "USD", 7), dollars),
            lambda: self.seizure_without_a_right((frozen, pesos, "MXN", 7), pesos),
        ]
        return [self.random.choice(makers)()]

    def draw(self):
        """Some orders, and whether their bytes are valid."""
        weights = {
            self.transfer: 55,
            self.exchange: 14,
            self.chain: 8,
            self.opening_credit: 6,
            self.mint_or_redeem: 8,
            self.change: 2,
            self.freeze: 2,
            self.seizure: 1,
            self.theft: 1,
            self.invalid: 4,
        }
        make = self.random.choices(list(weights), list(weights.values()))[0]
        return [(data, make != self.invalid) for data in make()]
