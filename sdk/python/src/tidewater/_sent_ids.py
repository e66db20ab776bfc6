"""The full ids of the latest transfers that were sent from here, in a file beside the handovers.

By these a later process knows that a bare id is this network's. The file may be lost, or never be
written: such an id is then only not called expired.
"""

import os
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from .transfer import TransferId

# The first takes the place of the second when it is full.
_FILES = "sent-ids", "sent-ids.old"
_FULL_BYTES = 10_000_000


class SentIds:
    def __init__(self, beside: Path | None) -> None:
        self._paths = [beside.with_name(name) for name in _FILES] if beside else []

    def note(self, ids: Iterable[TransferId]) -> None:
        if not self._paths:
            return
        new, old = self._paths
        # Whoever has an id can read its transfer.
        flags = os.O_WRONLY | os.O_APPEND | os.O_CREAT
        with suppress(OSError), open(os.open(new, flags, 0o600), "ab", buffering=0) as file:
            file.write("".join(f"{id.full()}\n" for id in ids).encode())
            if file.tell() > _FULL_BYTES:
                new.replace(old)

    def __contains__(self, id: TransferId) -> bool:
        for path in self._paths:
            with suppress(OSError):
                if id.full().encode() in path.read_bytes():
                    return True
        return False
