"""The order in which validators are asked. Whoever fails goes to the back."""

import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from typing import TypeVar

from ._codec import untrusted
from .endpoint import Connection, Endpoint
from .errors import TidewaterError, Unavailable

T = TypeVar("T")

# After this much silence, twice as many validators are asked.
_PATIENCE_S = 0.5


class Roster:
    def __init__(self, endpoints: Sequence[Endpoint]) -> None:
        # Each endpoint counts once toward f+1, so each must be another validator.
        if not endpoints or len({it.validator for it in endpoints}) < len(endpoints):
            raise ValueError("list at least one validator, and none twice")
        self._line = [Connection(endpoint) for endpoint in endpoints]
        self._lock = threading.Lock()

    def line(self) -> list[Connection]:
        with self._lock:
            return list(self._line)

    def demote(self, connection: Connection) -> None:
        with self._lock:
            self._line.remove(connection)
            self._line.append(connection)

    def canvass(self, ask: Callable[[Connection], T], at_once: int = 1) -> Iterator[T]:
        """Yields answers for as long as the caller wants more, asking as few as will do.

        Raises `Unavailable` when nobody is left to ask.
        """
        unasked, failure = self.line(), "too few validators agree"
        asking: set[Future[T]] = set()
        threads = ThreadPoolExecutor(len(unasked))
        try:
            while unasked or asking:
                while unasked and len(asking) < at_once:
                    asking.add(threads.submit(self._ask, ask, unasked.pop(0)))
                done, asking = wait(asking, _PATIENCE_S, FIRST_COMPLETED)
                at_once = at_once if done else 2 * len(asking)
                for answer in done:
                    try:
                        yield answer.result()
                    except TidewaterError as error:
                        failure = str(error)
        finally:
            threads.shutdown(wait=False)
        raise Unavailable(failure)

    def _ask(self, ask: Callable[[Connection], T], connection: Connection) -> T:
        try:
            with untrusted("answer"):
                return ask(connection)
        except TidewaterError:
            self.demote(connection)
            raise
