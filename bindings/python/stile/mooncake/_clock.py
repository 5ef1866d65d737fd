"""What a peer's clock showed at a moment of ours, as nearly as round trips can tell.

The peer reads its clock after we have asked and before we have the answer. So each round trip
bounds that clock from both sides, however long it is held up, and the best bounds are kept.
"""

from __future__ import annotations

import time
from typing import NamedTuple

# How far the rates of two oscillators may differ, and how far Linux lets a daemon slew a clock.
_DRIFT, _SLEW = 0.001, 0.1005
_LONGEST_READING_S = 20e-6


def now() -> float:
    """By the clock that nodes tell, which goes on while the machine is suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def unslewed() -> float:
    """The raw clock, which no daemon slews, plus the time for which the machine was suspended.

    A peer's raw clock lacks that time, which only makes its registrations look later.
    """
    for _ in range(4):  # The thread may be interrupted between the clocks.
        steady = time.clock_gettime(time.CLOCK_MONOTONIC)
        moment = now() - steady + time.clock_gettime(time.CLOCK_MONOTONIC_RAW)
        if time.clock_gettime(time.CLOCK_MONOTONIC) - steady < _LONGEST_READING_S:
            break
    return moment


class _Bound(NamedTuple):
    ours: float
    theirs: float
    drift: float  # Positive for an upper bound.

    def at(self, moment: float) -> float:
        since = moment - self.ours
        return self.theirs + since + self.drift * abs(since)


class PeerClock(NamedTuple):
    least: _Bound
    most: _Bound

    @classmethod
    def read(cls, asked_at: float, reading: float, answered_by: float) -> PeerClock:
        return cls(_Bound(answered_by, reading, -_DRIFT), _Bound(asked_at, reading, _DRIFT))

    def least_if_slewed(self, moment: float) -> float:
        return self.least.at(moment) - _SLEW * abs(moment - self.least.ours)

    def improved_by(self, new: PeerClock) -> PeerClock | None:
        """None if they cannot both be right, as when one machine's clock has stood still."""
        moment = new.least.ours
        least = max(self.least, new.least, key=lambda bound: bound.at(moment))
        most = min(self.most, new.most, key=lambda bound: bound.at(moment))
        return PeerClock(least, most) if least.at(moment) <= most.at(moment) else None
