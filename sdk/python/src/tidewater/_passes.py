"""The passes that a client shows when it reads (docs/spec/api.md)."""

import re
import threading
import time
from contextlib import suppress
from hashlib import sha256, sha512

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from ._address import address, address_bytes
from ._codec import uint
from ._forks import in_each_process
from .epochs import Epochs
from .transfer import Signer

NOBODY = address(bytes(32))
"""No account can have this id. Its balance is public, and shows the ledger's height and time."""

# A pass that the client signs need only outlast a clock's error.
_LIFETIME_S = 2 * 24 * 3600
# How often it is signed anew, or that is tried. An HSM locks its key after a few wrong PINs.
_RENEWAL_S = 12 * 3600
# The same once it has expired, when every read fails.
_LATE_RENEWAL_S = 60
# How long reads wait for a renewal. A signer may hang.
_RENEWAL_WAIT_S = 5
_PASS = re.compile(
    "(?:00|01(?P<wallet>[0-9a-f]{64})|02(?P<code>(?:[45][0-9a-f]){3}))"
    "(?P<expiry>[0-9a-f]{16})[0-9a-f]{192}"
)
_LEDGER = "ledger"
_BINDING_TAG = b"tidewater bound pass"
_GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493


def bind(whole: bytes, network: bytes, audience: bytes) -> bytes:
    """A pass that only the validator with this voting key takes (docs/spec/formats.md)."""

    def number(digits: bytes) -> int:
        return int.from_bytes(digits, "little")

    public, secret = whole[:-32], number(whole[-32:])
    seed = sha256(_BINDING_TAG + network + whole + audience).digest()
    commitment = Ed25519PrivateKey.from_private_bytes(seed).public_key().public_bytes_raw()
    nonce = number(sha512(seed).digest()[:32]) & (2**254 - 8) | 2**254
    challenge = number(sha512(_BINDING_TAG + network + public + commitment + audience).digest())
    return public + uint((nonce + challenge * secret) % _GROUP_ORDER, 32) + commitment + audience


class Passes:
    def __init__(self, epochs: Epochs) -> None:
        self._epochs = epochs
        self.has_heard_quorum = False
        """Whether a quorum has ever said that our newest epoch goes on."""
        self._signers: dict[str, Signer] = {}
        self._tried_s: dict[str, float] = {}
        in_each_process(self, Passes._make_locks)
        self._renewals: dict[str, threading.Thread] = {}
        # By wallet: the expiry in seconds, and the pass.
        self._held: dict[str, tuple[float, str]] = {}

    def _make_locks(self) -> None:
        self._renewing = threading.Lock()

    def add(self, text: str) -> None:
        if not (parts := _PASS.fullmatch(text.strip().lower())):
            raise ValueError(
                "that is not a pass; give all the digits that `tidewater pass` printed"
            )
        scope = address(bytes.fromhex(parts["wallet"])) if parts["wallet"] else _LEDGER
        scope = bytes.fromhex(parts["code"]).decode() if parts["code"] else scope
        self._signers.pop(scope, None)
        self._held[scope] = int.from_bytes(bytes.fromhex(parts["expiry"]), "little") / 1e6, parts[0]

    def add_signer(self, wallet: str, signer: Signer) -> None:
        """It signs at once, so that a signer's failure reaches the caller, and is not retried."""
        is_known = wallet in self._signers and self._signers[wallet].key == signer.key
        if not is_known or self._held[wallet][0] < time.time():
            self._held[wallet], self._tried_s[wallet] = self._sign(wallet, signer), time.time()
        self._signers[wallet] = signer

    def signer_of(self, wallet: str) -> Signer | None:
        return self._signers.get(wallet)

    def has_one_for(self, wallet: str) -> bool:
        return any(map(self._newest, (_LEDGER, wallet)))

    def is_form_known(self) -> bool:
        """Until then, passes are bound, and an older validator's denial says nothing."""
        return self.has_heard_quorum or self._epochs.newest.has_bound_passes

    def shown_to(self, member: str, path: str) -> str | None:
        """What this member gets with this call. One that has left gets nothing."""
        text, committee = self.covering(path), self._epochs.newest
        if not text or member not in committee.urls:
            return None
        if self.has_heard_quorum and not committee.has_bound_passes:
            return text
        return bind(bytes.fromhex(text), committee.network, committee.voting_key(member)).hex()

    def covering(self, path: str) -> str | None:
        """The pass for this call. An expired one comes last, so that a refusal names the cause."""
        match re.split("[/?]", path):
            case ["wallets", wallet, code, *_] if wallet != NOBODY:
                currency = "?freeze=true" in path and self._epochs.newest.currencies.get(code)
                scopes = [_LEDGER, wallet, code, currency.issuer if currency else wallet]
            case ["log", *_]:
                scopes = [_LEDGER]
            case _:
                return None
        expired = None
        for expiry_s, text in filter(None, map(self._newest, scopes)):
            if expiry_s >= time.time():
                return text
            expired = text
        return expired

    def _newest(self, scope: str) -> tuple[float, str] | None:
        with self._renewing:
            held, signer = self._held.get(scope), self._signers.get(scope)
            is_hung = scope in self._renewals and self._renewals[scope].is_alive()
            is_late = held and held[0] < time.time() and not is_hung
            pause_s = _LATE_RENEWAL_S if is_late else _RENEWAL_S
            if signer and time.time() > self._tried_s[scope] + pause_s:
                renewal = threading.Thread(target=self._renew, args=[scope, signer], daemon=True)
                self._tried_s[scope], self._renewals[scope] = time.time(), renewal
                renewal.start()
                renewal.join(_RENEWAL_WAIT_S)
        return self._held.get(scope)

    def _renew(self, wallet: str, signer: Signer) -> None:
        with suppress(Exception):  # The old one lasts for several more tries.
            signed = self._sign(wallet, signer)
            if self._signers[wallet].key == signer.key:
                self._held[wallet] = signed

    def _sign(self, wallet: str, signer: Signer) -> tuple[float, str]:
        expiry_s = int(time.time()) + _LIFETIME_S
        terms = b"\x01" + address_bytes(wallet) + uint(expiry_s * 1_000_000, 8)
        signature = signer.sign(b"\x11G" + self._epochs.genesis.network + b"\x40" + terms)
        return expiry_s, (terms + address_bytes(signer.key) + signature).hex()
