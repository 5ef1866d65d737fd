"""Several senders at one Mooncake peer: what one has given up never lands on another's write."""

import contextlib
import signal
import socket
import threading
import time
import types
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import numpy as np
import pytest
from engines import PAGE, SIZE, Far, HoldingRelay, Near, Relay
from mooncake_interrupts_test import interrupted_once
from stile import Direction, Fault
from stile.mooncake import _running
from support import MIB, PATIENCE_S, eventually, noise, private_host

ONES = bytes([1]) * PAGE


class DeliveringRelay(HoldingRelay):
    """It can tell when the peer has read to the end of what it held."""

    def __init__(self, server):
        self._held_for, self._was_sent = [], threading.Semaphore(0)
        super().__init__(server, ONES[:256])

    def deliver(self):
        assert self._held_for
        self.delivers.set()
        for _ in self._held_for:
            assert self._was_sent.acquire(timeout=PATIENCE_S)
        for peer in self._held_for:
            with contextlib.suppress(OSError):
                peer.shutdown(socket.SHUT_WR)
                while peer.recv(1 << 16):
                    pass

    def hang_up(self):
        for each in self._sockets[1:]:
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)

    def _pass(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if self._mark in data:
                    return self._hold(data, sink)
                sink.sendall(data)

    def _hold(self, data, sink):
        self.refuse()
        self._held_for.append(sink)
        self.holds = True
        self.delivers.wait()
        with contextlib.suppress(OSError):
            sink.sendall(data)
        self._was_sent.release()


@pytest.fixture
def held(spawn, tmp_path, monkeypatch):
    """A peer, and the relay before it, which holds a write of ones."""
    lane, settings = f"{private_host()}:7000", tmp_path / "stile.toml"
    with DeliveringRelay(lane) as relay:
        settings.write_text(f'[[lane]]\nlisten = "{lane}"\nadvertise = "{relay.address}"\n')
        with monkeypatch.context() as patch:
            patch.setenv("STILE_CONFIG", str(settings))
            far = Far(spawn).register()
        far.name = relay.address
        yield far, relay


def assert_that_a_write_works_at_once_and_stays(near, far, relay, offset=0, size=PAGE):
    relay.refuse(False)
    assert near.write(far, offset, size) == 0
    relay.deliver()
    assert far.read(offset, size) == near.read(offset, size)


@pytest.mark.parametrize("its_write", ["has failed", "is under way"])
def test_a_dead_senders_write_never_lands_on_its_successors(held, near, spawn, its_write):
    (far, relay), old = held, Far(spawn).register()
    write = far.name, old.base, far.base, PAGE
    assert old.process.call("transfer_sync_write", *write) == 0
    assert old.process.call("write_bytes_to_buffer", old.base, ONES, PAGE) == 0
    if its_write == "has failed":
        assert old.process.call("transfer_sync_write", *write) == -1
    else:
        assert old.process.call("transfer_submit_write", *write) > 0
        eventually(lambda: relay.holds)
    old.process.kill()
    assert_that_a_write_works_at_once_and_stays(near, far, relay)


def test_nor_on_a_write_through_another_engine_that_has_the_same_memory(held, near, spawn):
    (far, relay), old = held, Far(spawn).register()
    second = types.SimpleNamespace(name=far.process.add_engine(), base=far.base, read=far.read)
    assert old.process.call("write_bytes_to_buffer", old.base, ONES, PAGE) == 0
    assert near.engine.send_probe(second.name) == 0
    assert old.process.call("transfer_submit_write", far.name, old.base, far.base, PAGE) > 0
    eventually(lambda: relay.holds)
    old.process.kill()
    assert_that_a_write_works_at_once_and_stays(near, second, relay)


def test_a_write_that_has_failed_never_lands_on_what_its_receiver_puts_there(held, near):
    far, relay = held
    assert near.write(far) == 0
    near.pool[:PAGE] = 1
    hold, hangs_up_until = relay._hold, time.monotonic() + 1

    def hold_a_late_copy(data, sink):  # That one's lease outlasts the write's deadline.
        if time.monotonic() >= hangs_up_until:
            return hold(data, sink)
        time.sleep(max(hangs_up_until - time.monotonic(), 0))
        relay.hang_up()

    with mock.patch.object(relay, "_hold", hold_a_late_copy):
        assert near.write(far) == -1
    assert far.process.call("write_bytes_to_buffer", far.base, bytes(PAGE), PAGE) == 0
    if relay.holds:  # Unless the machine was too busy to send it again in time.
        relay.deliver()
    assert far.read(0, PAGE) == bytes(PAGE)


def test_nor_does_one_that_was_interrupted(held, near):
    far, relay = held
    assert near.write(far) == 0
    near.pool[:PAGE] = 1
    with interrupted_once(lambda: relay.holds):
        near.write(far)
    assert far.process.call("write_bytes_to_buffer", far.base, bytes(PAGE), PAGE) == 0
    relay.deliver()
    assert far.read(0, PAGE) == bytes(PAGE)


def an_engine_whose_write_is_held(far, relay, has_failed):
    old = Near()
    assert old.write(far) == 0
    old.pool[:PAGE] = 1
    if has_failed:
        assert old.write(far) == -1
    else:
        old.submit(far)
        eventually(lambda: relay.holds)
    return old


@pytest.mark.parametrize("offset, size", [(0, PAGE), (0, 1), (PAGE - 1, PAGE)])
@pytest.mark.parametrize("has_failed", [False, True])
def test_a_dropped_engines_write_neither_bars_a_new_engines_nor_lands_on_it(
    held, near, has_failed, offset, size
):
    far, relay = held
    del an_engine_whose_write_is_held(far, relay, has_failed).engine
    near.pool[:PAGE] = 2
    assert_that_a_write_works_at_once_and_stays(near, far, relay, offset, size)


def assert_that_the_held_write_was_shut_out(near, far, relay):
    before = far.read(0, PAGE)
    relay.deliver()
    assert far.read(0, PAGE) == before != ONES
    relay.refuse(False)
    near.pool[:PAGE] = 2
    assert near.write(far) == 0
    assert far.read(0, PAGE) == near.read(0, PAGE)


def test_a_peer_that_answers_as_an_engine_is_dropped_shuts_out_its_write(held, near, monkeypatch):
    monkeypatch.setattr(_running, "_LAST_RESET_S", PATIENCE_S)
    far, relay = held
    old = an_engine_whose_write_is_held(far, relay, has_failed=True)
    relay.refuse(False)
    del old.engine
    assert_that_the_held_write_was_shut_out(near, far, relay)


@pytest.mark.parametrize("interrupt_after_s", [0, 0.3])
def test_a_drop_waits_out_a_short_outage_even_if_interrupted(held, near, interrupt_after_s):
    far, relay = held
    old = an_engine_whose_write_is_held(far, relay, has_failed=False)
    (mending := threading.Timer(0.7, relay.refuse, [False])).start()
    handler = signal.signal(signal.SIGALRM, signal.default_int_handler)
    with mock.patch("sys.unraisablehook", lambda _: None), contextlib.suppress(KeyboardInterrupt):
        signal.setitimer(signal.ITIMER_REAL, interrupt_after_s)
        del old.engine
    signal.setitimer(signal.ITIMER_REAL, 0)
    signal.signal(signal.SIGALRM, handler)
    mending.cancel()
    assert_that_the_held_write_was_shut_out(near, far, relay)


def test_writes_that_a_drop_cancels_do_not_bar_the_next_engine(far):
    far.register()
    for seed in range(3):
        old = Near()
        old.pool[:] = noise(SIZE, seed=seed)
        assert old.write(far, 0, SIZE) == 0
        assert far.read() == old.read()
        for _ in range(8):
            old.submit(far, 0, SIZE)
        del old.engine


@pytest.mark.parametrize("registers_anew", [False, True])
def test_a_write_that_is_overtaken_is_sent_again_but_keeps_its_registration(
    near, far, registers_anew
):
    other = Near()
    other.pool[:] = 2
    assert near.write(far.register(), SIZE - PAGE) == other.write(far, SIZE - PAGE) == 0
    near.node.inject(Fault.STALL, direction=Direction.SENT, after_bytes=30_000)
    overtaken, neighbour = near.submit(far, 0, MIB), near.submit(far, MIB, MIB)
    assert other.write(far, 0, MIB) == 0
    if registers_anew:
        far.unregister()
        before = far.register().read()
    near.node.clear_faults()
    if registers_anew:
        assert near.status(overtaken) == near.status(neighbour) == -1
        assert far.read() == before
    else:
        assert near.status(overtaken, neighbour) == 0
        assert far.read(0, 2 * MIB) == near.read(0, 2 * MIB)


def test_a_long_write_ends_while_others_keep_writing_its_last_page(near, far):
    far.register()
    finished = threading.Event()

    def hammer(sender):
        while not finished.is_set():
            assert sender.write(far, SIZE - PAGE) == 0

    with ThreadPoolExecutor(3) as threads:
        others = [threads.submit(hammer, Near()) for _ in range(3)]
        try:
            for seed in range(5):
                near.pool[:] = noise(SIZE, seed=seed)
                assert near.write(far, 0, SIZE) == 0
                assert far.read(0, SIZE - PAGE) == near.read(0, SIZE - PAGE)
        finally:
            finished.set()
        for each in others:
            each.result()


class Valve(Relay):
    """While it is shut, it passes bulk only as it is told to."""

    def __init__(self, host):
        self.is_shut, self._turns = False, threading.Semaphore(0)
        super().__init__(f"{host}:0")
        self._server = host, self._sockets[0].getsockname()[1]
        self.lane = f"{host}:{self._server[1]}"

    def drip_until(self, condition):
        def drip():
            self._turns.acquire(blocking=False)
            return condition() or self._turns.release()

        eventually(drip)

    def open(self):
        self.is_shut = False
        self._turns.release(len(self._sockets))

    def _carry(self, data, sink):
        if self.is_shut and len(data) > PAGE:
            self._turns.acquire()
        sink.sendall(data)


@pytest.mark.parametrize("lanes_die", [False, True])
def test_a_write_that_is_overtaken_again_and_again_holds_up_nobody_and_loses_no_byte(
    near, tmp_path, monkeypatch, lanes_die
):
    other, size, settings = Near(), 16 * MIB, tmp_path / "stile.toml"
    other.pool[:] = 2

    def operations_for_a_write_elsewhere():
        before = other.node.snapshot().counters["operations"]
        assert other.write(direct, SIZE - PAGE) == 0
        return other.node.snapshot().counters["operations"] - before

    with Valve(private_host()) as valve:
        settings.write_text(f'[[lane]]\nlisten = "{valve.lane}"\nadvertise = "{valve.address}"\n')
        monkeypatch.setenv("STILE_CONFIG", str(settings))
        monkeypatch.setenv("STILE_MOVERS", "0")  # One drip of references would land a whole range.
        far = Near()
        far.name, far.pool[:] = valve.address, 2
        direct = types.SimpleNamespace(name=valve.lane, base=far.base)
        assert near.write(far, SIZE - PAGE) == other.write(direct, SIZE - PAGE) == 0
        cuts = np.unique([0, size, *np.random.default_rng(1).integers(MIB, size, 300)])
        ranges = near.base + cuts[:-1], far.base + cuts[:-1], np.diff(cuts)
        valve.is_shut = True
        batch_id = near.engine.batch_transfer_async_write(far.name, *ranges)
        for_one_write = operations_for_a_write_elsewhere()
        valve.drip_until(lambda: (far.pool[:size:PAGE] != 2).any())
        for _ in range(3):
            assert other.write(direct, 0, size) == 0
            if lanes_die:
                near.node.inject(Fault.KILL, seconds=0)  # It sends again, and is refused.
            valve.drip_until(lambda: (far.pool[:size:PAGE] != 2).any())  # Under a new ticket.
        assert operations_for_a_write_elsewhere() == for_one_write  # It need not ask twice.
        assert near.engine.transfer_check_status(batch_id) == 0
        valve.open()
        assert near.status(batch_id) == 0
    assert far.read(0, size) == near.read(0, size)


def test_senders_of_interleaved_slices_never_refuse_each_other(far):
    far.register()
    senders, count, size = [Near(), Near()], 120_000, 64

    def send(rank):
        sender = senders[rank]
        offsets = (2 * np.random.default_rng(rank).permutation(count) + rank) * size
        ranges = (sender.base + offsets).tolist(), (far.base + offsets).tolist(), [size] * count
        assert sender.engine.batch_transfer_sync_write(far.name, *ranges) == 0
        return sender.node.snapshot().counters["errors"]

    with ThreadPoolExecutor(2) as threads:
        assert list(threads.map(send, range(2))) == [0, 0]
    assert far.read(0, 2 * count * size) == senders[0].read(0, 2 * count * size)


def test_a_write_has_its_ticket_before_it_is_submitted(near, far):
    """So it needs nothing more from the peer, and takes no third round trip."""
    assert near.write(far.register(), PAGE) == 0
    running = near.engine._running()

    def deafen_and_submit(*arguments):
        near.node.inject(Fault.STALL, direction=Direction.RECEIVED)
        core.submit(*arguments)

    core = running.core
    with mock.patch.object(running, "core", mock.Mock(wraps=core, submit=deafen_and_submit)):
        batch_id = near.submit(far)
    eventually(lambda: far.read(0, PAGE) == near.read(0, PAGE))
    near.node.clear_faults()
    assert near.status(batch_id) == 0
