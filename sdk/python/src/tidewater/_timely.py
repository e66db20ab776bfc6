"""HTTP connections whose timeout holds for a whole step, however the bytes of it trickle in.

A socket's timeout starts anew with every byte. So a liar could keep a thread for good in the middle
of a header, or of a chunk's size, where the caller has no chance to look at the clock.
"""

import http.client
import io
import socket
import time
from typing import Any

import urllib3


class _Reader(io.RawIOBase):
    def __init__(self, sock: socket.socket) -> None:
        self._raw = sock.makefile("rb", buffering=0)
        self._timeout_s = sock.gettimeout() or 0
        self.begin_step()

    def begin_step(self) -> None:
        self._due = time.monotonic() + self._timeout_s

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int | None:
        if time.monotonic() > self._due:
            raise TimeoutError("the answer is too slow")
        return self._raw.readinto(buffer)

    def close(self) -> None:
        self._raw.close()
        super().close()


class _Response(http.client.HTTPResponse):
    """The headers are one step, and each `read1` is another."""

    def __init__(self, sock: socket.socket, *arguments: Any, **options: Any) -> None:
        super().__init__(sock, *arguments, **options)
        self._reader = _Reader(sock)
        self.fp.close()
        self.fp = io.BufferedReader(self._reader)

    def read1(self, n: int = -1) -> bytes:
        self._reader.begin_step()
        return super().read1(n)


class _Plain(urllib3.connection.HTTPConnection):
    response_class = _Response


class _Secure(urllib3.connection.HTTPSConnection):
    response_class = _Response


class _PlainPool(urllib3.HTTPConnectionPool):
    ConnectionCls = _Plain


class _SecurePool(urllib3.HTTPSConnectionPool):
    ConnectionCls = _Secure


POOL_CLASSES = {"http": _PlainPool, "https": _SecurePool}
