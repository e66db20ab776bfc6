"""An outbox's orders on disk (docs/formats.md). What this has stored outlasts a power cut.

A hard link appears whole or not at all, and never replaces a file: the first writer wins.
"""

import os
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

from ._durable import sync_folder
from ._owners import filing_wallets
from .transfer import Order, Transfer

# Ends a file of orders that are not early.
_FORMAT_MARK = "format-2"


class Filed(NamedTuple):
    transfer: Transfer
    is_early: bool
    """Whether a release filed it that called every rejection final. It is never tried again."""


class OrderFiles:
    def __init__(self, folder: Path) -> None:
        self._folder = folder

    def path(self, wallet: str, order: Order, attempt: int) -> str:
        return f"{self._folder}/{order.network.hex()}-{wallet}-{order.reference.hex()}.{attempt}"

    def latest_attempt(self, wallet: str, order: Order) -> int:
        attempt = 0
        while Path(self.path(wallet, order, attempt + 1)).exists():
            attempt += 1
        return attempt

    def latest(self, wallet: str, order: Order) -> Filed | None:
        path = Path(self.path(wallet, order, self.latest_attempt(wallet, order)))
        return _read(path, order.reference) if path.exists() else None

    def store_if_absent(self, wallet: str, attempt: int, transfer: Transfer) -> Filed | None:
        """Gives `None`, or else the order that is this attempt already."""
        path, is_new = Path(self.path(wallet, transfer.order, attempt)), False
        if not path.exists():
            with self._scratch([transfer]) as scratch, suppress(FileExistsError):
                os.link(scratch, path)
                is_new = True
        sync_folder(self._folder)  # An earlier writer may have died before this.
        return None if is_new else _read(path, transfer.order.reference)

    def store_together(self, transfers: list[Transfer]) -> set[int]:
        """Stores first attempts as links to one file, and says which have got all their names.

        The rest are left as a kill would leave them.
        """
        firsts = {it.order.reference: at for at, it in reversed(list(enumerate(transfers)))}
        unfiled = {at: filing_wallets(transfers[at].order) for at in firsts.values()}
        # Repeats alone need no room on the disk.
        if all(
            os.path.exists(self.path(it[0], transfers[at].order, 0)) for at, it in unfiled.items()
        ):
            return set()
        with self._scratch(transfers[at] for at in unfiled) as scratch:
            while any(unfiled.values()):
                for at, wallets in list(unfiled.items()):
                    if wallets and not self._link(wallets.pop(0), transfers[at].order, scratch):
                        del unfiled[at]
                sync_folder(self._folder)
        return set(unfiled)

    def _link(self, wallet: str, order: Order, file: str) -> bool:
        with suppress(FileExistsError):
            if self.latest_attempt(wallet, order) == 0:
                os.link(file, self.path(wallet, order, 0))
                return True
        return False

    @contextmanager
    def _scratch(self, transfers: Iterable[Transfer]) -> Iterator[str]:
        self._folder.mkdir(parents=True, exist_ok=True)
        with tempfile.NamedTemporaryFile("w", dir=self._folder, prefix=".tmp") as scratch:
            print(*transfers, _FORMAT_MARK, sep="\n", file=scratch, flush=True)
            os.fsync(scratch)
            yield scratch.name


def _read(path: Path, reference: bytes) -> Filed:
    """Several orders may share a file, with a line for each."""
    for line in (lines := path.read_text().split()):
        if reference.hex() in line and Transfer.parse(line).order.reference == reference:
            return Filed(Transfer.parse(line), lines[-1] != _FORMAT_MARK)
    raise ValueError(f"{path} has no order with its reference")
