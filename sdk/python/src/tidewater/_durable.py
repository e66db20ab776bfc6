"""Writes that outlast a power cut, to files that all SDKs and the command share (sdk/README.md)."""

import os
import re
import tempfile
from collections.abc import Iterable
from hashlib import sha256
from pathlib import Path


def sync_folder(first: Path) -> None:
    """Every folder on the way may be new."""
    for folder in first, *first.parents:
        if os.access(folder, os.W_OK):
            descriptor = os.open(folder, os.O_RDONLY)
            try:
                os.fsync(descriptor)
            finally:
                os.close(descriptor)


def append(path: Path, data: bytes) -> int:
    """Gives the file's inode."""
    inode = _write(path, data)
    sync_folder(path.parent)
    return inode


def create(path: Path, data: bytes) -> None:
    """The file appears whole, and replaces none. Its name lasts once the folder is synced."""
    path.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(".tmp", dir=path.parent) as scratch:
        _write(whole := Path(scratch, "new"), data)
        os.link(whole, path)


def checked_lines(texts: Iterable[str]) -> bytes:
    """Each begins by ending any torn line before it."""
    return b"".join(b"\n" + it + b" " + _check(it) for it in map(str.encode, texts))


def checked_texts(data: bytes, pattern: bytes) -> list[str]:
    """Those of the lines that fit the pattern, and are not damaged."""
    lines = re.findall(rb"(?m)^(" + pattern + rb") ([0-9a-f]{8})$", data)
    return [text.decode() for text, check in lines if check == _check(text)]


def _check(text: bytes) -> bytes:
    return sha256(text).hexdigest()[:8].encode()


def _write(path: Path, data: bytes) -> int:
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("ab") as file:
        file.write(data)
        file.flush()
        os.fsync(file)
        return os.fstat(file.fileno()).st_ino
