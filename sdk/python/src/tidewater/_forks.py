"""Lets a forked process, such as a worker of gunicorn or Celery, go on with its parent's client.

The child has the parent's sockets, and locks that are held by threads which it lacks.
"""

import os
from collections.abc import Callable
from typing import Any, TypeVar
from weakref import WeakKeyDictionary

T = TypeVar("T")

_owners: WeakKeyDictionary[Any, Callable[[Any], None]] = WeakKeyDictionary()
# Closing an inherited pool would take its lock, so the child keeps whatever it replaces.
_inherited: list[dict[str, Any]] = []


def in_each_process(owner: T, make: Callable[[T], None]) -> None:
    """Calls `make` now, and again in each forked child, for as long as `owner` lives."""
    make(owner)
    _owners[owner] = make


def _renew() -> None:
    for owner, make in list(_owners.items()):
        _inherited.append(vars(owner).copy())
        make(owner)


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_renew)
