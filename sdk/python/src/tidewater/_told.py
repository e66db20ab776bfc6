"""The final answers that a book may lack: an accepted loss can undo a rejection or a note.

All SDKs and the command share this file (sdk/README.md). It is only ever appended to.
"""

import threading
from contextlib import suppress
from pathlib import Path

from ._durable import append, checked_lines, checked_texts
from ._forks import in_each_process

_KEY_AND_ID = rb"[0-9a-f]{32} [0-9a-f]{64}"


class Told:
    def __init__(self, path: Path) -> None:
        self.ids: dict[bytes, bytes] = {}
        """By key, the transfer that was told as its answer. Only added to."""
        self._path = path
        in_each_process(self, Told._make_locks)
        # The file's identity and size when it was last read.
        self._seen = (0, 0)

    def _make_locks(self) -> None:
        self._lock = threading.Lock()

    def read(self) -> None:
        """Takes in what other processes have added."""
        with self._lock, suppress(FileNotFoundError, NotADirectoryError):
            status = self._path.stat()
            if (status.st_ino, status.st_size) != self._seen:
                for text in checked_texts(self._path.read_bytes(), _KEY_AND_ID):
                    self.ids.setdefault(*map(bytes.fromhex, text.split()))
                self._seen = status.st_ino, status.st_size

    def add(self, answers: dict[bytes, bytes]) -> None:
        """They outlast a power cut once this has returned."""
        with self._lock:
            if not (new := {key: id for key, id in answers.items() if key not in self.ids}):
                return
            lines = checked_lines(f"{key.hex()} {id.hex()}" for key, id in new.items())
            self._seen = append(self._path, lines), self._seen[1] + len(lines)
            self.ids |= new
