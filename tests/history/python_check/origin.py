"""Works on one target's windows, and records each transfer as it begins and as it ends."""

import asyncio
import contextlib
import ctypes
import signal
import threading
import time
from dataclasses import dataclass

import numpy as np
import stile

from . import window as w

fail_allocation = ctypes.PyDLL(None).fail_allocation  # The driver has preloaded it.
_kept = []  # To the end, since dropping an engine, or its buffers, would stop its transfers.


@dataclass
class Transfer:
    stamp: int
    parts: list  # Of the window's words, and the same of the local buffer's.
    carries: int  # The stamp that the parts should then hold.
    handle: object = None
    begun_ns: int = None
    longest_call: tuple = (0, 0)

    def call(self, function, *arguments, **options):
        since_ns = time.monotonic_ns()
        try:
            return function(*arguments, **options)
        finally:
            this = since_ns, time.monotonic_ns()
            self.longest_call = max(self.longest_call, this, key=lambda call: call[1] - call[0])


class Interrupt(Exception):
    pass


def interrupted_after(seconds, function, *arguments):
    """What the call returns, or None if a signal handler has raised in it. For the main thread."""
    armed = True

    def interrupt(*_):
        if armed:
            raise Interrupt

    with contextlib.suppress(Interrupt):
        try:
            signal.signal(signal.SIGALRM, interrupt)
            signal.setitimer(signal.ITIMER_REAL, seconds)
            return function(*arguments)
        finally:
            armed = False
            signal.setitimer(signal.ITIMER_REAL, 0)
    return None


class Origin:
    def __init__(self, client, target, kind):
        self.client, self.target, self.kind = client, target, kind
        self.dice = client.dice("origin", target, kind)
        self.source, self.sink = w.painted(w.SCRIBBLE), w.painted(w.SCRIBBLE)
        self.memory = self.window = None

    def run(self, stop):
        while not stop.is_set():
            if self._claim():
                while self.is_open() and not self.memory.replaced() and not stop.is_set():
                    if not self.burst():
                        break
                    time.sleep(self.dice.uniform(0, 0.04) * self.client.options.slowdown)
            time.sleep(0.002)
        if self.client.dismissed and self.window and self.is_open():
            if threading.current_thread() is not threading.main_thread():
                threading.main_thread().join()
            _kept.append(self)
            self.leave_work()

    def short_of_memory(self, function, *arguments, **options):
        """Now and then one allocation fails in the call."""
        if self.dice.randrange(20) or self.client.dismissed:
            return function(*arguments, **options)
        since_ns = time.monotonic_ns()
        fail_allocation(self.dice.randint(1, self.dice.choice([8, 60])))
        try:
            return function(*arguments, **options)
        finally:
            if fail_allocation(0) == 0:
                link = {"target": self.target, "plain": self.kind == "plain"}
                self.client.record("shortage", since_ns=since_ns, **link)

    def until_there_is_memory(self, function, *arguments, **options):
        """A call that raises MemoryError has issued nothing, and a wait has stopped nothing."""
        try:
            return self.short_of_memory(function, *arguments, **options)
        except MemoryError:
            return function(*arguments, **options)

    def _claim(self):
        file = self.client.file(self.target, self.client.options.node, self.kind)
        if not file.exists():
            return False
        if not self.memory or self.memory.replaced():
            memory = w.Memory(file)  # First, so that it is no newer than the process that answers.
            if not self.greet():
                return False
            self.memory = memory
        window, notices = self.memory.window, self.memory.notices
        if not window:
            return False
        if window == self.window or notices[w.GUEST] not in (0, self.client.options.life):
            notices[w.RENEWAL_WANTED] = 1  # A dead guest's last writes might still land.
            return False
        self.window, notices[w.GUEST] = window, self.client.options.life
        stamps = w.stamps_in(self.memory.words)
        if self.is_open():
            self.client.record("look", window=window, stamps=stamps)
        self.start_afresh()
        return True

    def greet(self):
        """Whatever must be done once for each process of the target's. False if it has failed."""
        return True

    def is_open(self):
        return self.memory.window == self.window

    def begin(self, what, parts=(), carries=None, **details):
        stamp = self.client.unique()
        if what == "read":
            details["buffer_untouched"] = w.holds(self.sink, w.SCRIBBLE, *parts)
        aim = {"target": self.target, "window": self.window, "kind": self.kind}
        self.client.record("begin", stamp=stamp, what=what, **aim, **details)
        return Transfer(stamp, parts, carries or stamp)

    def end(self, transfer, code, buffer, **details):
        at_ns = time.monotonic_ns()
        if code == "ok" and transfer.parts:
            words = self.sink if buffer is self.sink else self.memory.words
            there = w.holds(words, transfer.carries, *transfer.parts)
            # What a read has brought counts even if the window has since been shut.
            details["there"] = there if there or self.is_open() else None
            if buffer is self.sink and not there:
                details["read"] = w.stamps_in(self.sink)
        for part in transfer.parts:
            w.paint(buffer, w.SCRIBBLE, part)
        times = {"at_ns": at_ns, "begun_ns": transfer.begun_ns, "call": transfer.longest_call}
        self.client.record("finish", stamp=transfer.stamp, code=code, **times, **details)

    def cut(self, number, gaps):
        """One slot in up to 40 parts, shuffled."""
        whole = w.slot(number)
        cuts = self.dice.sample(range(whole.start + 2, whole.stop, 2), self.dice.choice([0, 3, 39]))
        edges = [whole.start, *sorted(cuts), whole.stop]
        parts = [slice(*pair) for pair in zip(edges, edges[1:])]
        return self.dice.sample(parts, self.dice.randint(1, len(parts)) if gaps else len(parts))


class EngineOrigin(Origin):
    def __init__(self, client, target, kind):
        super().__init__(client, target, kind)
        self._engine, self._name = client.engine, client.engine_name(target)
        for buffer in (self.source, self.sink):
            assert self._engine.register_memory(buffer.ctypes.data, buffer.nbytes) == 0

    def greet(self):
        if self.window:
            self.burst()  # As a request does that has not heard of the restart.
        since_ns = time.monotonic_ns()
        answered = self._engine.send_probe(self._name) == 0
        self.client.record("probe", target=self.target, since_ns=since_ns, answered=answered)
        return answered

    def start_afresh(self):
        self._written = {}  # For a slot, the last write, if it succeeded.

    def burst(self):
        """Goes straight on after a failure, on the same bytes, as a serving engine would."""
        reading = self._written and self.dice.randrange(3) == 0
        slots = list(self._written) if reading else range(w.SLOTS)
        buffer = self.sink if reading else self.source
        if self.dice.randrange(2):
            number = self.dice.choice(slots)
            transfer = self._begin(number, reading, how="sync")
            call = [self._engine.batch_transfer_sync, *self._arguments(transfer, buffer)]
            if threading.current_thread() is threading.main_thread() and self.dice.randrange(2):
                call = [interrupted_after, self.dice.uniform(1e-5, 2e-3), *call]
            else:
                call = [self._or_failure, -1, *call]
            status = transfer.call(*call)
            self._end(number, transfer, status == 0, buffer, interrupted=status is None)
        else:
            self._several_at_once(slots, reading, buffer)
        return True

    def _several_at_once(self, slots, reading, buffer):
        withdrawn, transfers = self.dice.randrange(30) == 0, {}
        for number in self.dice.sample(slots, self.dice.randint(1, len(slots))):
            transfer = self._begin(number, reading, how="async", withdrawn=withdrawn)
            call = self._or_failure, 0, self._engine.batch_transfer_async
            transfer.handle = transfer.call(*call, *self._arguments(transfer, buffer))
            transfer.begun_ns, transfers[number] = time.monotonic_ns(), transfer
        if withdrawn:
            assert transfer.call(self._engine.unregister_memory, buffer.ctypes.data) == 0
            if not reading:
                w.paint(buffer, w.SCRIBBLE)
            assert self._engine.register_memory(buffer.ctypes.data, buffer.nbytes) == 0
        for number, transfer in reversed(transfers.items()):
            ok = transfer.handle and transfer.call(self._succeeds, transfer.handle)
            self._end(number, transfer, ok, buffer)

    def leave_work(self):
        for number in range(w.SLOTS):
            transfer = self._begin(number, reading=False, how="async", left=True)
            if self._engine.batch_transfer_async(*self._arguments(transfer, self.source)):
                self.client.record("left", stamp=transfer.stamp)

    def _or_failure(self, code, *call):
        try:
            return self.short_of_memory(*call)
        except MemoryError:
            return code

    def _succeeds(self, batch_id):
        if self.client.options.control and self.dice.randrange(20) == 0:
            return True
        if self.dice.randrange(2):
            status = self._engine.get_batch_transfer_status
            return self.until_there_is_memory(status, [batch_id]) == 0
        while (status := self._engine.transfer_check_status(batch_id)) == 0:
            time.sleep(0.0005)
        return status == 1

    def _begin(self, number, reading, **details):
        if reading:
            return self.begin("read", *self._written[number], **details)
        transfer = self.begin("write", self.cut(number, gaps=True), **details)
        w.paint(self.source, transfer.stamp, w.slot(number))
        return transfer

    def _end(self, number, transfer, ok, buffer, interrupted=False):
        self.end(transfer, "ok" if ok else "interrupted" if interrupted else "failed", buffer)
        if buffer is self.source:
            self._written.pop(number, None)
            if ok:
                self._written[number] = transfer.parts, transfer.stamp

    def _arguments(self, transfer, buffer):
        here, there = buffer.ctypes.data, w.engine_address(self.client.options.node, self.kind)
        offsets, sizes = _in_bytes(transfer.parts)
        opcodes = self._engine.TransferOpcode
        opcode = opcodes.Read if buffer is self.sink else opcodes.Write
        return self._name, (here + offsets).tolist(), (there + offsets).tolist(), sizes, opcode


class PlainOrigin(Origin):
    def __init__(self, client, target, kind):
        super().__init__(client, target, kind)
        self._peer = client.node.connect(client.options.addresses[target])
        self._loop = asyncio.new_event_loop()

    def start_afresh(self):
        self._sent, self._is_sound = 0, True
        self._data = stile.RemoteAddress(int(self.memory.notices[w.DATA_KEY]), 0)
        self._counter = stile.RemoteAddress(int(self.memory.notices[w.COUNTER_KEY]), 0)

    def burst(self):
        """Handoffs, and a read of the last. After an error it resets, and wants a new window."""
        free = w.SLOTS - (self._sent - int(self.memory.notices[w.CONSUMED]))
        if not self.is_open():
            return False
        handoffs = [self._hand_off() for _ in range(self.dice.randint(min(1, free), free))]
        last = self._read(handoffs[-1]) if handoffs else self._issue(self.begin("ping"), "ping")
        codes = [self._finish(each, self.source) for each in handoffs]
        codes.append(self._finish(last, self.sink))
        if set(codes) == {"ok"}:
            return True
        self._is_sound = False
        while self._finish(self._issue(self.begin("reset"), "reset"), None) != "ok":
            if self.client.draining.is_set():
                break
        return False

    def leave_work(self):
        free = w.SLOTS - (self._sent - int(self.memory.notices[w.CONSUMED]))
        for _ in range(free if self._is_sound else 0):
            transfer = self._hand_off(left=True)
            if not isinstance(transfer.handle, stile.Error):
                self.client.record("left", stamp=transfer.stamp)

    def _hand_off(self, **details):
        number, self._sent = self._sent, self._sent + 1
        transfer = self.begin("handoff", [w.slot(number)], number=number, **details)
        self.memory.notices[w.STAMPS + number % w.SLOTS] = transfer.stamp
        if self.dice.randrange(2):
            w.paint(self.source, transfer.stamp, w.slot(number))
            offsets, sizes = _in_bytes(self.cut(number, gaps=False))
            self._issue(transfer, "put_pages", self.source, self._data, offsets, offsets, sizes)
        else:  # Only Stile keeps this buffer alive.
            to = self._data + w.slot(number).start * w.WORD_BYTES
            self._issue(transfer, "put", w.painted(transfer.stamp, w.slot(number)), to)
        release = self.dice.randrange(2) and not self.client.options.control
        if not release and not self.client.options.control:
            self._peer.fence()
        add = stile.AtomicOp.ADD, self._counter, 1
        return self._issue(transfer, "atomic", *add, fetch=True, release=bool(release))

    def _read(self, handoff):
        (part,) = handoff.parts
        transfer = self.begin("read", [part], handoff.stamp)
        self._peer.fence()
        return self._issue(transfer, "get", self.sink[part], self._data + part.start * w.WORD_BYTES)

    def _issue(self, transfer, method, *arguments, **options):
        try:
            call = self.until_there_is_memory, getattr(self._peer, method)
            transfer.handle = transfer.call(*call, *arguments, **options)
        except (stile.Rejected, stile.OutcomeUnknown) as refusal:
            transfer.handle = refusal
        return transfer

    def _finish(self, transfer, buffer):
        try:
            if isinstance(transfer.handle, stile.Error):
                with contextlib.suppress(stile.Cancelled):  # It speaks of others, not of this one.
                    transfer.call(self._wait, self._peer.flush())  # Then its buffers are free.
                raise transfer.handle
            value = transfer.call(self._wait, transfer.handle)
            counter = int(self.memory.notices[w.COUNTER])
            code, seen = "ok", {"value": value, "counter": counter if self.is_open() else None}
        except (stile.Rejected, stile.OutcomeUnknown) as error:
            code, seen = error.code, {}
        self.end(transfer, code, buffer, **seen)
        return code

    def _wait(self, operation):
        async def awaited():
            return await operation

        if threading.current_thread() is threading.main_thread() and self.dice.randrange(2):
            with contextlib.suppress(stile.Error):  # It is raised again below.
                if not interrupted_after(self.dice.uniform(1e-5, 2e-3), lambda: [operation.wait()]):
                    self.client.record("interrupted_wait")
        if self.dice.randrange(2):
            return self._loop.run_until_complete(awaited())
        return self.until_there_is_memory(operation.wait)


def _in_bytes(parts):
    offsets = np.array([part.start for part in parts]) * w.WORD_BYTES
    return offsets, [(part.stop - part.start) * w.WORD_BYTES for part in parts]
