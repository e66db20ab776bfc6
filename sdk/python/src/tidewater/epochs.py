"""The chain of handovers, which carries the trust in genesis over to the newest committee."""

import json
import logging
import os
import tempfile
import threading
from collections.abc import Iterable
from hashlib import sha256
from os import PathLike
from pathlib import Path
from time import monotonic, time

from ._codec import Json, exactly, text, uint, unhex, untrusted
from ._durable import sync_folder
from ._forks import in_each_process
from .committee import Committee
from .configuration import ADDITION, encode_members, encode_results, encode_rules
from .errors import Forgery, HandoversNotSaved, InvalidProof
from .genesis import Genesis

_HANDOVER = b"\x0b"
# A committee is asked for this long after the first client has replaced it. Later its keys may be
# anybody's. It is counted by the wall clock, which runs on while the machine sleeps.
_OUTGOING_S = 60
_LOG = logging.getLogger(__package__)
# No signed answer about the present is believed once it is older.
MAX_AGE_S = 20


class Chain:
    """Verified handovers from genesis on. It never changes: `extended` gives a longer one."""

    def __init__(self, founders: Committee) -> None:
        self.committees = [founders]
        self.handovers: list[Json] = []
        self.hashes: list[bytes] = []

    @property
    def newest(self) -> Committee:
        return self.committees[-1]

    def committee_at(self, height: int) -> Committee:
        """The one whose rules the block at this height was executed by."""
        ends = (it["statement"]["last"]["height"] for it in self.handovers)
        return self.committees[sum(1 for end in ends if end < height)]

    def up_to(self, epoch: int) -> "Chain":
        chain = Chain(self.committees[0])
        chain.committees, chain.handovers = self.committees[: epoch + 1], self.handovers[:epoch]
        chain.hashes = self.hashes[:epoch]
        return chain

    def rival_in(self, handovers: Iterable[Json]) -> "Chain | None":
        """The verified chain up to the first of these that differs from ours for its epoch."""
        with untrusted("handover"):
            for certified in handovers:
                theirs = certified["statement"]
                if 0 <= (before := theirs["epoch"] - 1) < len(self.handovers):
                    ours = self.handovers[before]["statement"]
                    if handover_statement(theirs) != handover_statement(ours):
                        return self.up_to(before).extended([certified])
        return None

    def extended(self, handovers: Iterable[Json]) -> "Chain":
        """Verifies those that begin later epochs than the newest, and ignores the others."""
        chain = self.up_to(self.newest.epoch)
        with untrusted("handover"):
            for certified in handovers:
                if certified["statement"]["epoch"] > self.newest.epoch:
                    chain._append(certified)
        return chain

    def signers_of(self, results: Json, id: bytes) -> Committee:
        """The committee of any known epoch, if it was in office for this block and transfer."""
        epoch: int = results["epoch"]
        if not 0 <= epoch <= self.newest.epoch:
            raise InvalidProof(f"the handovers up to epoch {epoch} are missing")
        for ending in self.handovers[epoch : epoch + 1]:
            last, ahead_s = ending["statement"]["last"], self.committees[epoch].max_deadline_ahead_s
            if results["height"] > last["height"] or results["timestamp"] > last["timestamp"]:
                raise InvalidProof(f"epoch {epoch} had ended before this block")
            if int.from_bytes(id[:8]) > last["timestamp"] + round(ahead_s * 1e6):
                raise InvalidProof(f"epoch {epoch} had ended before this transfer was made")
        return self.committees[epoch]

    def _append(self, certified: Json) -> None:
        handover, ending = exactly(3, certified)["statement"], self.newest
        if handover["epoch"] != ending.epoch + 1:
            raise InvalidProof(f"the handover after epoch {ending.epoch} is missing")
        if ("results_root" in handover) != ending.has_seals:
            raise InvalidProof("the handover's results root does not fit its signers' version")
        signed = handover_statement(handover)
        ending.check_certificate(signed, certified, ending.quorum)
        if len(set(certified["signers"])) < len(certified["signers"]):
            raise InvalidProof("the handover lists a signer twice")
        rules, began_us = handover["configuration"], handover["last"]["timestamp"]
        self.committees.append(Committee(ending.network, ending.epoch + 1, rules, began_us))
        self.handovers.append(certified)
        previous = self.hashes[-1] if self.hashes else bytes(32)
        self.hashes.append(
            sha256(text("tidewater handover") + ending.network + previous + signed[1:]).digest()
        )


class Epochs:
    """The handovers that a client knows. Threads and clients may share one.

    Only the newest committee is believed. The keys of earlier ones may have leaked: with four
    validators, one retired key and one liar are f+1.
    """

    def __init__(
        self,
        genesis: Genesis,
        file: str | PathLike[str] | None = None,
        trusted_handover: bytes | None = None,
    ) -> None:
        """`file` keeps the handovers between runs, and may be shared with the other SDKs.
        By default it lies beside the file from which `genesis` was loaded, or in
        `~/.local/state/tidewater` if that folder is read-only.

        `trusted_handover` is the hash of a recent handover. Nothing is believed until a chain that
        includes it has been fetched, so the keys that retired before it can forge nothing.
        """
        self.genesis = genesis
        files = [Path(file)] if file else genesis.handovers_files
        self._file = files[-1] if files else None
        self._trusted, self._is_saved = trusted_handover, True
        in_each_process(self, Epochs._make_locks)
        self._newest_height = 0, monotonic()
        self._evidence: Json = None
        self.chain = Chain(genesis.committee)
        for each in files:
            if (kept := _evidence_beside(each)).exists():
                with untrusted(f"evidence in {kept}"):
                    raise Forgery(json.loads(kept.read_bytes()))
            self.chain = self.chain.extended(_saved(each))
        self._seated: Chain | None = None
        # Oldest first, with the time at which the first client replaced it.
        self._replaced: list[tuple[Chain, float]] = []

    def _make_locks(self) -> None:
        self._lock = threading.Lock()
        self.fetching = threading.Lock()
        """Held while handovers are fetched, since they are large."""
        self._seating = threading.Lock()

    def seat_newest(self, own: Chain | None) -> tuple[Chain, Chain | None]:
        """The chain, and the one up to the committee that a client must ask as it leaves its `own`.

        That is the oldest from there on that was not replaced long ago (K6).
        """
        with self._seating:
            chain, now = self.chain, time()
            last, self._seated = self._seated or chain, chain
            # The clock may have been set back.
            self._replaced = [(it, at) for it, at in self._replaced if abs(now - at) < _OUTGOING_S]
            if last is not chain:
                self._replaced.append((last, now))
            epoch = (own or last).newest.epoch
            return chain, next((it for it, _ in self._replaced if it.newest.epoch >= epoch), None)

    @property
    def newest(self) -> Committee:
        return self.chain.newest

    @property
    def newest_height(self) -> int:
        """The greatest height in any receipt that has lately been verified.

        An answer from before an older one is refused for its age, and `accept-loss` may have taken
        the log back below that.
        """
        height, seen = self._newest_height
        return height if monotonic() - seen < MAX_AGE_S else 0

    def note_height(self, height: int) -> None:
        if height > self.newest_height:
            self._newest_height = height, monotonic()

    def is_trusted(self, chain: Chain) -> bool:
        return self._trusted is None or self._trusted in chain.hashes

    def extended_by_file(self, handovers: list[Json]) -> Chain:
        """Our chain with a saved proof's. A stranger's file changes nothing here."""
        ours = self.chain
        if not (rival := ours.rival_in(handovers)):
            return ours.extended(handovers)
        theirs = rival.extended(handovers)
        if self.is_trusted(ours) and not self.is_trusted(theirs):
            raise InvalidProof("the handovers do not include the trusted one")
        raise Forgery(_evidence(rival.newest.epoch, ours, theirs))

    def check_no_forgery(self) -> None:
        if self._evidence:
            raise Forgery(self._evidence)

    def check_saved(self) -> None:
        """Tries again to save a handover that could not be saved."""
        if not self._is_saved:
            with self._lock:
                self._save_or_raise(self.chain)

    def check_can_save(self) -> None:
        """A client checks this at its start. The first handover may come years later."""
        try:
            if self._file:
                self._file.parent.mkdir(parents=True, exist_ok=True)
                tempfile.TemporaryFile(dir=self._file.parent).close()
        except OSError as error:
            raise self._not_saved(error) from error

    def _save_or_raise(self, chain: Chain) -> None:
        try:
            self._save(chain)
        except (OSError, InvalidProof) as error:
            self._is_saved = False
            raise self._not_saved(error) from error
        self._is_saved = True

    def _not_saved(self, error: Exception) -> HandoversNotSaved:
        advice = "mend that, or name another file with `Epochs`"
        return HandoversNotSaved(f"cannot save the handovers in {self._file}: {error}; {advice}")

    def has_reached(self, epoch: int) -> bool:
        """Every answer passes through here, so this is where a `Forgery` stops the client."""
        chain = self.chain
        self.check_saved()
        self.check_no_forgery()
        return self.is_trusted(chain) and chain.newest.epoch >= epoch

    def judge_of(self, epoch: int) -> Committee:
        """The committee that judges a new answer which names `epoch`."""
        if not self.has_reached(epoch):
            raise InvalidProof(f"no trusted chain of handovers leads to epoch {epoch}")
        if (newest := self.newest).epoch != epoch:
            raise InvalidProof(f"the answer is from epoch {epoch}, which has ended")
        return newest

    def adopt(self, chain: Chain) -> None:
        """Takes `chain` if it carries ours further, and includes the trusted handover."""
        with self._lock:
            is_news = self.is_trusted(chain) and not self._stop_if_rivals(self.chain, chain)
            if is_news and len(chain.hashes) > len(self.chain.hashes):
                try:
                    self._save_or_raise(chain)
                except HandoversNotSaved as error:
                    _LOG.error("%s", error)
                # Only now: another thread's call may return as soon as it sees the new chain.
                self.chain = chain
        self.check_no_forgery()

    def _stop_if_rivals(self, one: Chain, other: Chain) -> bool:
        """Whether they disagree. That is the end, unless the trusted handover rules one out."""
        agreements = [
            ours == theirs for ours, theirs in zip(one.hashes, other.hashes, strict=False)
        ]
        if all(agreements):
            return False
        epoch = agreements.index(False) + 1
        _LOG.error("two valid handovers begin epoch %d, so one of them is forged", epoch)
        if self.is_trusted(one) and self.is_trusted(other) and not self._evidence:
            self._evidence = _evidence(epoch, one, other)
            try:
                if self._file and not _evidence_beside(self._file).exists():
                    _write(_evidence_beside(self._file), self._evidence)
            except OSError as error:
                _LOG.error("cannot save the evidence: %s", error)
        return True

    def _save(self, chain: Chain) -> None:
        """Another process may have saved a longer chain, or a rival one. Neither is replaced."""
        saved = _saved(self._file)
        with untrusted(f"handovers in {self._file}"):
            pairs = zip(saved, chain.handovers, strict=False)
            agrees = all(
                len({handover_statement(it["statement"]) for it in two}) == 1 for two in pairs
            )
        if not agrees:
            self._stop_if_rivals(Chain(self.genesis.committee).extended(saved), chain)
        elif self._file and len(saved) < len(chain.handovers):
            _write(self._file, {"handovers": chain.handovers})


def _saved(file: Path | None) -> list[Json]:
    """Raises if the file holds anything else, such as a key, so that is never replaced."""
    if not file or not file.exists():
        return []
    with untrusted(f"handovers in {file}"):
        return list(exactly(1, json.loads(file.read_bytes()))["handovers"])


def _evidence(epoch: int, *chains: Chain) -> Json:
    return {"epoch": epoch, "chains": [{"handovers": it.handovers} for it in chains]}


def _evidence_beside(file: Path) -> Path:
    return file.with_name(file.name + ".forgery")


def _write(file: Path, contents: Json) -> None:
    """Replaces the file at once, and for good."""
    with tempfile.NamedTemporaryFile("w", dir=file.parent, delete=False) as scratch:
        json.dump(contents, scratch)
        scratch.flush()
        os.fsync(scratch.fileno())
    os.replace(scratch.name, file)
    sync_folder(file.parent)


def handover_statement(handover: Json) -> bytes:
    has_root = "results_root" in handover
    configuration = exactly(4, exactly(3 + has_root, handover)["configuration"])
    return (
        _HANDOVER
        + (ADDITION + unhex(handover["results_root"], 32) if has_root else b"")
        + uint(handover["epoch"], 4)
        + encode_results(exactly(6 + ("date" in handover["last"]), handover["last"]))
        + encode_rules(configuration)
        + encode_members(configuration)
    )
