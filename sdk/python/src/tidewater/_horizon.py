"""From when on a folder's copies of a book are complete (sdk/once.md, O5 and O6).

A horizon applies only when a folder first meets a wallet. One file records it for all SDKs, so a
copy that is dropped, damaged or another program's is read again at least as far back.
"""

import os
import time
from contextlib import suppress
from datetime import timedelta
from pathlib import Path

from ._durable import append, checked_lines, checked_texts, create, sync_folder


class Horizon:
    def __init__(self, folder: Path, name: str, own: timedelta | None) -> None:
        self._folder, self._name, self._path = folder, name, folder / f"books/{name}.since"
        self._own = own
        # It only falls, so it also holds if the file cannot be written.
        self._recorded_us: int | None = None

    def since_us(self, ledger_time_us: int) -> int:
        """How far back a copy must reach. Call it before anything is written for the wallet."""
        own_us = 0
        if self._own is not None:
            # Wrong clocks can leave the ledger's time far ahead, and no payment must age by that.
            now_us = min(ledger_time_us, time.time_ns() // 1000)
            own_us = max(now_us - self._own // timedelta(microseconds=1), 0)
        if self._recorded_us is None:
            self._recorded_us = self._meet(own_us)
        if self._recorded_us:
            with suppress(FileNotFoundError, NotADirectoryError):
                self._recorded_us = min(self._recorded_us, self._read())
        return min(own_us, self._recorded_us)

    def record(self, since_us: int) -> None:
        """Call it before a copy that reaches back so far is searched."""
        if since_us < (self._recorded_us or 0):
            self._recorded_us = since_us
            with suppress(OSError):
                append(self._path, checked_lines([str(since_us)]))

    def _meet(self, own_us: int) -> int:
        with suppress(FileNotFoundError, NotADirectoryError):
            return self._read()
        since_us = own_us if own_us and not self._has_trace() else 0
        with suppress(OSError):
            create(self._path, checked_lines([str(since_us)]))
            sync_folder(self._path.parent)
        # Another process may have come first.
        with suppress(FileNotFoundError, NotADirectoryError):
            return self._read()
        return since_us

    def _read(self) -> int:
        """Raises only if there is no file."""
        try:
            data = self._path.read_bytes()
        except (FileNotFoundError, NotADirectoryError):
            raise
        except OSError:
            return 0
        texts, lines = checked_texts(data, rb"[0-9]{1,20}"), list(filter(None, data.split(b"\n")))
        # A damaged line may have been the least.
        return min(map(int, texts), default=0) if len(texts) == len(lines) else 0

    def _has_trace(self) -> bool:
        for folder in self._folder, self._path.parent:
            try:
                if any(it.startswith(self._name) for it in os.listdir(folder)):
                    return True
            except (FileNotFoundError, NotADirectoryError):
                pass
            except OSError:
                return True
        return False
