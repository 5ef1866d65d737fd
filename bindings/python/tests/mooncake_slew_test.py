"""A transfer keeps to the registrations of its call, however a time daemon slews the clocks.

No test may steer the machine's clock, so stand-ins change what the sender reads of its own.
"""

import contextlib
import time
from collections.abc import Iterator

import pytest
from engines import PAGE, Watched
from mooncake_test import at_the_start_of_the_call, unknowable_s

WHOLE_SLEW = 0.1005
HELD_UP_S = 2


@contextlib.contextmanager
def ours_slewed(near: Watched, rate: float) -> Iterator[None]:
    read, began = time.clock_gettime, time.clock_gettime(time.CLOCK_MONOTONIC_RAW)

    def slewed(clock: int) -> float:
        if clock == time.CLOCK_MONOTONIC_RAW:
            return read(clock)
        return read(clock) + rate * (read(time.CLOCK_MONOTONIC_RAW) - began)

    with near.standing_in(read_clock=slewed):
        yield


def assert_that_a_later_registration_is_refused(near, far, slew) -> None:
    assert near.write(far.register(), PAGE) == 0
    margin_s = unknowable_s(near, far)

    def register_again() -> None:
        time.sleep(margin_s)
        far.unregister()
        far.register()
        time.sleep(HELD_UP_S)

    with slew:
        with at_the_start_of_the_call(register_again):
            assert near.write(far) == -1
        assert far.read(0, PAGE) == bytes(PAGE)
        assert near.write(far) == 0


@pytest.mark.parametrize("rate", [-WHOLE_SLEW, 0, WHOLE_SLEW])
def test_a_call_that_is_held_up_never_takes_a_later_registration(watched, far, rate) -> None:
    """No slew at the peer touches the clock that it tells, so that is a rate of 0."""
    assert_that_a_later_registration_is_refused(watched, far, ours_slewed(watched, rate))


@pytest.mark.parametrize("rate", [-WHOLE_SLEW, 0, WHOLE_SLEW])
def test_it_still_takes_one_from_just_before_the_call(watched, far, rate) -> None:
    with ours_slewed(watched, rate), at_the_start_of_the_call(lambda: time.sleep(HELD_UP_S)):
        assert watched.write(far.register()) == 0
