"""The bytes of docs/spec/formats.md, written from that page alone."""

import hashlib
import struct
from dataclasses import dataclass
from functools import cache
from typing import Any, NamedTuple

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey
from py_arkworks_bls12381 import GT, G1Point, G2Point

ALPHABET = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"
SUITE = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
RESULTS, EXPIRED, BALANCE, HANDOVER, SETTINGS = 6, 7, 8, 11, 16
SEAL, HOLD_STATUS, BOOK = 12, 21, 23
PAY, CHANGE, FREEZE, GOVERN, HOLD, SETTLE, RELEASE, NOTE, SEIZE = range(9)
SIGNING_KEY, RECOVERY_KEY, CONSENT, POLICY = range(4)
# The microseconds of a deadline that claims its reference, and names no payer.
CLAIM_MARK = 999_983
REJECTIONS = (
    "insufficient_funds overflow below_reserve wrong_key frozen consent_required wrong_sequence "
    "no_account short_of_signatures lapsed key_reused unworkable not_awaited not_a_member "
    "too_many_accounts duplicate_reference no_hold hold_expired too_many_holds approval_required "
    "stale_book not_opened not_frozen"
).split()
PARAMETERS = (
    "max_deadline_ahead_ms max_clock_skew_ms max_batch_lifetime_ms max_batch_bytes "
    "max_block_certificates author_rate_bytes_per_s author_window_bytes author_window_batches "
    "batch_interval_ms block_interval_ms key_change_interval_ms max_new_accounts"
).split()

unhex = bytes.fromhex
u32, u64 = struct.Struct("<I").pack, struct.Struct("<Q").pack


def sha256(data):
    return hashlib.sha256(data).digest()


def text(value):
    return u32(len(value.encode())) + value.encode()


@cache
def address(key):
    number = int.from_bytes(key) << 4
    digits = [number >> shift & 31 for shift in range(255, -1, -5)]
    check = 1
    for digit in [3, 3, 0, ord("t") & 31, ord("w") & 31, *digits, *[0] * 6]:
        top, check = check >> 25, (check & 0x1FFFFFF) << 5 ^ digit
        for bit, term in enumerate([0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3]):
            check ^= term * (top >> bit & 1)
    digits += [(check ^ 0x2BC830A3) >> shift & 31 for shift in range(25, -1, -5)]
    return "tw1" + "".join(ALPHABET[digit] for digit in digits)


@cache
def key_of(written):
    number = 0
    for letter in written[3:-6]:
        number = number << 5 | ALPHABET.index(letter)
    key = (number >> 4).to_bytes(32)
    assert address(key) == written, f"{written} is not an address"
    return key


Leg = tuple[bytes, bytes, str, int]  # source, target, currency and amount


class Policy(NamedTuple):
    keys: tuple[bytes, ...]
    threshold: int
    daily_limits: tuple[tuple[str, int], ...]


class Terms(NamedTuple):
    legs: tuple[Leg, ...]
    resolver: bytes
    expiry: int
    lock: bytes
    memo: bytes


class Claim(NamedTuple):
    wallet: bytes
    head: bytes
    key: bytes


@dataclass(slots=True)
class Transfer:
    """A parsed transfer. `action` is a list of legs, or the fields of a change or a freeze.

    For a hold, a settlement or a release it is the terms, the hold's id and the amounts to pay.
    """

    id: str
    reference: bytes
    deadline: int
    signers: list
    kind: int
    action: Any
    data: bytes
    claims: list[Claim]

    def legs(self):
        if self.kind in (HOLD, SETTLE, RELEASE):
            return self.action[0].legs
        return self.action if self.kind in (PAY, SEIZE) else []

    def claim_count(self):
        """How many signers its deadline names as payers, or None if it claims no reference."""
        count = self.deadline % 10**6 - CLAIM_MARK
        return count if self.data[:2] == b"\x11\x4f" and 0 <= count <= 8 else None

    def keys(self) -> list[tuple[bytes, bytes]]:
        """Each wallet and key that it uses up if it is applied."""
        if self.claims or self.kind not in (PAY, HOLD):
            return [(it.wallet, it.key) for it in self.claims]
        sources = dict.fromkeys(it[0] for it in self.legs())
        named = dict.fromkeys(it for it, _ in self.signers[: self.claim_count() or 0])
        names_payers = (
            named and self.claim_count() <= len(self.signers) and named.keys() <= sources.keys()
        )
        return [(it, self.reference) for it in (named if names_payers else sources)]

    def is_signed(self):
        cut = len(self.data) - 64 * len(self.signers)
        try:
            for index, (_, key) in enumerate(self.signers):
                VerifyKey(key).verify(self.data[:cut], self.data[cut + 64 * index :][:64])
        except BadSignatureError:
            return False
        return True


def parse_leg(data, at):
    source, target, currency, amount = struct.unpack_from("<32s32s3sQ", data, at)
    return source, target, currency.decode(), amount


def parse_legs(data, at):
    return [parse_leg(data, at + 4 + 75 * it) for it in range(data[at])]


def parse_hold(action, memo):
    legs = tuple(parse_legs(action, 1))
    rest = action[5 + 75 * len(legs) :]
    resolver, expiry, has_lock = struct.unpack_from("<32sQ?", rest)
    lock, rest = rest[41 : 41 + 32 * has_lock], rest[41 + 32 * has_lock :]
    amounts = struct.unpack_from(f"<{len(legs)}Q", rest, 36) if action[0] == SETTLE else None
    return Terms(legs, resolver, expiry, lock, memo), rest[:32].hex(), amounts


def parse_policy(data):
    if data[0]:
        end = 5 + 32 * data[1]
        keys = tuple(data[it : it + 32] for it in range(5, end, 32))
        limits = struct.iter_unpack("<3sQ", data[end + 5 :])
        return Policy(keys, data[end], tuple((it.decode(), amount) for it, amount in limits))


@cache
def parse(data):
    if data[:2] in (b"\x11\x54", b"\x11\x43"):
        leg = parse_leg(data, 18)
        reference, deadline = struct.unpack_from("<16sQ", data, 93)
        signers, kind, action = [(leg[0], leg[0])], PAY, [leg]
        claims = [Claim(leg[0], data[119:139], reference)] if data[1] == 0x43 else []
    else:
        reference, deadline, memo_size, size, count = struct.unpack_from("<16sQHHB", data, 18)
        signers = [struct.unpack_from("32s32s", data, 47 + 64 * it) for it in range(count)]
        at = 47 + 64 * count
        kind, action, claims = data[at], None, []
        memo_at = len(data) - 64 * count - memo_size
        if data[1] == 0x42:
            listed = struct.iter_unpack("B20s16s", data[at + size + data[at + size] + 2 : memo_at])
            claims = [Claim(signers[signer][0], *rest) for signer, *rest in listed]
        if kind == PAY:
            action = parse_legs(data, at + 1)
        elif kind == SEIZE:
            action = [parse_leg(data, at + 1)]
        elif kind in (HOLD, SETTLE, RELEASE):
            action = parse_hold(data[at : at + size], memo=data[memo_at : -64 * count])
        elif kind in (CHANGE, FREEZE):
            wallet, currency, sequence = struct.unpack_from("<32s3sQ", data, at + 1)
            action = wallet, currency.decode(), sequence, data[at + 44 : at + size]
    digest = sha256(data[: -64 * len(signers)])
    name = (deadline.to_bytes(8) + digest[:24]).hex()
    return Transfer(name, reference, deadline, signers, kind, action, data, claims)


def leg_bytes(source, target, currency, amount):
    return source + target + currency.encode() + u64(amount)


def legs_bytes(legs):
    return u32(len(legs)) + b"".join(leg_bytes(*it) for it in legs)


def optional(data):
    return b"\1" + data if data else b"\0"


def terms_bytes(it):
    return legs_bytes(it.legs) + it.resolver + u64(it.expiry) + optional(it.lock)


def policy_bytes(it):
    if not it:
        return optional(None)
    data = u32(len(it.keys)) + b"".join(it.keys) + bytes([it.threshold]) + u32(len(it.daily_limits))
    return optional(data + b"".join(name.encode() + u64(most) for name, most in it.daily_limits))


def policy_of(settings):
    if it := settings.get("policy"):
        limits = tuple((limit["currency"], int(limit["amount"])) for limit in it["daily_limits"])
        return Policy(tuple(map(key_of, it["keys"])), it["threshold"], limits)


def unsigned_plain(network, leg, reference, deadline, memo, head=b""):
    fields = struct.pack("<16sQH", reference, deadline, len(memo))
    tag, claim = (b"\x11\x43", head + b"\0") if head else (b"\x11\x54", b"")
    return tag + network + leg_bytes(*leg) + fields + claim + memo


def unsigned_order(network, signers, action, reference, deadline, memo, claims=()):
    fields = struct.pack("<16sQHHB", reference, deadline, len(memo), len(action), len(signers))
    tag, listed = b"\x11\x4f", b"".join(struct.pack("B20s16s", *it) for it in claims)
    if claims:
        tag, listed = b"\x11\x42", bytes([0, len(claims)]) + listed
    return tag + network + fields + b"".join(map(b"".join, signers)) + action + listed + memo


def entry(key: bytes, position: int, is_paid: bool) -> bytes:
    return key + u64(position + 2**63 * (not is_paid))


def opening_entry(currency: str, count: int, cursor: int) -> bytes:
    return currency.encode() + bytes(5) + u64(count) + u64(cursor + 2**62)


def first_head(network: bytes, wallet: bytes) -> bytes:
    return sha256(text("tidewater book") + network + wallet)[:20]


def head_in_epoch(head: bytes, began: int) -> bytes:
    return (int.from_bytes(head, "little") ^ began).to_bytes(20, "little")


def next_head(head: bytes, entry: bytes) -> bytes:
    return sha256(head + entry)[:20]


def outcome_code(outcome):
    if outcome == "applied":
        return 0
    return REJECTIONS.index(outcome["rejected"]) + 1 + 32 * outcome["leg"]


def rules_bytes(rules):
    data = u32(rules["version"])
    if added := sorted(rules["parameters"].keys() - set(PARAMETERS)):
        data += u32(0) + u32(len(added))
        data += b"".join(text(name) + u64(rules["parameters"][name]) for name in added)
    data += struct.pack("<5I2Q5I", *(rules["parameters"][name] for name in PARAMETERS))
    data += u32(len(rules["currencies"]))
    for it in rules["currencies"]:
        data += it["currency"].encode() + bytes([it["exponent"]])
        data += key_of(it["issuer"]) + key_of(it["recovery_key"]) + u64(int(it["reserve"]))
    return data


def members_bytes(members):
    data = u32(len(members))
    for it in members:
        data += text(it["name"]) + text(it["region"])
        data += unhex(it["public_key"] + it["proof_of_possession"] + it["link_key"])
        data += text(it["peer_address"]) + text(it["client_url"]) + key_of(it["governance_key"])
    return data


def network_id(genesis):
    data = text("tidewater genesis") + text(genesis["name"]) + rules_bytes(genesis)
    data += unhex(genesis["opening_balances"]) + members_bytes(genesis["validators"])
    return sha256(data)[:16]


def time_bytes(it):
    timestamp = u64(it["timestamp"])
    return b"\xff" * 8 + timestamp + u64(it["date"]) if "date" in it else timestamp


def block_bytes(it):
    data = u64(it["height"]) + unhex(it["block"]) + time_bytes(it)
    return data + u64(it["first_position"]) + u32(it["entry_count"]) + unhex(it["root"])


def results_bytes(it):
    return block_bytes(it) + bytes([it["basis"] == "commit_voted"]) + u32(it["epoch"])


def handover_bytes(it):
    rules = it["configuration"]
    data = u32(0) + unhex(it["results_root"]) if "results_root" in it else b""
    data += u32(it["epoch"]) + block_bytes(it["last"])
    return data + rules_bytes(rules) + members_bytes(rules["validators"])


def seal_bytes(it, epoch):
    hashes = unhex(it["checkpoint"] + it["history_root"] + it["results_root"])
    return u64(it["cut"]) + u64(it["height"]) + hashes + u32(epoch)


def balance_bytes(it):
    numbers = struct.pack("<3Q", int(it["amount"]), it["count"], it["height"])
    return key_of(it["wallet"]) + it["currency"].encode() + numbers + time_bytes(it)


def settings_bytes(it):
    data = key_of(it["wallet"]) + it["currency"].encode() + key_of(it["signing_key"])
    data += b"\1" + key_of(it["recovery_key"]) if it["recovery_key"] else b"\0"
    data += struct.pack("<?2Q", it["consent"], it["sequence"], it["recovery_sequence"])
    data += struct.pack("<Q?Q", int(it["locked"]), it["frozen"], it["freeze_sequence"])
    more = u64(int(it.get("held") or 0)) + policy_bytes(policy_of(it))
    more += u64(int(it.get("spent_today") or 0))
    return data + u64(it["height"]) + u64(it["timestamp"]) + more * any(more)


def hold_status_bytes(name, it):
    return unhex(name) + struct.pack("<?2Q", it["open"], it["height"], it["timestamp"])


def book_bytes(it):
    numbers = struct.pack("<3Q", it["count"], it["height"], it["timestamp"])
    return key_of(it["wallet"]) + unhex(it["head"]) + numbers


def root_of(inclusion):
    entry, path = inclusion["entry"], inclusion["path"]
    code = outcome_code(entry["outcome"])
    return climb(sha256(b"\0" + unhex(entry["id"]) + u64(entry["position"]) + bytes([code])), path)


def anchored_root_of(results):
    return climb(sha256(b"\2" + block_bytes(results["statement"])), results["anchor"]["path"])


def climb(node, path):
    for level, sibling in enumerate(map(unhex, path["siblings"])):
        node = sha256(
            b"\1" + (sibling + node if path["left_sides"] >> level & 1 else node + sibling)
        )
    return node.hex()


@cache
def validator_key(written):
    return G2Point.from_compressed_bytes(unhex(written))


def is_signed_by(keys, message, signature):
    """Whether the signature is the sum of these validators' signatures."""
    try:
        point = G1Point.from_xy_bytes_be(unhex(signature))
    except ValueError:
        return False
    joint_key = sum(map(validator_key, keys), G2Point.identity())
    hashed = G1Point.hash_to_curve(message, SUITE)
    return GT.pairing_check([point, -hashed], [G2Point(), joint_key])
