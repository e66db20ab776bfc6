"""HTTP connections whose timeout holds for a whole step, however the bytes of it trickle in.

A socket's timeout starts anew with every byte. So a liar could keep a thread for good in the middle
of a header, or of a chunk's size, where the caller has no chance to look at the clock.
"""

import http.client
import io
import socket
import time
from collections import Counter
from contextlib import ExitStack
from typing import Any

import urllib3

# Of a host name's addresses, for each version of IP. A liar's name can have thousands that never
# answer, and each would get the whole timeout.
_MOST_ADDRESSES = 4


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


def _connect(host: str, port: int, timeout_s: Any) -> socket.socket:
    failure, counts = OSError("its name has no address"), Counter[int]()
    for family, kind, _, _, address in socket.getaddrinfo(host, port, type=socket.SOCK_STREAM):
        counts[family] += 1
        if counts[family] > _MOST_ADDRESSES:
            continue
        try:
            with ExitStack() as unless_connected:
                sock = unless_connected.enter_context(socket.socket(family, kind))
                sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                sock.settimeout(timeout_s)
                sock.connect(address)
                unless_connected.pop_all()
                return sock
        except OSError as error:
            failure = error
    raise failure


class _Plain(urllib3.connection.HTTPConnection):
    response_class = _Response

    def _new_conn(self) -> socket.socket:
        try:
            return _connect(self._dns_host.strip("[]"), self.port, self.timeout)
        except (OSError, UnicodeError) as error:
            raise urllib3.exceptions.NewConnectionError(self, f"cannot connect: {error}") from error


class _Secure(_Plain, urllib3.connection.HTTPSConnection):
    pass


class _PlainPool(urllib3.HTTPConnectionPool):
    ConnectionCls = _Plain


class _SecurePool(urllib3.HTTPSConnectionPool):
    ConnectionCls = _Secure


POOL_CLASSES = {"http": _PlainPool, "https": _SecurePool}
