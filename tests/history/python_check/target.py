"""Opens windows to one origin, reads what is signalled, and shuts them under fire."""

import contextlib
import time

import stile

from . import window as w


class Target:
    def __init__(self, client, origin, kind):
        self.client, self.origin, self.kind = client, origin, kind
        self.dice = client.dice("target", origin, kind)
        self.memory = w.Memory.create(client.file(client.options.node, origin, kind))
        self.notices, self.words = self.memory.notices, self.memory.words

    def run(self, stop):
        w.paint(self.words, w.BLANK)
        while not stop.is_set():
            self._serve_one_window(stop)

    def _serve_one_window(self, stop):
        record, window = self.client.record, self.client.unique()
        self.notices[:] = 0
        record("opening", window=window, origin=self.origin, kind=self.kind)
        self.open()
        self.notices[w.WINDOW] = window
        end = time.monotonic() + self.dice.uniform(0.1, self.dice.choice([1, 6]))
        while time.monotonic() < end and not self.notices[w.RENEWAL_WANTED] and not stop.is_set():
            self.read(window)
        self._await_fire()

        since_ns = record("shutting", window=window)
        if not self.client.options.control:
            self.shut()
        record("shut", window=window, since_ns=since_ns)
        self.notices[w.WINDOW] = 0
        last = self.words.copy()
        w.paint(self.words, w.BLANK)
        counter = self.notices[w.COUNTER]
        record("look", window=window, stamps=w.stamps_in(last))
        time.sleep(self.dice.uniform(0, 0.05))
        still = w.holds(self.words, w.BLANK, slice(None)) and self.notices[w.COUNTER] == counter
        record("after_shut", window=window, still=bool(still))
        if self.client.options.control:
            self.shut()

    def _await_fire(self):
        before, end = self.words[::4096].tobytes(), time.monotonic() + 0.04
        while self.words[::4096].tobytes() == before and time.monotonic() < end:
            time.sleep(0.0001)


class EngineTarget(Target):
    """Registers two buffers that touch, and meet in the middle of a slot."""

    def __init__(self, client, origin, kind):
        super().__init__(client, origin, kind)
        address, first_bytes = w.engine_address(origin, kind), self.words.nbytes * 3 // 8
        self.memory.map_words_at(address)
        self._starts = [address, address + first_bytes]
        self._sizes = [first_bytes, self.words.nbytes - first_bytes]

    def open(self):
        assert self.client.engine.batch_register_memory(self._starts, self._sizes) == 0

    def read(self, _):
        time.sleep(0.01)

    def shut(self):
        if self.dice.randrange(2):
            assert self.client.engine.batch_unregister_memory(self._starts) == 0
        else:
            assert all(self.client.engine.unregister_memory(at) == 0 for at in self._starts)


class PlainTarget(Target):
    def open(self):
        self._data = self.client.node.register(self.words)
        self._counter = self.client.node.register(self.notices[w.COUNTER : w.COUNTER + 1])
        self.notices[w.DATA_KEY] = self._data.handle.key
        self.notices[w.COUNTER_KEY] = self._counter.handle.key

    def read(self, window):
        number = int(self.notices[w.CONSUMED])
        with contextlib.suppress(stile.Timeout):
            self._counter.wait_until(0, number + 1, 0.01)
            stamp = int(self.notices[w.STAMPS + number % w.SLOTS])
            whole = w.holds(self.words, stamp, w.slot(number))
            self.client.record("signalled", window=window, number=number, whole=whole)
            self.notices[w.CONSUMED] = number + 1

    def shut(self):
        self._counter.revoke()  # First, so that it announces no block that the other cuts short.
        self._data.revoke()
