"""The mark on the test of an open bug."""

import pytest
from expected_failure import expect_failure


def test_a_block_that_fails_for_its_reason_passes() -> None:
    with expect_failure("example-1", "paid twice"):
        raise AssertionError("Bob was paid twice")
    with expect_failure("example-1", "DID NOT RAISE"), pytest.raises(ValueError):
        int("1")


def test_a_block_that_passes_fails() -> None:
    with pytest.raises(AssertionError, match="no longer fails"), expect_failure("example-1", "x"):
        pass


def test_a_block_that_fails_for_another_reason_fails() -> None:
    with pytest.raises(AssertionError, match="no port"), expect_failure("example-1", "paid twice"):
        raise OSError("no port")


def test_a_reason_that_fits_any_failure_is_refused() -> None:
    with pytest.raises(AssertionError, match="needs a reason"), expect_failure("example-1", " "):
        raise OSError("no port")
