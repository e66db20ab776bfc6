"""An outbox's orders on disk (docs/formats.md). What this has stored outlasts a power cut.

A hard link appears whole or not at all, and never replaces a file: the first writer wins.
"""

import os
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from .transfer import Order, Transfer, debited_by


def wallets_of(order: Order) -> list[str]:
    """Those for which the order uses up its reference: the debited ones, and the first signer."""
    return sorted({order.signers[0].wallet, *debited_by(order)})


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

    def store_if_absent(self, path: Path, transfer: Transfer) -> Transfer:
        if not path.exists():
            with self._scratch([transfer]) as scratch, suppress(FileExistsError):
                os.link(scratch, path)
        self._sync_folder()  # An earlier writer may have died before this.
        # Several orders may share a file, with a line for each.
        reference = transfer.order.reference
        for line in path.read_text().split():
            if reference.hex() in line and Transfer.parse(line).order.reference == reference:
                return Transfer.parse(line)
        raise ValueError(f"{path} has no order with its reference")

    def store_together(self, transfers: list[Transfer]) -> set[int]:
        """Stores first attempts as links to one file, and says which have got all their names.

        The rest are left as a kill would leave them.
        """
        firsts = {it.order.reference: at for at, it in reversed(list(enumerate(transfers)))}
        unfiled = {at: wallets_of(transfers[at].order) for at in firsts.values()}
        with self._scratch(transfers[at] for at in unfiled) as scratch:
            while any(unfiled.values()):
                for at, wallets in list(unfiled.items()):
                    if wallets and not self._link(wallets.pop(0), transfers[at].order, scratch):
                        del unfiled[at]
                self._sync_folder()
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
            print(*transfers, sep="\n", file=scratch, flush=True)
            os.fsync(scratch)
            yield scratch.name

    def _sync_folder(self) -> None:
        """Every folder on the way may be new."""
        for folder in self._folder, *self._folder.parents:
            if os.access(folder, os.W_OK):
                descriptor = os.open(folder, os.O_RDONLY)
                try:
                    os.fsync(descriptor)
                finally:
                    os.close(descriptor)
