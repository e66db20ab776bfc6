"""Runs work on plain threads.

A `ThreadPoolExecutor` takes no work once the main thread has ended, although the program goes on.
"""

import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

T = TypeVar("T")


def start(work: Callable[[], T], daemon: bool | None = None) -> Future[T]:
    """By default, the thread holds up the program's exit if the calling one does."""
    future = Future[T]()

    def run() -> None:
        try:
            future.set_result(work())
        except BaseException as error:
            future.set_exception(error)

    threading.Thread(target=run, daemon=daemon).start()
    return future
