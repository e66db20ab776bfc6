"""The final answers that a book may lack: an accepted loss can undo a rejection or a note.

All SDKs and the command share this file (sdk/README.md). It is only ever appended to.
"""

import os
import re
import threading
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

from ._durable import sync_folder
from ._forks import in_each_process

_LINE = re.compile(rb"(?m)^(([0-9a-f]{32}) ([0-9a-f]{64})) ([0-9a-f]{8})$")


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
                for text, key, id, check in _LINE.findall(self._path.read_bytes()):
                    if check == _check(text):
                        self.ids.setdefault(bytes.fromhex(key.decode()), bytes.fromhex(id.decode()))
                self._seen = status.st_ino, status.st_size

    def add(self, answers: dict[bytes, bytes]) -> None:
        """They outlast a power cut once this has returned."""
        with self._lock:
            if not (new := {key: id for key, id in answers.items() if key not in self.ids}):
                return
            texts = [f"{key.hex()} {id.hex()}".encode() for key, id in new.items()]
            lines = b"".join(b"\n" + it + b" " + _check(it) for it in texts)
            self._path.parent.mkdir(parents=True, exist_ok=True)
            with self._path.open("ab") as file:
                file.write(lines)
                file.flush()
                os.fsync(file)
                inode = os.fstat(file.fileno()).st_ino
            sync_folder(self._path.parent)
            self.ids |= new
            self._seen = inode, self._seen[1] + len(lines)


def _check(text: bytes) -> bytes:
    return sha256(text).hexdigest()[:8].encode()
