"""stile.mooncake, against a peer in another process."""

import base64
import contextlib
import copy
import ctypes
import gc
import http.client
import itertools
import json
import mmap
import random
import signal
import struct
import threading
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import numpy as np
import pytest
import stile
from engines import PAGE, SIZE, Far, HoldingRelay, Near, Patient, Relay, Watched, Worker
from engines import outstanding
from stile import Fault
from stile.mooncake import TransferEngine, TransferOpcode
from stile.mooncake._running import TUNING
from support import MIB, PATIENCE_S, StillOpen, eventually, noise, private_host, run_program



def test_every_form_of_write_and_read_moves_its_bytes(near, far):
    far.register()
    engine, name = near.engine, far.name

    def finish(batch_id):
        return eventually(lambda: engine.transfer_check_status(batch_id)) - 1

    def many(here, there):
        return name, [here + 100, here], np.array([there + 100, there]), (MIB - 100, 100)

    writes = [
        lambda *at: engine.transfer_sync_write(name, *at, MIB),
        lambda *at: engine.transfer_sync(name, *at, MIB, engine.TransferOpcode.Write),
        lambda *at: engine.batch_transfer_sync_write(*many(*at), transport_hint="tcp"),
        lambda *at: near.status(engine.batch_transfer_async_write(*many(*at))),
        lambda *at: finish(engine.transfer_submit_write(name, *at, MIB)),
    ]
    reads = [
        lambda *at: engine.transfer_sync_read(name, *at, MIB),
        lambda *at: engine.transfer_sync(name, *at, MIB, TransferOpcode.Read),
        lambda *at: engine.batch_transfer_sync_read(*many(*at)),
        lambda *at: near.status(engine.batch_transfer_async_read(*many(*at))),
        lambda *at: finish(engine.batch_transfer_async(*many(*at), TransferOpcode.Read)),
    ]
    for offset, write, read in zip(range(0, SIZE, MIB), writes, reads):
        assert write(near.base + offset, far.base + offset) == 0
        assert far.read(offset, MIB) == near.read(offset, MIB)
        assert read(near.base + SIZE - MIB, far.base + offset) == 0
        assert near.read(SIZE - MIB) == near.read(offset, MIB)
    assert engine.batch_transfer_sync_write(name, [], [], []) == 0


def test_managed_buffers_are_registered_until_they_are_freed(near, far):
    assert near.engine.get_first_buffer_address(far.name) == 0
    first, second = (far.process.call("allocate_managed_buffer", 100) for _ in range(2))
    assert near.engine.get_first_buffer_address(far.name) == first
    own = near.engine.allocate_managed_buffer(100)
    assert near.engine.write_bytes_to_buffer(own, b"hello, world", 5) == 0
    assert near.engine.transfer_sync_write(far.name, own, first + 1, 6) == 0
    assert far.process.call("read_bytes_from_buffer", first, 7) == b"\0hello\0"

    assert far.process.call("free_managed_buffer", first, 100) == 0
    assert far.process.call("free_managed_buffer", first, 100) < 0
    assert near.engine.transfer_sync_write(far.name, own, first, 6) < 0
    far.register()  # It takes the row that has come free, but is not the oldest.
    assert near.engine.get_first_buffer_address(far.name) == second

    assert near.engine.allocate_managed_buffer(0) == near.engine.allocate_managed_buffer(2**62) == 0
    assert near.engine.write_bytes_to_buffer(own + 99, b"ab", 2) < 0
    assert near.engine.write_bytes_to_buffer(own, b"ab", 3) < 0
    with pytest.raises(ValueError):
        near.engine.read_bytes_from_buffer(own, 101)


def test_registration_takes_a_whole_batch_or_none_and_gives_mooncakes_codes():
    worker = Worker()
    engine, base = worker.engine, worker.base
    assert engine.batch_register_memory([base + 100, base + 200], [100, 100], "cpu:0") == 0
    for start, size in ((100, 100), (0, 101), (299, 5), (150, 1), (0, 1000)):
        assert engine.batch_register_memory([base + 5000, base + start], [10, size]) == -7
    assert engine.batch_register_memory([base + 5000, base + 5009], [10, 10]) == -7
    assert engine.batch_register_memory([base + 5000, base], [10, 0]) == -1
    assert engine.batch_register_memory([base + 5000, base], [10]) == -1
    assert engine.unregister_memory(base + 5000) == engine.unregister_memory(base + 101) == -3
    assert engine.unregister_memory(-1) == engine.unregister_memory(2**64) == -3
    assert engine.batch_unregister_memory([base + 100, base + 200]) == 0
    with pytest.raises(TypeError):
        engine.register_memory(worker.pool, SIZE)


@pytest.mark.parametrize("bad", [-1, 2**64])
def test_a_number_out_of_range_gives_a_code_and_only_a_wrong_type_raises(near, far, bad):
    engine, here, there = near.engine, near.base, far.register().base
    for numbers in ((bad, there, 1, 1), (here, bad, 1, 1), (here, there, bad, 1)):
        assert engine.transfer_sync(far.name, *numbers) == -1
        assert engine.transfer_submit_write(far.name, *numbers[:3]) == 0
    for opcode in (bad, 2):
        assert engine.transfer_sync(far.name, here, there, 1, opcode) == -1
        assert engine.batch_transfer_async(far.name, [here], [there], [1], opcode) == 0
    assert engine.register_memory(bad, 1) == engine.register_memory(here, bad) == -1
    assert engine.write_bytes_to_buffer(bad, b"a", 1) == -1
    with pytest.raises(ValueError):
        engine.read_bytes_from_buffer(here, bad)
    for arguments in ((here, there, "1", 1), (here, there, 1, "write")):
        with pytest.raises(TypeError):
            engine.transfer_sync(far.name, *arguments)
    assert near.write(far) == 0


def test_unregistering_a_batch_with_an_unknown_address_closes_the_rest(near, far):
    far.register(0, PAGE).register(2 * PAGE, PAGE)
    assert near.engine.send_probe(far.name) == 0
    three = [far.base + at * PAGE for at in range(3)]
    assert far.process.call("batch_unregister_memory", three) == -3
    assert near.write(far, 0) == near.write(far, 2 * PAGE) == -1
    assert far.read() == bytes(SIZE)


def test_a_pointer_to_what_is_not_writable_host_memory_is_refused(near, caplog):
    like_a_gpu = mmap.mmap(-1, PAGE, prot=0)  # As CUDA reserves its addresses.
    constant = mmap.mmap(-1, PAGE, prot=mmap.PROT_READ)
    addresses = [np.frombuffer(memory, np.uint8).ctypes.data for memory in (like_a_gpu, constant)]
    for address in (*addresses, 0, 2**63, 2**64 - 1):
        caplog.clear()
        assert near.engine.register_memory(address, PAGE) == -1
        assert "GPU pointer" in caplog.text
    guarded = mmap.mmap(-1, 3 * mmap.PAGESIZE, flags=mmap.MAP_PRIVATE)
    start = np.frombuffer(guarded, np.uint8).ctypes.data
    guarded.madvise(mmap.MADV_DONTFORK, 0, mmap.PAGESIZE)  # Cuts the mapping in two.
    last = ctypes.c_void_p(start + 2 * mmap.PAGESIZE)
    assert ctypes.CDLL(None).mprotect(last, ctypes.c_size_t(mmap.PAGESIZE), 0) == 0
    assert near.engine.register_memory(start, 2 * mmap.PAGESIZE + 1) == -1
    assert near.engine.register_memory(start, 2 * mmap.PAGESIZE) == 0
    assert near.engine.register_memory(addresses[0], PAGE, location="cuda:0") == -1


def test_a_batch_with_one_address_outside_registered_memory_writes_nothing(near, far, caplog):
    far.register(PAGE, PAGE).register(3 * PAGE, PAGE)
    good = near.base, far.base + PAGE, 8
    for bad in (
        (near.base, far.base + PAGE - 1, 2),
        (near.base, far.base + 2 * PAGE - 1, 2),
        (near.base, far.base + PAGE, 3 * PAGE),
        (near.base, 2**64 - 1, 2),
        (near.base + SIZE - 1, far.base + PAGE, 2),
        (0, far.base + PAGE, 2),
    ):
        caplog.clear()
        assert near.engine.batch_transfer_sync_write(far.name, *zip(good, bad)) == -1
        assert near.engine.batch_transfer_async_read(far.name, *zip(good, bad)) == 0
        assert "not all registered" in caplog.text
    assert near.engine.batch_transfer_sync_write(far.name, [near.base], [], [8]) == -1
    assert far.read() == bytes(SIZE)
    assert near.write(far, PAGE) == 0


def test_thousands_of_buffers_work_and_a_transfer_may_span_neighbours(near, far):
    count = 5000
    assert far.process.register_pages(count) == {0}
    offsets = np.random.default_rng(1).permutation(count) * PAGE
    ranges = (near.base + offsets).tolist(), (far.base + offsets).tolist(), [PAGE] * count
    assert near.engine.batch_transfer_sync_write(far.name, *ranges) == 0
    assert far.read(0, count * PAGE) == near.read(0, count * PAGE)
    near.pool[:] = noise(SIZE, seed=2)
    assert near.write(far, 100, (count - 1) * PAGE) == 0
    assert far.read(100, (count - 1) * PAGE) == near.read(100, (count - 1) * PAGE)


def test_a_batch_may_be_longer_than_a_default_queue(near, far):
    far.register()
    offsets = np.arange(stile.Config().queue_depth + 1) * 8
    ranges = (near.base + offsets).tolist(), (far.base + offsets).tolist(), [8] * len(offsets)
    assert near.engine.batch_transfer_sync_write(far.name, *ranges) == 0
    assert far.read(0, MIB + 8) == near.read(0, MIB + 8)


def test_a_read_may_gather_200_000_pages(near, far):
    far.register()
    size = 200_000 * 8
    assert near.write(far, 0, size) == 0
    near.pool[:] = noise(SIZE, seed=2)
    offsets = np.random.default_rng(1).permutation(size // 8) * 8
    ranges = (near.base + offsets).tolist(), (far.base + offsets).tolist(), [8] * len(offsets)
    assert near.read(0, size) != far.read(0, size)
    assert near.engine.batch_transfer_sync_read(far.name, *ranges) == 0
    assert near.read(0, size) == far.read(0, size)


def test_memory_may_be_registered_late_unregistered_and_registered_again(near, far):
    assert near.engine.send_probe(far.name) == 0
    assert near.write(far) == -1
    far.register()
    assert near.write(far) == 0
    far.unregister()
    assert near.write(far, PAGE) == -1
    assert far.read(PAGE, PAGE) == bytes(PAGE)
    for start in range(1, 5):  # No failure in between tells the writer that its key is stale.
        far.register(start * PAGE, MIB)
        assert near.write(far, (start + 1) * PAGE) == 0
        assert far.read((start + 1) * PAGE, PAGE) == near.read((start + 1) * PAGE, PAGE)
        far.unregister(start * PAGE)


def test_unregistering_stops_a_transfer_in_mid_frame_and_fails_no_other(near, far):
    far.register(0, 8 * MIB).register(8 * MIB, 8 * MIB)
    assert near.engine.send_probe(far.name) == 0
    near.node.inject(Fault.STALL, direction=stile.Direction.SENT, after_bytes=30_000)
    doomed = near.submit(far, 0, 8 * MIB)
    others = [near.submit(far, at * MIB, MIB) for at in range(8, 16)]
    eventually(lambda: any(far.read(0, PAGE)))
    assert near.engine.transfer_check_status(doomed) == 0
    far.unregister(0)
    frozen = far.read(0, 8 * MIB)
    near.node.clear_faults()
    assert (near.status(*others), near.status(doomed)) == (0, -1)
    assert far.read(0, 16 * MIB) == frozen + near.read(8 * MIB, 8 * MIB)
    assert near.status(doomed) == near.engine.transfer_check_status(others[0]) == -1


@pytest.mark.parametrize("arrives_bytes", [0, 30_000])
def test_a_transfer_never_goes_on_into_a_later_registration(near, far, arrives_bytes):
    assert near.write(far.register()) == 0
    submit = stile._core.Engine.submit

    def stall_and_submit(core, call):
        near.node.inject(Fault.STALL, direction=stile.Direction.SENT, after_bytes=arrives_bytes)
        submit(core, call)

    with mock.patch.object(stile._core.Engine, "submit", stall_and_submit):
        late = near.submit(far, PAGE, 8 * MIB)
    eventually(lambda: not arrives_bytes or any(far.read(PAGE, PAGE)))
    far.unregister()
    before = far.register().read()
    assert arrives_bytes or before[PAGE:] == bytes(SIZE - PAGE)
    near.node.clear_faults()
    assert near.status(late) == -1
    assert far.read() == before
    assert near.write(far, 16 * MIB) == 0


@contextlib.contextmanager
def held_up(near, call, *arguments):
    """Another thread is in the call, whose first question to the peer is stalled meanwhile."""
    with ThreadPoolExecutor(1) as thread:
        near.node.inject(Fault.STALL, direction=stile.Direction.SENT)
        code = thread.submit(call, *arguments)
        eventually(lambda: outstanding(near.node))
        yield code
        near.node.clear_faults()


def unknowable_s(near, far):
    """More than a message takes to reach the peer, and than clocks may drift during a test."""
    began = time.monotonic()
    assert near.engine.send_probe(far.name) == 0
    return time.monotonic() - began + 0.02


def test_a_transfer_that_has_sent_nothing_yet_never_begins_on_a_later_registration(near, far):
    assert near.write(far.register()) == 0
    margin_s = unknowable_s(near, far)
    with held_up(near, near.write, far, PAGE, 8 * MIB) as code:
        time.sleep(margin_s)
        far.unregister()
        before = far.register().read()
    assert code.result() == -1
    assert far.read() == before
    assert near.write(far, 16 * MIB) == 0


@contextlib.contextmanager
def at_the_start_of_the_call(action):
    carry = stile._core.Engine.carry

    def act_and_carry(core, call):
        action()
        carry(core, call)

    with mock.patch.object(stile._core.Engine, "carry", act_and_carry):
        yield


@pytest.mark.parametrize("pause_s", [0, 6.6])
def test_a_sender_that_is_paused_never_takes_a_later_registration(near, far, pause_s):
    assert near.write(far.register(), PAGE) == 0
    margin_s = unknowable_s(near, far)

    def register_again():
        time.sleep(margin_s)
        far.unregister()
        far.register()
        time.sleep(pause_s)

    with at_the_start_of_the_call(register_again):
        assert near.write(far) == -1
    assert far.read(0, PAGE) == bytes(PAGE)
    assert near.write(far) == 0


def test_a_sender_that_is_paused_takes_a_registration_from_just_before_its_call(near, far):
    with at_the_start_of_the_call(lambda: time.sleep(7)):
        assert near.write(far.register()) == 0


def test_a_sender_whose_machine_is_suspended_never_takes_a_later_registration(watched, far):
    """Neither the steady clock nor the raw one counts the time."""
    near = watched
    assert near.write(far.register(), PAGE) == 0
    margin_s, steady, lost_s = unknowable_s(near, far), time.monotonic, []

    def suspend():
        began = steady()
        time.sleep(margin_s + 0.5)
        far.unregister()
        far.register()
        lost_s.append(steady() - began)

    def read_clock(clock):
        return time.clock_gettime(clock) - (clock != time.CLOCK_BOOTTIME) * sum(lost_s)

    with near.standing_in(read_clock=read_clock):
        with at_the_start_of_the_call(suspend):
            assert near.write(far) == -1
    assert far.read(0, PAGE) == bytes(PAGE)


def with_boot_time(near, now):
    read = time.clock_gettime
    return near.standing_in(read_clock=lambda it: now() if it == time.CLOCK_BOOTTIME else read(it))


IS_OPEN = pytest.mark.xfail(strict=True, raises=StillOpen, reason="docs/internals/mooncake-engine.md")


@pytest.mark.parametrize("peer_is", ["known", pytest.param("new", marks=IS_OPEN)])
def test_a_sender_whose_clock_stands_still_never_takes_a_later_registration(watched, far, peer_is):
    """The clock is a stand-in for a paused virtual machine's: it moves only when it is read."""
    near = watched
    asker = near if peer_is == "known" else Near()
    assert asker.write(far.register(), PAGE) == 0
    margin_s = unknowable_s(asker, far)
    readings = itertools.count(time.clock_gettime(time.CLOCK_BOOTTIME), 1e-7)

    def register_again():
        time.sleep(margin_s)
        far.unregister()
        far.register()

    with with_boot_time(near, lambda: next(readings)):
        with at_the_start_of_the_call(register_again):
            code = near.write(far)
    if (code, far.read(0, PAGE)) == (0, near.read(0, PAGE)):
        raise StillOpen
    assert (code, far.read(0, PAGE)) == (-1, bytes(PAGE))


@pytest.mark.parametrize("ahead_s", [-1000, 1000])
def test_the_rule_does_not_need_two_clocks_to_agree(watched, far, ahead_s):
    with with_boot_time(watched, lambda: time.clock_gettime(time.CLOCK_BOOTTIME) + ahead_s):
        test_a_sender_that_is_paused_never_takes_a_later_registration(watched, far, 0)


def write_over_a_slow_path(near, far, delay_s, margin_s):
    """Every question is delayed, and the memory is registered again soon after the call begins."""

    def register_again():
        time.sleep(margin_s)
        far.unregister()
        far.register()

    with near.standing_in(before_question=lambda: time.sleep(delay_s)):
        with at_the_start_of_the_call(register_again):
            return near.write(far)


def test_a_path_that_delays_every_question_never_leads_to_a_later_registration(watched, far):
    near = watched
    assert near.write(far.register(), PAGE) == 0
    assert write_over_a_slow_path(near, far, 0.5, unknowable_s(near, far)) == -1
    assert far.read(0, PAGE) == bytes(PAGE)
    assert near.write(far) == 0


def test_a_registration_that_is_concurrent_with_the_call_gets_the_whole_write_or_none(watched, far):
    near = watched
    with near.standing_in(before_question=lambda: time.sleep(0.4)):  # The path was never faster.
        assert near.engine.send_probe(far.register().name) == 0
    outcome = write_over_a_slow_path(near, far, 0.4, 0), far.read(0, PAGE)
    assert outcome in ((0, near.read(0, PAGE)), (-1, bytes(PAGE)))


def test_a_transfer_that_waits_for_a_slow_peer_never_takes_a_later_buffer_of_ours(near, far):
    assert near.engine.send_probe(far.register().name) == 0
    read = near.engine.transfer_sync_read, far.name, near.base, far.base, PAGE
    with held_up(near, *read) as code:
        assert near.engine.unregister_memory(near.base) == 0
        near.pool[:PAGE] = 7
        assert near.engine.register_memory(near.base, SIZE) == 0
    assert code.result() == -1
    assert (near.pool[:PAGE] == 7).all()


def test_an_interrupted_read_is_not_repeated_into_a_later_registration_of_ours(near, far):
    far.register(0, 8 * MIB).register(8 * MIB, MIB)
    assert near.engine.send_probe(far.name) == 0
    near.node.inject(Fault.STALL, direction=stile.Direction.SENT, after_bytes=30_000)
    doomed = near.submit(far, 0, 8 * MIB)
    behind = [near.base + 8 * MIB], [far.base + 8 * MIB], [MIB]
    interrupted = near.engine.batch_transfer_async_read(far.name, *behind)
    far.unregister(0)
    near.node.clear_faults()
    assert near.engine.unregister_memory(near.base) == 0
    assert near.read(8 * MIB, MIB) == bytes(MIB)
    near.pool[:] = 7
    assert near.engine.register_memory(near.base, SIZE) == 0
    assert (near.status(interrupted), near.status(doomed)) == (0, -1)
    assert (near.pool == 7).all()


def test_a_transfer_that_a_neighbour_has_interrupted_arrives_though_nobody_asks(near, far):
    far.register(0, 8 * MIB).register(8 * MIB, MIB)
    assert near.engine.send_probe(far.name) == 0
    near.node.inject(Fault.STALL, direction=stile.Direction.SENT, after_bytes=30_000)
    doomed, sound = near.submit(far, 0, 8 * MIB), near.submit(far, 8 * MIB, MIB)
    far.unregister(0)
    near.node.clear_faults()
    eventually(lambda: far.read(8 * MIB, MIB) == near.read(8 * MIB, MIB))
    assert (near.status(sound), near.status(doomed)) == (0, -1)


def test_a_batch_with_one_address_that_is_no_longer_registered_writes_nothing(near, far):
    far.register(0, PAGE).register(PAGE, PAGE)
    assert near.engine.send_probe(far.name) == 0
    far.unregister(PAGE)
    assert near.write(far, 0, 2 * PAGE) == -1
    assert far.read(0, PAGE) == bytes(PAGE)


def test_unregistering_waits_for_our_own_transfers(near, far):
    far.register()
    batch_id = near.submit(far, 0, SIZE)
    assert near.engine.unregister_memory(near.base) == 0
    near.pool[:] = 0
    assert near.status(batch_id) == 0
    assert far.read() == noise(SIZE).tobytes()


def test_threads_succeed_while_lanes_die_and_a_neighbours_buffer_comes_and_goes(near, far):
    far.register(0, SIZE - 2 * PAGE).process.start_churning()
    assert near.engine.send_probe(far.name) == 0
    core = near.engine._running().core
    meddled, finished = threading.Event(), threading.Event()

    def meddle():
        for turn in itertools.takewhile(lambda _: not finished.is_set(), itertools.count()):
            near.write(far, SIZE - PAGE)  # It may go either way.
            assert near.write(far.register(SIZE - 2 * PAGE, PAGE), SIZE - 2 * PAGE) == 0
            stale = core.begin(far.name, True)
            stale.take_spans(stile._core.Spans([near.base], [far.base + SIZE - 2 * PAGE], [1]))
            core.prepare(stale, float("inf"))
            far.unregister(SIZE - 2 * PAGE)
            assert near.write(far, SIZE - 2 * PAGE) == -1
            core.submit(stale)  # As if it had gone meanwhile.
            assert stale.transfer().wait(PATIENCE_S)
            # The peer refuses its key. In a streak that was a guess, and it then looks for another.
            assert isinstance(stale.transfer().error(), stile.BadKey | stile.NotFound)
            near.node.inject(Fault.KILL, lane=turn % 3, seconds=0)
            if turn == 30:
                meddled.set()

    def echo(thread):
        start, spare = thread * 2 * MIB, (2 * thread + 1) * MIB
        for turn in itertools.count():
            if turn >= 40 and meddled.is_set():
                return
            near.pool[start : start + MIB] = noise(MIB, seed=100 * thread + turn)
            assert near.write(far, start, MIB) == 0
            back = far.name, near.base + spare, far.base + start, MIB
            assert near.engine.transfer_sync_read(*back) == 0
            assert near.read(spare, MIB) == near.read(start, MIB)

    with ThreadPoolExecutor(7) as threads:
        meddler = threads.submit(meddle)
        meddler.add_done_callback(lambda _: meddled.set())  # If it fails.
        try:
            list(threads.map(echo, range(6)))
        finally:
            finished.set()
        meddler.result()


def test_a_transfer_survives_the_loss_of_every_lane_but_the_fallback(near, far):
    far.register()
    assert near.write(far) == 0
    near.node.inject(Fault.STALL, lane=0, after_bytes=MIB)
    batch_id = near.submit(far, 0, SIZE)
    eventually(lambda: any(far.read(PAGE, MIB)))
    for lane in range(3):
        near.node.inject(Fault.KILL, lane=lane)
    assert near.status(batch_id) == 0
    assert far.read() == near.read()


def test_a_frozen_peer_fails_only_its_own_transfers_and_works_again_later(near, far, spawn):
    other = Far(spawn).register()
    assert near.write(far.register()) == 0
    near.node.inject(Fault.STALL, direction=stile.Direction.SENT, after_bytes=30_000)
    lost = near.submit(far, 0, MIB)
    far.process.freeze()
    near.node.clear_faults()
    assert near.write(other) == 0
    assert near.status(lost) == near.engine.send_probe(far.name) == -1
    far.process.thaw()
    near.pool[:] = noise(SIZE, seed=2)
    assert near.write(far, 0, MIB) == 0
    assert far.read(0, MIB) == near.read(0, MIB)


def test_a_restarted_peer_is_found_again_and_gets_nothing_meant_for_the_old_one(near, spawn):
    old = Far(spawn, private_host()).register()
    assert near.write(old) == 0
    old.process.kill()
    in_flight = near.engine.transfer_submit_write(old.name, near.base, old.base, PAGE)
    new = Far(spawn, old.name).register()
    assert new.name == old.name
    assert near.status(in_flight) == -1
    assert new.read() == bytes(SIZE)
    assert near.engine.send_probe(new.name) == near.write(new) == 0

    new.process.kill()
    newest = Far(spawn, old.name).register()
    assert near.engine.send_probe(newest.name) == near.write(newest) == 0
    assert newest.read(0, PAGE) == near.read(0, PAGE)


def test_a_restart_costs_no_failure_to_a_sender_that_takes_the_new_name(near):
    old = Worker(private_host())
    assert old.engine.register_memory(old.base, SIZE) == near.write(old) == 0
    old.engine = None  # Dropping it stops it, and its pool stays where it is.
    new = Worker(old.name)
    assert new.name == old.name
    new.name = new.own_name
    assert new.engine.register_memory(new.base, SIZE) == near.write(new) == 0


def restart(worker):
    """Another engine takes its name, and its pool."""
    worker.engine = None
    worker.engine = TransferEngine()
    assert worker.engine.initialize(worker.name, "P2PHANDSHAKE", "tcp", "") == 0
    assert worker.name.endswith(f":{worker.engine.get_rpc_port() % 100_000}")


@pytest.mark.parametrize("acknowledge", ["send_probe", "get_first_buffer_address"])
def test_a_dead_processs_addresses_are_refused_until_a_probe(near, caplog, acknowledge):
    peer = Worker(private_host())
    assert peer.engine.register_memory(peer.base + MIB, MIB) == near.write(peer, MIB) == 0
    assert peer.engine.unregister_memory(peer.base + MIB) == 0  # As in an orderly end.
    assert near.write(peer, MIB) == -1
    peer.pool[:] = 0
    for untouched in (3 * MIB, 5 * MIB):
        restart(peer)
        assert peer.engine.register_memory(peer.base + untouched - 2 * PAGE, PAGE) == 0
        assert peer.engine.register_memory(peer.base, 2 * MIB + PAGE) == 0
        for offset in (MIB, MIB - PAGE + 1, 2 * MIB - 1):
            assert near.write(peer, offset) == -1
        assert near.write(peer, untouched - 2 * PAGE) == -1  # Another may have had this too.
        assert near.write(peer, MIB) == -1
    assert not peer.pool.any() and "send_probe" in caplog.text
    assert getattr(near.engine, acknowledge)(peer.name) >= 0
    assert near.write(peer, MIB) == 0


@pytest.mark.xfail(strict=True, reason="journal/bugs/mooncake-restarts-lock-out-living-peer.md")
def test_a_successors_memory_is_usable_without_a_probe_where_it_overlaps_the_dead_ones(near):
    peer = Worker(private_host())
    assert peer.engine.register_memory(peer.base, 2 * MIB) == near.write(peer) == 0
    restart(peer)
    assert peer.engine.register_memory(peer.base + MIB, 2 * MIB) == 0
    assert near.write(peer, MIB) == 0 or near.write(peer, MIB) == 0


def test_a_port_of_a_range_names_one_process_so_its_next_owner_needs_no_probe(
    near, monkeypatch, tmp_path, caplog
):
    stranger = Near()  # It first writes when the process has gone.
    host = private_host()
    (tmp_path / "toml").write_text(f'ports = "21000-21000"\n[[lane]]\nlisten = "{host}:0"\n')
    monkeypatch.setenv("STILE_CONFIG", str(tmp_path / "toml"))
    peer = Worker(host)
    assert peer.engine.get_rpc_port() % 100_000 == 21000 and peer.engine.get_rpc_port() < 1 << 31
    assert peer.engine.register_memory(peer.base, MIB) == near.write(peer) == 0
    dead = copy.copy(peer)
    dead.engine = None
    while peer.name == dead.name:  # One successor in 20,000 draws the same tag.
        peer.engine = None
        peer.engine = TransferEngine()
        assert peer.engine.initialize(host, "P2PHANDSHAKE", "", "") == 0
        peer.name = f"{host}:{peer.engine.get_rpc_port()}"
    peer.pool[:] = 0
    assert peer.engine.register_memory(peer.base, MIB) == 0

    assert near.write(dead) == stranger.write(dead) == near.engine.send_probe(dead.name) == -1
    assert not peer.pool.any() and "another process has its port" in caplog.text
    assert near.write(peer) == 0
    assert peer.read(0, PAGE) == near.read(0, PAGE)


def test_a_successors_managed_buffers_are_not_where_its_predecessors_were():
    peer, seen = Worker(private_host()), set()
    for _ in range(10):  # The kernel would give each the address of the last.
        seen.add(peer.engine.allocate_managed_buffer(PAGE))
        restart(peer)
    assert len(seen - {0}) == 10


@pytest.mark.parametrize("resting_bytes", [0, 64 * MIB])
def test_managed_buffers_that_come_and_go_keep_to_one_stretch(monkeypatch, resting_bytes):
    monkeypatch.setitem(TUNING, "most_resting_bytes", resting_bytes)
    near, dice, held, seen = Near(), random.Random(1), [], []
    for _ in range(2000):
        held.append(near.engine.allocate_managed_buffer(dice.randint(1, MIB)))
        seen.append(held[-1])
        if len(held) == 4:
            assert near.engine.free_managed_buffer(held.pop(dice.randrange(4)), 0) == 0
    # Where hints are not heeded, the kernel's choices may be far apart.
    is_heeded = all(32 << 40 <= at < 84 << 40 for at in seen)
    assert max(seen) - min(seen) < 16 * MIB + resting_bytes or not is_heeded


def key_of(near, peer, published):
    return stile.RegionHandle.parse(near.node.lookup(near.node.resolve(peer.name), published)).key


def test_addresses_that_are_learnt_just_as_their_process_is_replaced_are_refused_too(watched):
    near, peer = watched, Worker(private_host())
    assert near.engine.send_probe(peer.name) == peer.engine.register_memory(peer.base, PAGE) == 0
    times = [key_of(near, peer, "mooncake.raw_times")]

    def be_overtaken(key, _answer):
        if key in times:  # They come last.
            times.clear()
            restart(peer)
            assert peer.engine.register_memory(peer.base, SIZE) == 0
            assert near.write(peer, MIB) == -1
            overtaken.set()

    overtaken = threading.Event()
    with near.standing_in(after_answer=be_overtaken):
        assert near.write(peer) == -1
    assert overtaken.is_set() and near.write(peer) == -1
    assert not peer.pool[:PAGE].any()


def test_a_dropped_engine_stops_at_once_though_another_thread_is_listing_all_work():
    dropped = Worker()
    listed = stile._work.of(None)
    dropped.engine = None
    assert listed and dropped.node.closed


def test_a_dropped_engine_stops_at_once_though_its_transfers_have_failed(near, spawn):
    dropped, dead = Near(), Far(spawn, private_host()).register()
    assert near.write(dropped) == dropped.write(dead) == 0
    dead.process.kill()
    gc.disable()
    try:
        assert dropped.write(dead) == dropped.engine.send_probe("no port") == -1
        dropped.engine = None
        assert dropped.node.closed
    finally:
        gc.enable()


def test_a_known_peer_is_reached_again_without_the_lane_that_is_in_its_name(near, far):
    assert near.write(far.register()) == 0
    far.process.inject(Fault.KILL, 0)
    far.process.freeze()
    assert near.write(far) == -1
    far.process.thaw()
    assert near.write(far, PAGE) == 0


def test_a_known_peer_is_reached_again_while_etcd_is_away(spawn, etcd_server):
    near, name = Near("127.0.0.1", etcd_server.address), private_host()
    far = Far(spawn, name, etcd_server.address).register()
    far.name = name
    assert near.write(far) == 0
    etcd_server.process.kill()
    far.process.freeze()
    assert near.write(far) == -1
    far.process.thaw()
    assert near.write(far, PAGE) == 0


def test_two_names_for_one_process_share_what_keeps_late_bytes_away(near, far):
    assert near.write(far.register()) == 0
    endpoints = len(near.node.snapshot().endpoints)
    far.name = far.name.replace("127.0.0.1", "localhost")
    assert near.write(far) == 0
    assert len(near.node.snapshot().endpoints) == endpoints


def test_no_more_of_a_peers_table_is_read_than_an_engine_can_have(near):
    def row(address, serial):
        fields = struct.pack("<QQQI", address, 1, 1, serial)
        return fields + struct.pack("<I", zlib.crc32(fields))

    torn = b"x" * 32
    table = bytes(8) + row(0x1000, 1) + torn * ((1 << 20) - 1) + row(0x2000, 0)
    with stile.Node() as liar:
        liar.publish("mooncake.buffers.2", liar.register(table, stile.Rights.READ).handle)
        liar.publish("mooncake.raw_times", liar.register(bytes(8 << 20), stile.Rights.READ).handle)
        assert near.engine.get_first_buffer_address(liar.address.lanes[0]) == 0x1000


def test_dropping_a_copy_of_the_engine_does_not_stop_it(near, far):
    copy.copy(near.engine)
    assert near.write(far.register()) == 0


def test_peers_that_are_not_there_give_mooncakes_codes(near):
    with stile.Node() as not_an_engine:
        for name in (not_an_engine.address.lanes[0], "no port"):
            assert near.engine.send_probe(name) == -1
            assert near.engine.transfer_sync_write(name, near.base, near.base, 8) == -1
            assert near.engine.transfer_submit_write(name, near.base, near.base, 8) == 0
            assert near.engine.get_first_buffer_address(name) == 0


def test_initialize_takes_another_port_if_it_must_and_refuses_what_it_cannot_do(near, caplog):
    assert Worker(near.name).name != near.name
    assert near.engine.initialize("127.0.0.1", "P2PHANDSHAKE", "tcp", "") == -1
    engine = TransferEngine()
    assert engine.get_rpc_port() == engine.register_memory(near.base, 8) == -1
    assert engine.initialize("127.0.0.1", "redis://127.0.0.1:6379", "tcp", "") == -1
    assert engine.initialize("192.0.2.1", "P2PHANDSHAKE", "tcp", "") == -1
    assert "needs a cluster key" in caplog.text and "STILE_CONFIG" in caplog.text
    assert engine.initialize_ext("localhost", "P2PHANDSHAKE", "tcp", None, "p2p") == 0
    assert near.engine.send_probe(f"localhost:{engine.get_rpc_port()}") == 0


def test_stile_config_supplies_the_key_and_the_lanes(near, tmp_path, monkeypatch):
    stile.ClusterKey.generate().save(tmp_path / "key")
    settings = tmp_path / "stile.toml"
    monkeypatch.setenv("STILE_CONFIG", str(settings))
    settings.write_text('key_file = "key"')
    first = Worker()
    settings.write_text('key_file = "key"\n' + '[[lane]]\nlisten = "127.0.0.1:0"\n' * 2)
    second = Worker()
    assert len(second.node.address.lanes) == 2
    assert second.engine.send_probe(first.name) == 0
    assert near.engine.send_probe(first.name) == -1


def test_with_etcd_a_peer_goes_by_its_own_name_even_after_a_restart(spawn, etcd):
    near, name = Near("127.0.0.1", f"etcd://{etcd}"), private_host()
    for _ in range(2):
        far = Far(spawn, name, etcd).register()
        far.name = name
        assert near.engine.send_probe(name) == near.write(far) == 0
        assert far.read(0, PAGE) == near.read(0, PAGE)
        far.process.kill()


@pytest.mark.parametrize("other", ["in etcd", "not in etcd"])
def test_with_etcd_a_dead_peers_name_does_not_lead_to_whoever_has_its_port(spawn, etcd, other):
    near, name = Near("127.0.0.1", etcd), private_host()
    dead = Far(spawn, name, etcd)
    dead.process.kill()
    server = "P2PHANDSHAKE" if other == "not in etcd" else etcd
    squatter = Far(spawn, dead.name, server).register()
    assert squatter.name == dead.name
    squatter.name = name
    assert near.write(squatter) == near.engine.send_probe(name) == -1
    assert squatter.read() == bytes(SIZE)


@pytest.mark.parametrize("peer_is", ["new", "known"])
def test_with_etcd_a_living_peer_is_reached_though_another_has_its_first_address(
    spawn, etcd, tmp_path, monkeypatch, peer_is
):
    near, name, settings = Near("127.0.0.1", etcd), private_host(), tmp_path / "stile.toml"
    lane = '[[lane]]\nlisten = "{}"\nadvertise = "{}"\n'.format
    with Relay(f"{name}:7002", delay_s=0.01) as longer:  # So the other always answers first.
        lanes = lane(f"{name}:7001", f"{name}:7000"), lane(f"{name}:7002", longer.address)
        settings.write_text("".join(lanes))
        with monkeypatch.context() as environment:
            environment.setenv("STILE_CONFIG", str(settings))
            far = Far(spawn, name, etcd).register()
        far.name = name
        if peer_is == "known":
            assert near.write(far, PAGE) == 0
            far.process.freeze()
            assert near.write(far, PAGE) == -1  # Its endpoints must be reset.
            far.process.thaw()
        other = Far(spawn, f"{name}:7000", etcd).register()
        assert other.name == f"{name}:7000"
        assert near.write(far) == near.engine.send_probe(name) == 0
        assert far.read(0, PAGE) == near.read(0, PAGE)
        assert near.write(other) == 0


def test_with_etcd_a_dead_peer_that_is_known_does_not_hide_whoever_has_all_its_ports(
    spawn, etcd, tmp_path, monkeypatch
):
    near, host = Near("127.0.0.1", etcd), private_host()
    (tmp_path / "stile.toml").write_text(f'[[lane]]\nlisten = "{host}:7000"\n')
    monkeypatch.setenv("STILE_CONFIG", str(tmp_path / "stile.toml"))
    for name in ("one", "another", "one"):
        far = Far(spawn, name, etcd).register()
        far.name = name
        assert near.engine.send_probe(name) == near.write(far) == 0
        far.process.kill()


def test_a_peer_that_has_lost_its_name_sends_those_who_know_it_to_its_successor(spawn, etcd):
    near, name = Near("127.0.0.1", etcd), private_host()
    old = Far(spawn, name, etcd).register()
    old.name = name
    assert near.write(old) == 0
    old.process.freeze()
    new = Far(spawn, name, etcd).register()
    new.name = name
    old.process.thaw()
    eventually(lambda: near.write(old) == -1)
    assert near.engine.send_probe(name) == near.write(new) == 0
    assert new.read(0, PAGE) == near.read(0, PAGE)


def test_an_interrupted_initialize_lets_its_name_go(etcd):
    def interrupt():
        eventually(stile.Registry([etcd]).list)
        signal.raise_signal(signal.SIGUSR1)

    handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    with ThreadPoolExecutor(1) as thread, pytest.raises(KeyboardInterrupt) as kept:
        thread.submit(interrupt)
        TransferEngine().initialize(private_host(), etcd, "tcp", "")
    signal.signal(signal.SIGUSR1, handler)
    assert kept.traceback and not stile.Registry([etcd]).list()


def test_stile_config_sets_the_name_lease_which_all_engines_must_share(
    etcd, tmp_path, monkeypatch, caplog
):
    settings, engine = tmp_path / "stile.toml", TransferEngine()
    monkeypatch.setenv("STILE_CONFIG", str(settings))
    settings.write_text("[mooncake]\nname_lease_s = 30")
    first = Worker("127.0.0.1", etcd)
    for setting, complaint in (
        ("", 'name lease is 10000 ms, and that of "127.0.0.1" is 30000 ms'),
        ("name_lease_s = 2", "a whole number from 3"),
        ("name_lease_s = 241", "a whole number from 3 to 240"),
        ('name_lease_s = "30"', "a whole number from 3"),
        ("lease = 30", "has only name_lease_s"),
    ):
        settings.write_text(f"[mooncake]\n{setting}")
        caplog.clear()
        assert engine.initialize(private_host(), etcd, "tcp", "") == -1
        assert complaint in caplog.text
    assert list(stile.Registry([etcd]).list().values()) == [first.node.address]


def known_by_name(near, spawn, etcd):
    name = private_host()
    far = Far(spawn, name, etcd).register()
    far.name = name
    assert near.write(far, PAGE) == 0
    return far


def successor_of(old, spawn, etcd):
    new = Far(spawn, old.name, etcd, kind=Patient).register()
    new.name = old.name
    return new


@pytest.mark.parametrize("call_begins", ["before it wakes", "after"])
def test_a_peer_that_wakes_to_have_lost_its_name_gets_nothing(spawn, etcd, call_begins):
    near = Near("127.0.0.1", etcd)
    with Relay(etcd) as its_way:  # Or it might learn of its loss in time.
        old = known_by_name(near, spawn, its_way.address)
        old.process.freeze()
        its_way.cut()
        new = successor_of(old, spawn, etcd)
        with ThreadPoolExecutor(1) as thread:
            if call_begins == "after":
                old.process.thaw()
            code = thread.submit(near.write, old)
            eventually(lambda: code.done() or outstanding(near.node))
            old.process.thaw()
        assert code.result() == -1
        assert old.read(0, PAGE) == bytes(PAGE)
    assert near.write(new) == 0 or near.engine.send_probe(new.name) == near.write(new) == 0
    assert new.read(0, PAGE) == near.read(0, PAGE)


def test_a_peer_that_alone_is_cut_off_from_etcd_is_used_only_within_its_lease(spawn, etcd):
    near = Near("127.0.0.1", etcd)
    with Relay(etcd) as its_way:
        old = known_by_name(near, spawn, its_way.address)
        its_way.cut()
        assert near.write(old, PAGE) == 0
        eventually(lambda: time.sleep(0.1) or old.name not in stile.Registry([etcd]).list())
        assert near.write(old) == -1
        assert TransferEngine().initialize(old.name, etcd, "tcp", "") == -1  # It still answers.
        old.process.freeze()
        new = successor_of(old, spawn, etcd)
        old.process.thaw()
        new.process.freeze()  # That it cannot be reached is no reason to go back.
        assert near.write(old) == -1
        new.process.thaw()
        assert near.write(old) == -1
        assert old.read(0, PAGE) == bytes(PAGE)


def test_a_peer_whose_key_was_deleted_gets_nothing_once_a_successor_has_started(spawn, etcd):
    near = Near("127.0.0.1", etcd)
    with Relay(etcd) as its_way:
        old = known_by_name(near, spawn, its_way.address)
        its_way.cut()  # Or it would write its key again.
        bounds = {"key": f"/stile/{old.name}", "range_end": f"/stile/{old.name}!"}  # And its claim.
        keys = {field: base64.b64encode(key.encode()).decode() for field, key in bounds.items()}
        with contextlib.closing(http.client.HTTPConnection(etcd)) as by_hand:
            by_hand.request("POST", "/v3/kv/deleterange", json.dumps(keys))
            assert json.load(by_hand.getresponse())["deleted"] == "2"
        new = Patient(old.name, etcd)
        assert near.write(old) == -1
        assert old.read(0, PAGE) == bytes(PAGE)
        assert near.engine.send_probe(old.name) == 0
        new.node.close()


def test_what_is_known_of_a_peer_that_goes_unused_is_let_go(far):
    with mock.patch.dict(TUNING, copy_life_s=0.01, many_names=2, name_life_s=0):
        near, keys = Watched(), []
        assert near.write(far.register()) == 0
        time.sleep(0.05)
        with near.standing_in(after_answer=lambda key, _: keys.append(key)):
            assert near.write(far) == 0
        assert key_of(near, far, "mooncake.raw_times") in keys  # It has read the table again.
        began = time.monotonic()
        for _ in range(10):
            passing = Worker()
            assert near.engine.send_probe(passing.name) == 0
        # Those of four peers, of the eleven. Another thread closes them.
        eventually(lambda: len(near.node.snapshot().endpoints) <= 4)
        assert time.monotonic() - began < 60  # After which idleness alone would have.


def test_a_failed_write_never_lands_on_a_later_one_though_no_name_led_to_its_peer_in_between(
    spawn, tmp_path, monkeypatch
):
    with mock.patch.dict(TUNING, many_names=1, name_life_s=0):
        near = Near()
    lane, settings, other = f"{private_host()}:7000", tmp_path / "stile.toml", Worker()
    with HoldingRelay(lane, mark=bytes([1]) * 256) as relay:
        settings.write_text(f'[[lane]]\nlisten = "{lane}"\nadvertise = "{relay.address}"\n')
        monkeypatch.setenv("STILE_CONFIG", str(settings))
        far = Far(spawn).register()
        far.name = relay.address
        assert near.write(far) == 0
        near.pool[:PAGE] = 1
        assert near.write(far) == -1
        assert near.engine.send_probe(other.name) == 0  # So it forgets the other name.
        relay.refuse(False)
        near.pool[:PAGE] = 2
        assert near.write(far) == 0
        relay.delivers.set()
        time.sleep(0.3)
        assert far.read(0, PAGE) == near.read(0, PAGE)


def test_a_fork_and_an_exit_with_a_transfer_in_flight_are_clean():
    output = run_program(
        """
        import logging, os, sys
        from stile.mooncake.engine import TransferEngine
        logging.basicConfig(stream=sys.stdout, format="%(message)s")
        engine = TransferEngine()
        engine.initialize("127.0.0.1", "P2PHANDSHAKE", "tcp", "")
        name, size = f"127.0.0.1:{engine.get_rpc_port()}", 64 << 20
        buffers = engine.allocate_managed_buffer(size), engine.allocate_managed_buffer(size)
        batch = engine.transfer_submit_write(name, *buffers, size)
        if os.fork() == 0:
            assert engine.get_batch_transfer_status([batch]) == -1
            sys.exit(engine.initialize("127.0.0.1", "P2PHANDSHAKE", "tcp", ""))
        assert os.wait()[1] == engine.get_batch_transfer_status([batch]) == 0
        assert engine.transfer_submit_write(name, *buffers, size) > 0
        """
    )
    assert "fork()" in output


def test_no_thread_of_a_daemons_probes_is_left_as_the_interpreter_ends(far):
    output = run_program(
        f"""
        import atexit, logging, os, threading, time
        logging.disable()
        probing, before = threading.Event(), set(os.listdir("/proc/self/task"))

        @atexit.register  # It runs last.
        def count():
            give_up_at = time.monotonic() + 5  # One that has been joined can still be listed.
            while (left := set(os.listdir("/proc/self/task")) - before):
                if time.monotonic() > give_up_at:
                    break
                time.sleep(0.01)
            print(len(left))

        from stile.mooncake import TransferEngine
        engine = TransferEngine()
        engine.initialize("127.0.0.1", "P2PHANDSHAKE", "tcp", "")

        def probe():
            before.add(str(threading.get_native_id()))
            while engine.send_probe("{far.name}") == 0:
                probing.set()

        threading.Thread(target=probe, daemon=True).start()
        probing.wait()
        """
    )
    assert output == "0\n"


def submitter(far):
    return f"""
        import multiprocessing, threading
        from stile.mooncake import TransferEngine

        def submit():
            global engine
            threading.main_thread().join()
            engine = TransferEngine()
            engine.initialize("127.0.0.1", "P2PHANDSHAKE", "tcp", "")
            own = engine.allocate_managed_buffer({SIZE})
            engine.write_bytes_to_buffer(own, b"x" * {SIZE}, {SIZE})
            engine.send_probe("{far.name}")
            hinder(engine._running().node)
            assert engine.transfer_submit_write("{far.name}", own, {far.base}, {SIZE})

        def start():
            threading.Thread(target=submit).start()

        from stile import Fault
        """


@pytest.mark.parametrize(
    "ending", ["start()", "multiprocessing.get_context('fork').Process(target=start).start()"]
)
def test_an_exit_waits_for_what_a_thread_has_submitted(far, ending):
    hinder = "hinder = lambda node: node.inject(Fault.STALL, seconds=0.2, after_bytes=30_000)"
    run_program(f"{submitter(far.register())}{hinder}; {ending}")
    assert far.read() == b"x" * SIZE


def test_an_exit_reports_a_failure_whose_status_was_not_taken(far):
    hinder = "hinder = lambda node: node.inject(Fault.STALL, after_bytes=30_000)"
    run_program(
        f"{submitter(far.register())}{hinder}; start()",
        stderr=r"1 transfer\(s\) failed, and nobody took their status: peer_failed: .*\n",
    )
