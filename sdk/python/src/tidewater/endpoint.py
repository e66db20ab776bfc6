"""HTTP calls to one validator, which may be dead, slow or hostile."""

import json
import re
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from dataclasses import dataclass, field

import urllib3

from ._codec import Json
from ._forks import in_each_process
from ._timely import POOL_CLASSES
from .errors import Unavailable

_CONNECT_TIMEOUT_S = 2.0
_READ_TIMEOUT_S = 3.0
_MOST_WAITS = 4
# For all waits of one call. A slow read of old history puts a client over its limit for long.
_PATIENCE_S = 60.0
# The same for a thread that no read can stop, since it holds up the program's exit.
_BACKGROUND_PATIENCE_S = 4.0
_MAX_ANSWER_BYTES = 16 << 20
# A JSON value can take two bytes in an answer, and a hundred in memory. The fullest page has fewer
# than this, and so has one transfer's receipt from the largest committee.
_MAX_VALUES, _MORE_VALUES_PER_TRANSFER = 1 << 18, 1 << 10
_MAX_MESSAGE_CHARACTERS = 500
_CHUNK_BYTES = 64 << 10
# The pool does not block when it is full; it only keeps this many for reuse.
_KEPT_CONNECTIONS = 4
# While a member answers at a former URL, the published one is tried again this often.
_DETOUR_S = 30
_NO_CONNECTION = (urllib3.exceptions.ConnectTimeoutError, urllib3.exceptions.SSLError)

# Set when the read for which a thread works is over. No call is repeated then, or a liar could keep
# a thread and a socket for a minute after every read.
read_is_over: ContextVar[threading.Event] = ContextVar("read_is_over")


@dataclass(frozen=True)
class Endpoint:
    """One validator's client API."""

    member: str
    """The member's governance key. Unlike its index, that outlasts an epoch."""
    url: str | None = None
    """Without one, the address that the member publishes in each epoch."""
    token: str | None = field(default=None, repr=False)
    """The bearer token that this validator's operator issued. It goes nowhere else."""
    authority: str | None = None
    """The path of a PEM certificate authority to trust for it, instead of the system's."""

    def __post_init__(self) -> None:
        """The HTTP library would show a token that it cannot send in its error."""
        if self.token is not None:
            object.__setattr__(self, "token", token := self.token.strip())
            if not re.fullmatch("[ -~]*", token):
                why = "has a character that is not printable ASCII, perhaps an invisible one"
                raise ValueError(f"the token for the member {self.member} {why}")


class CallFailed(Unavailable):
    """One validator gave no answer."""

    def __init__(self, why: str, retry_after_s: float | None = None) -> None:
        super().__init__(why)
        self.retry_after_s = retry_after_s


class Denied(CallFailed):
    """One validator wants a pass, or another one."""


class Connection:
    def __init__(
        self,
        endpoint: Endpoint,
        former_urls: Sequence[str] = (),
        pass_for: Callable[[str], str | None] = lambda path: None,
    ) -> None:
        """`former_urls` are tried, without token or pass, until the endpoint's own answers (K4)."""
        self.endpoint, self.member = endpoint, endpoint.member
        self.former_urls = list(former_urls)
        self._pass_for = pass_for
        self._has_moved = False
        # The former URL that answered last, and until when it is tried first.
        self._detour = ("", time.monotonic())
        in_each_process(self, Connection._make_pool)

    def _make_pool(self) -> None:
        self._pool = urllib3.PoolManager(
            ca_certs=self.endpoint.authority,
            retries=False,
            maxsize=_KEPT_CONNECTIONS,
        )
        self._pool.pool_classes_by_scheme = POOL_CLASSES

    def call(self, path: str, body: Json = None, wait_s: float = 0) -> Json:
        """A GET, or with a `body` a POST. The validator may take `wait_s` longer than usual."""
        with self._open(path, body, wait_s + _READ_TIMEOUT_S) as response:
            return _read_json(response, len(body.get("transfers", ())) if body else 0)

    def call_patiently(self, path: str, held_s: float = 0) -> Json:
        """A GET that waits, a few times, for as long as the validator asks. Each try may take
        `held_s` longer than usual."""
        is_over = read_is_over.get(threading.Event())
        patience_s = _PATIENCE_S if read_is_over.get(None) else _BACKGROUND_PATIENCE_S
        for _ in range(_MOST_WAITS):
            try:
                return self.call(path, wait_s=held_s)
            except CallFailed as failure:
                wait_s = max(0.1, min(failure.retry_after_s or 0, patience_s))
                patience_s -= wait_s
                if failure.retry_after_s is None or is_over.wait(wait_s):
                    raise
        return self.call(path, wait_s=held_s)

    def may_be_detour(self) -> bool:
        """Whether the next call may go to a former URL. Once false, it stays so."""
        return bool(self.former_urls) and not self._has_moved

    def is_detour(self) -> bool:
        """Whether calls go to a former URL, where anybody may answer. Once false, it stays so."""
        if self.may_be_detour():
            self.call_patiently("status")
        return self.may_be_detour()

    def lines(self, path: str) -> Iterator[Json]:
        """A stream of JSON lines. It fails if a line is long in coming."""
        with self._open(path, None, _READ_TIMEOUT_S) as response:
            rest, due, pool = b"", time.monotonic() + _READ_TIMEOUT_S, self._pool
            while chunk := response.read1(_CHUNK_BYTES):
                *whole, rest = (rest + chunk).split(b"\n")
                for line in whole:
                    yield _parse(line)
                    if pool is not self._pool:
                        raise CallFailed("the stream belongs to the process before the fork")
                    due = time.monotonic() + _READ_TIMEOUT_S
                _check_progress(len(rest), due)

    @contextmanager
    def _open(self, path: str, body: Json, timeout_s: float) -> Iterator[urllib3.BaseHTTPResponse]:
        try:
            response, is_members_own = self._request(path, body, timeout_s)
            with response:
                if response.status != 200:
                    raise _failure(_read_json(response), is_members_own)
                yield response
        except (urllib3.exceptions.HTTPError, OSError, RecursionError) as error:
            raise CallFailed(f"{self.endpoint.url}: {error}") from error

    def _request(
        self, path: str, body: Json, timeout_s: float
    ) -> tuple[urllib3.BaseHTTPResponse, bool]:
        """The response, and whether it is from the member's own URL."""

        def at(
            url: str, token: str | None = None, shown: str | None = None
        ) -> urllib3.BaseHTTPResponse:
            headers = {"authorization": token and f"Bearer {token}", "tidewater-pass": shown}
            return self._pool.request(
                "GET" if body is None else "POST",
                f"{url.rstrip('/')}/v1/{path}",
                body=None if body is None else json.dumps(body),
                headers={name: value for name, value in headers.items() if value},
                timeout=urllib3.Timeout(connect=_CONNECT_TIMEOUT_S, read=timeout_s),
                redirect=False,
                preload_content=False,
                decode_content=False,
            )

        detour, until = self._detour
        if time.monotonic() < until and not self._has_moved:
            with suppress(*_NO_CONNECTION):
                return at(detour), False
        try:
            response = at(self.endpoint.url or "", self.endpoint.token, self._pass_for(path))
        except (*_NO_CONNECTION, urllib3.exceptions.LocationValueError):
            for url in [] if self._has_moved else self.former_urls:
                with suppress(*_NO_CONNECTION):
                    response = at(url)
                    self._detour = (url, time.monotonic() + _DETOUR_S)
                    return response, False
            raise
        self._has_moved = True
        return response, True


def _failure(problem: Json, is_members_own: bool) -> CallFailed:
    """It keeps only a short text and a number, which are safe to handle on any thread."""
    message, wait_ms = problem["message"], problem.get("retry_after_ms")
    why = message[:_MAX_MESSAGE_CHARACTERS] if isinstance(message, str) else "a malformed error"
    # A former URL is shown no pass, so an honest validator there denies a good one (K4).
    if problem.get("reason") == "forbidden" and is_members_own:
        return Denied(why)
    return CallFailed(why, wait_ms / 1000 if type(wait_ms) is int else None)


def _read_json(response: urllib3.BaseHTTPResponse, transfers: int = 0) -> Json:
    data, due = bytearray(), time.monotonic() + _READ_TIMEOUT_S
    while chunk := response.read1(_CHUNK_BYTES):
        data += chunk
        _check_progress(len(data), due)
    return _parse(data, transfers)


def _parse(data: bytes | bytearray, transfers: int = 0) -> Json:
    """Every value and name but the first comes after one of the characters that are counted."""
    if sum(map(data.count, b"[{,:")) > _MAX_VALUES + _MORE_VALUES_PER_TRANSFER * transfers:
        raise CallFailed("the answer has too many values")
    return json.loads(data)


def _check_progress(size: int, due: float) -> None:
    """A socket's own timeout would let a liar send a byte a second, or bytes without end."""
    if size > _MAX_ANSWER_BYTES or time.monotonic() > due:
        raise CallFailed("the answer is too long, or too slow")
