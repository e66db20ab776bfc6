"""Keeps programs of the first release from paying a key again (sdk/once.md, O9 and O10).

They know no books. They take a key's fence for their own latest attempt, and stop at it.
"""

import os
from collections.abc import Callable, Iterable
from contextlib import suppress
from itertools import count
from pathlib import Path

from ._durable import create, sync_folder

_FENCE = b"fence\n"


def is_fence(path: Path) -> bool:
    return path.read_bytes() == _FENCE


class Fences:
    """One that cannot be made is no error, since the old program cannot store its order either."""

    def __init__(self, folder: Path, name: str) -> None:
        self._folder, self._name = folder, name
        self._has_earlier_keys = False
        # New ones are links to this, which spares each a block and a sync.
        self._model: Path | None = None

    def add(self, keys: Iterable[bytes]) -> bool:
        """Says whether all are there."""
        try:
            for key in keys:
                self._add(key)
            sync_folder(self._folder)
        except OSError:
            return False
        return True

    def has(self, key: bytes) -> bool:
        with suppress(OSError):
            return any(map(is_fence, self._paths(key)))
        return False

    def add_earlier(self, keys: Callable[[], Iterable[bytes]]) -> None:
        """Once for the folder."""
        if not self._has_earlier_keys:
            with suppress(OSError):
                mark = self._folder / f"books/{self._name}.fenced"
                if not mark.exists() and self.add(keys()):
                    mark.touch()
            self._has_earlier_keys = True

    def _paths(self, key: bytes) -> Iterable[Path]:
        return (self._folder / f"{self._name}-{key.hex()}.{number}" for number in count(1))

    def _add(self, key: bytes) -> None:
        for path in self._paths(key):
            try:
                return self._make(path)
            except FileExistsError:
                if is_fence(path):
                    return

    def _make(self, path: Path) -> None:
        try:
            if self._model:
                return os.link(self._model, path)
        except FileExistsError:
            raise
        except OSError:
            pass  # A file can have only so many links.
        create(path, _FENCE)
        self._model = path
