"""Takes transfers from an iterable only as fast as they can be sent.

A transfer's time runs from when it is made, so neither a long iterable nor a slow one may keep a
transfer waiting.
"""

import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import Future, wait
from contextlib import suppress
from functools import partial
from queue import Empty, Queue
from typing import TypeVar

from ._submission import GROUP_SIZE
from ._threads import start
from .transfer import Transfer

T = TypeVar("T")
R = TypeVar("R")

_GROUPS_AT_ONCE = 8
# A group that is not full by then is sent as it is.
_GATHER_S = 0.25


def send_all(
    transfers: Iterable[T], send: Callable[[list[T]], list[R]], kind: type = Transfer
) -> list[R]:
    """If the iterable raises, what it gave is sent, and the error gets those `results`."""
    waiting: Queue[T | None] = Queue(GROUP_SIZE)
    room, groups = threading.Semaphore(_GROUPS_AT_ONCE), list[Future[list[R]]]()

    def dispatch() -> None:
        is_last = False
        try:
            while not is_last:
                room.acquire()
                group, is_last = _gather(waiting)
                if group:
                    groups.append(start(partial(send, group)))
                    groups[-1].add_done_callback(lambda _: room.release())
        finally:
            # Whatever has failed, as when no thread can be started, the caller must not wait here.
            has_ended.set()
            while not is_last:
                is_last = waiting.get() is None

    def finish() -> list[R]:
        waiting.put(None)
        wait([dispatcher])
        wait(groups)
        dispatcher.result()
        return [result for group in groups for result in group.result()]

    has_ended = threading.Event()
    dispatcher = start(dispatch)
    try:
        for transfer in transfers:
            if not isinstance(transfer, kind):
                raise TypeError(f"expected a signed Transfer, not {type(transfer).__name__}")
            if has_ended.is_set():
                break
            waiting.put(transfer)
    except BaseException as error:
        results = vars(error)["results"] = finish()
        error.add_note(f"the first {len(results)} transfers were sent: see its `results`")
        raise
    return finish()


def _gather(waiting: Queue[T | None]) -> tuple[list[T], bool]:
    """The next group, and whether it is the last."""
    group: list[T] = []
    transfer, due = waiting.get(), time.monotonic() + _GATHER_S
    with suppress(Empty):
        while transfer is not None:
            group.append(transfer)
            if len(group) == GROUP_SIZE:
                break
            transfer = waiting.get(timeout=max(due - time.monotonic(), 0))
    return group, transfer is None
