"""Work that a node has accepted either goes on to its outcome or is reported.

An endpoint or a transfer that is dropped with work outstanding leaves it here as an orphan, with
its buffers and its node. One thread, which exists only while there are orphans, lets each go when
it is done.

The collector can drop an endpoint between any two bytecodes of any thread. So nothing on that
path waits for a lock, and the thread comes from `_thread`: `Thread.start()` would.
"""

from __future__ import annotations

import _thread
import abc
import contextlib
import enum
import functools
import logging
import os
import sys
import time
import weakref
from collections.abc import Callable, Hashable, Sequence
from typing import Protocol

from . import _core, _waiting
from ._errors import Closed
from ._values import Address

_log = logging.getLogger("stile")

# How long an orphan that is done can wait behind one that is not.
_SWEEP_EVERY_S = 0.01
# How long an exit waits for a thread to begin.
_LONGEST_START_S = 5
# How long an exec, or a pool's result, waits for another thread to log a failure.
_LONGEST_LOGGING_S = 1
# For how long work may be held, and get no further, before the process's end cancels it.
_LONGEST_STANDSTILL_S: float = 30
_LOOK_FOR_STANDSTILLS_EVERY_S = 0.5
# No more than this of the time between two looks counts: the process may have been paused.
_LONGEST_ABSENCE_S = 2
_HELD = 1  # As in TransferState.


class Room(enum.Enum):
    """What a peer can run out of room for."""

    NOTIFICATIONS = enum.auto()
    BLOCKS = enum.auto()


class Holdable(Protocol):
    """Work to one peer, which that peer can hold for any time. DroppableWork explains each call."""

    @property
    def node(self) -> object:
        ...

    @property
    def peer(self) -> Address | None:
        """It may have none before it has begun, or once it has ended."""

    def end_waiter(self) -> Callable[[float], bool]:
        ...

    def standstill(self) -> Hashable:
        ...

    def awaits(self) -> Room | None:
        ...

    def give_up(self) -> None:
        ...


class Work(abc.ABC):
    """What a node has accepted, and what its end or the process's must therefore see to."""

    def __init__(self, node: object):
        self.node = node
        _everything[id(self)] = self

    @abc.abstractmethod
    def finish(self) -> None:
        """Waits for all that has been accepted so far. Other threads cannot prolong that."""

    def end_waiter(self) -> Callable[[float], bool]:
        """For the process's end: `finish()` in steps of about so many seconds. True when done."""

        def wait(_seconds: float) -> bool:
            self.finish()
            return True

        return wait

    def parts(self) -> Sequence[Holdable]:
        """Those that the process's end must watch for a standstill."""
        return ()

    @abc.abstractmethod
    def report(self) -> None:
        """Logs, once, any failure that no caller has been told of. A caller may yet be."""

    @abc.abstractmethod
    def abandon(self) -> None:
        """Cancels what is outstanding, though its owner has not asked for that."""


class DroppableWork(Work):
    """Work that goes on when the object that stands for it is dropped."""

    _noun: str

    def __init__(
        self, node: object, peer: Address, core: _core.Endpoint | _core.PageTransfer | _core.Outbox
    ):
        self.core = core
        self.dropped = False
        self.peer = peer
        self._being_logged: list[tuple[int, str, str]] = []
        super().__init__(node)

    @abc.abstractmethod
    def wait(self, seconds: float) -> bool:
        """False if some of what has been accepted so far is outstanding after that long."""

    def report(self) -> None:
        taken: list[tuple[int, str, str]] = []
        try:
            taken.extend(iter(self.core.loss_to_log, None))  # No signal handler runs in between.
            if taken:
                self._being_logged = taken
            self._log(taken)
        except BaseException:
            self._log(taken)
            raise

    def end_waiter(self) -> Callable[[float], bool]:
        return self.wait

    def parts(self) -> Sequence[Holdable]:
        return (self,)

    def standstill(self) -> Hashable:
        """While it is held, and so runs no deadline, a mark of how far it has got. Or else None."""
        if isinstance(self.core, _core.PageTransfer) and self.core.state() == _HELD:
            return self.core.landed_bytes()
        return None

    def awaits(self) -> Room | None:
        """What it lacks at its peer while it is held. None if it waits for a GPU's event."""
        if isinstance(self.core, _core.PageTransfer) and not self.core.has_landed():
            return None
        return Room.NOTIFICATIONS

    def give_up(self) -> None:
        """Cancels what is held, and no other work."""
        if isinstance(self.core, _core.PageTransfer):  # Abandoning one ends all of its node's.
            self.core.cancel()
        else:
            self.abandon()

    def __str__(self) -> str:
        return f"{self._noun}(s) to {self.peer.lanes[0]}"

    def take_over_report(self) -> None:
        """Logs what another thread is stuck in logging."""
        losses, self._being_logged = self._being_logged.copy(), []
        self._log(losses)

    def _log(self, losses: list[tuple[int, str, str]]) -> None:
        for count, code, message in losses:
            line = "%d %s(s) to %s failed, and nobody waited for them: %s: %s"
            _log.error(line, count, self._noun, self.peer.lanes[0], code, message)
        losses.clear()

    def drop(self) -> None:
        """Nobody can wait for it any more. If this is interrupted, it may be called again."""
        self.dropped = True
        if self.core.is_settled():
            return
        if is_exiting():  # Nobody would wait for the thread.
            end([self])
        if self.wait(0):
            self.report()
            return
        # The collector clears weak references to whatever it finalizes.
        _orphans[id(self)] = _everything[id(self)] = self
        if not _tending.locked():  # The thread takes it, since we may be interrupted anywhere.
            start_thread(_tend)  # Failing that, the work waits for the next try, or the exit.


class EndpointWork(DroppableWork):
    """The part of an Endpoint that can outlive it."""

    _noun = "operation"
    core: _core.Endpoint

    def wait(self, seconds: float) -> bool:
        last = self.core.last_outstanding()
        return last is None or (seconds > 0 and self.core.wait(last, seconds))

    def finish(self) -> None:
        if last := self.core.last_outstanding():
            _waiting.block(functools.partial(self.core.wait, last), None)

    def end_waiter(self) -> Callable[[float], bool]:
        last = self.core.last_outstanding()
        return lambda seconds: last is None or self.core.wait(last, seconds)

    def standstill(self) -> Hashable:
        return self.core.held_at()

    def abandon(self) -> None:
        self.core.close()
        if not self.core.can_hear_of_loss():
            self.report()


_everything: weakref.WeakValueDictionary[int, Work] = weakref.WeakValueDictionary()
_orphans: dict[int, DroppableWork] = {}
_tending = _thread.allocate_lock()  # Held by the one thread that tends them.
_sweeping = _thread.allocate_lock()  # Held while it may have a failure in hand, not yet logged.
_starting: set[object] = set()  # One for each thread that may exist and has not yet run.
_exiting = False


def of(node: object | None) -> list[Work]:
    """That of one node, or of all."""
    # Other threads may change the dictionary meanwhile, which an iterator would not survive.
    alive = (reference() for reference in _everything.valuerefs())
    return [work for work in alive if work and (node is None or work.node is node)]


def let_go_of_buffers() -> bool:
    """Of work that is done. Otherwise that waits for its owner's next call. True if all is done."""
    return all([work.wait(0) for work in of(None) if isinstance(work, DroppableWork)])


def is_exiting() -> bool:
    """If so, whoever drops work must wait for it: nobody else will."""
    return _exiting or sys.is_finalizing()


def start_thread(call: Callable[[], None]) -> int | None:
    """Gives its id, or None if it cannot start one or the process is exiting.

    A thread that first runs once the interpreter is finalizing crashes it.
    """
    token, started = object(), None

    def run() -> None:
        _starting.discard(token)
        call()

    try:
        _starting.add(token)  # First, so that an exit either is seen here or sees this.
        if not is_exiting():
            started = _thread.start_new_thread(run, ())
    except RuntimeError:
        pass
    finally:
        if started is None:
            _starting.discard(token)
    return started


class _Watch:
    """How far one piece of work has got, and since when it has been held there."""

    def __init__(self, work: Holdable, may_cancel: bool = False):
        self.work = work
        self.may_cancel = may_cancel
        self.held_since = 0.0
        self.is_held = False
        self.is_done = False
        self.is_given_up = False
        self._wait = work.end_waiter()  # So other threads cannot keep it moving for ever.
        self._mark: Hashable = None
        self._was_moving = False

    def lanes(self) -> tuple[str, ...]:
        return peer.lanes if (peer := self.work.peer) else ()

    def has_advanced(self, now: float) -> bool:
        """Since the last call."""
        self.is_done = self._wait(0)
        before, mark = self._mark, None if self.is_done else self.work.standstill()
        self.is_held = mark is not None
        if mark is None or mark != before:
            self.held_since = now
        if mark is not None:
            self._mark = mark
        # Work that is not held either advances or runs out its own deadline.
        keeps_moving, self._was_moving = self._was_moving and mark is None, mark is None
        has_moved = keeps_moving or before not in (None, self._mark)
        return not self.is_given_up and (self.is_done or has_moved)


class _Line:
    """The senders, of any process, that wait for one kind of room at one peer."""

    def __init__(self, node: object, peer: Address, room: Room):
        self._watch = _core.IntakeWatch(getattr(node, "_core"), peer.text)
        self._room = room
        self._count: int | None = None
        self._asked_at = self._moved_at = 0.0

    def moved_at(self, now: float) -> float:
        """The peer's first answer counts, since nothing is known of the time before it."""
        if self._asked_at != now:
            self._asked_at = now
            if (count := self._watch.poll(self._room is Room.BLOCKS)) != self._count:
                self._count, self._moved_at = count, now
        return self._moved_at


class _Standstills:
    """Cancels work that stays held, while neither its line nor other work to its peer moves.

    Otherwise it may only be waiting its turn. All is watched at once, so that times do not add up.
    """

    def __init__(self, cancellable: list[Work]):
        self._cancellable = set(cancellable)
        self._advanced_at: dict[str, float] = {}  # By a peer's lane.
        self._lines: dict[tuple[object, str, Room], _Line] = {}
        self._looked_at = time.monotonic()
        self._watched_s = 0.0  # The clock for all but `_looked_at`.
        self._watches: list[_Watch] = []
        self._awaited: Work | None = None  # At the last look.

    def wait(self, work: Work, waiter: Callable[[float], bool], seconds: float) -> bool:
        if waiter(seconds):
            return True
        away_s = time.monotonic() - self._looked_at
        if away_s >= _LOOK_FOR_STANDSTILLS_EVERY_S and self._cancellable:
            self._watched_s += min(away_s, _LONGEST_ABSENCE_S)
            if work is not self._awaited:  # Other threads may have added to it since.
                self._watch([work] if self._awaited else [*of(None), *self._cancellable])
                self._awaited = work
            self._look(self._watched_s)
            self._looked_at = time.monotonic()
        return False

    def _watch(self, works: list[Work]) -> None:
        watched = {watch.work for watch in self._watches}
        for work in dict.fromkeys(works):
            parts = (part for part in work.parts() if part not in watched)
            self._watches += [_Watch(part, work in self._cancellable) for part in parts]

    def _look(self, now: float) -> None:
        for watch in self._watches:
            with contextlib.suppress(Closed):
                if watch.has_advanced(now):
                    self._advanced_at.update(dict.fromkeys(watch.lanes(), now))
        self._watches = [watch for watch in self._watches if not watch.is_done]
        for watch in self._watches:
            advances = (self._advanced_at.get(lane, 0) for lane in watch.lanes())
            still_s = now - max(watch.held_since, self._line_moved_at(watch, now), *advances)
            if still_s >= _LONGEST_STANDSTILL_S and watch.may_cancel:
                line = "the process is ending, so it cancels %s: held for %d s with no progress"
                _log.error(line, str(watch.work), still_s)
                watch.is_given_up = True
                with contextlib.suppress(Closed):
                    watch.work.give_up()

    def _line_moved_at(self, watch: _Watch, now: float) -> float:
        with contextlib.suppress(Closed):
            node, peer = watch.work.node, watch.work.peer
            if watch.is_held and peer and (room := watch.work.awaits()):
                if (name := (node, peer.text, room)) not in self._lines:
                    self._lines[name] = _Line(node, peer, room)
                return self._lines[name].moved_at(now)
        return 0


def end(works: list[Work], *, may_cancel: bool = True) -> None:
    """Sees each to its outcome, and logs failures. Every way for a process to end comes here."""
    try:
        standstills = _Standstills(works if may_cancel else [])
        for work in works:
            _waiting.block(functools.partial(standstills.wait, work, work.end_waiter()), None)
            work.report()
    except BaseException:
        for work in works if is_exiting() else ():  # Or else the process goes on, and so do they.
            work.abandon()
            work.report()
        raise


def before_a_sudden_end(
    is_finalizing: Callable[[], bool] = sys.is_finalizing, *, may_cancel: bool = True
) -> None:
    """Waits for all work, and reports what failed. The process may go on, as when an exec fails."""
    if is_finalizing():  # The nodes are closed, and this module's names may be gone.
        return
    end(of(None), may_cancel=may_cancel)
    # A signal handler may have interrupted `logging`, whose lock the sweep is then waiting for.
    give_up_at = time.monotonic() + _LONGEST_LOGGING_S
    while _sweeping.locked() and time.monotonic() < give_up_at:
        time.sleep(0.001)
    for work in of(None) if _sweeping.locked() else ():
        if isinstance(work, DroppableWork):
            work.take_over_report()


def before_a_pools_result() -> None:
    """The worker may well go on, so work that is held is waited for like any other."""
    before_a_sudden_end(may_cancel=False)


def at_exit() -> None:
    """Other exit handlers may yet make more work."""
    global _exiting
    _exiting = True
    end(of(None))
    with _sweeping:
        pass
    give_up_at = time.monotonic() + _LONGEST_START_S
    while _starting and time.monotonic() < give_up_at:
        time.sleep(0.001)


def _tend() -> None:
    # An orphan that came just before the release found the lock held, and started no thread.
    while _orphans and _tending.acquire(blocking=False):
        try:
            while _orphans:
                _sweep()
        finally:
            _tending.release()


def _sweep() -> None:
    patience_s = _SWEEP_EVERY_S
    for key, work in _orphans.copy().items():
        if not work.wait(0):
            work.wait(patience_s)
            patience_s = 0
            continue
        with _sweeping:
            del _orphans[key]
            work.drop()  # It reports, or comes back if a finalizer has just issued more.


def _forget_the_parents() -> None:
    global _tending, _sweeping, _exiting
    _exiting = False
    _tending, _sweeping = _thread.allocate_lock(), _thread.allocate_lock()
    _orphans.clear()
    _starting.clear()


os.register_at_fork(after_in_child=_forget_the_parents)
