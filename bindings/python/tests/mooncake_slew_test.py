"""A transfer keeps to the registrations of its call, however a time daemon slews the clocks.

No test may steer the machine's clock, so stand-ins change what the sender reads of each end's.
"""

import contextlib
import time
from collections.abc import Iterator
from typing import Any
from unittest import mock

import pytest
from engines import PAGE
from mooncake_test import at_the_start_of_the_call, unknowable_s
from stile import _core
from stile.mooncake._process import Process

WHOLE_SLEW = 0.1005
HELD_UP_S = 2


@contextlib.contextmanager
def ours_slewed(rate: float) -> Iterator[None]:
    read, began = time.clock_gettime, time.clock_gettime(time.CLOCK_MONOTONIC_RAW)

    def slewed(clock: int) -> float:
        if clock == time.CLOCK_MONOTONIC_RAW:
            return read(clock)
        return read(clock) + rate * (read(time.CLOCK_MONOTONIC_RAW) - began)

    with mock.patch.object(time, "clock_gettime", slewed):
        yield


@contextlib.contextmanager
def peers_slewed(rate: float) -> Iterator[None]:
    """A registration's time is left alone, which does for one that is made as the slew begins."""
    hear, began = Process.hear, time.monotonic()

    def hear_slewed(process: Process, question: Any) -> Any:
        answer = question.transfer.result()
        reading = int.from_bytes(answer[-8:], "little")
        if not getattr(process, "_has_raw_clock", False):
            reading += int(rate * (time.monotonic() - began) * 1e9)
        slewed = mock.Mock(result=lambda: answer[:-8] + reading.to_bytes(8, "little"))
        return hear(process, question._replace(transfer=slewed))

    with mock.patch.object(Process, "hear", hear_slewed):
        yield


def assert_that_a_later_registration_is_refused(near, far, slew, later_s: float = 0) -> None:
    assert near.write(far.register(), PAGE) == 0
    margin_s = unknowable_s(near, far)

    def register_again() -> None:
        time.sleep(margin_s + later_s)
        far.unregister()
        far.register()
        time.sleep(HELD_UP_S)

    with slew:
        with at_the_start_of_the_call(register_again):
            assert near.write(far) == -1
        assert far.read(0, PAGE) == bytes(PAGE)
        assert near.write(far) == 0


@pytest.mark.parametrize("rate", [-WHOLE_SLEW, WHOLE_SLEW])
@pytest.mark.parametrize("slewed", [ours_slewed, peers_slewed])
def test_a_call_that_is_held_up_never_takes_a_later_registration(near, far, slewed, rate) -> None:
    assert_that_a_later_registration_is_refused(near, far, slewed(rate))


@pytest.mark.parametrize("rate", [-WHOLE_SLEW, WHOLE_SLEW])
def test_nor_at_a_peer_that_tells_only_its_slewed_clock(near, far, rate) -> None:
    with mock.patch.object(_core, "RAW_TIMES_NAME", "what no peer has published"):
        assert_that_a_later_registration_is_refused(near, far, peers_slewed(rate), 0.1)


@pytest.mark.parametrize("rate", [-WHOLE_SLEW, WHOLE_SLEW])
@pytest.mark.parametrize("slewed", [ours_slewed, peers_slewed])
def test_it_still_takes_one_from_just_before_the_call(near, far, slewed, rate) -> None:
    with slewed(rate), at_the_start_of_the_call(lambda: time.sleep(HELD_UP_S)):
        assert near.write(far.register()) == 0
