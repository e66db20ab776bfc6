"""Marks the test of an open bug. `scripts/check-known-issues` finds the marks."""

from collections.abc import Iterator
from contextlib import contextmanager

import pytest


@contextmanager
def expect_failure(bug: str, reason: str) -> Iterator[None]:
    """Requires the block to raise something whose class or message contains `reason`.

    So the test fails once the bug is gone. `bug` is the id in the README's known issues.
    """
    assert reason.strip(), f"{bug} needs a reason"
    try:
        yield
    except (Exception, pytest.fail.Exception) as failure:
        said = f"{type(failure).__name__}: {failure}"
        if reason not in said:
            raise AssertionError(f"{bug} should fail with {reason!r}, but says {said}") from failure
    else:
        raise AssertionError(
            f"{bug} no longer fails: remove this mark, and its line in the README's known issues"
        )
