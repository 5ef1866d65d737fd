"""A Mooncake call that submits does not wait for a peer that is silent. Its transfer does."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import stile
from engines import PAGE, SIZE, Far, Near, no_new_threads
from stile.mooncake import ScatterTransferCompletionStatus
from support import MIB, PATIENCE_S, at_every_step, eventually, interrupt, noise, run_program


@pytest.fixture(autouse=True)
def mooncake_submits_in_the_caller():
    """Here they wait no longer than in any program."""


@pytest.fixture(autouse=True)
def shortest_mooncake_timeout(monkeypatch):
    monkeypatch.setenv("MC_TRANSFER_TIMEOUT", str(int(PATIENCE_S)))


@pytest.fixture
def silent(near, far):
    assert near.write(far.register(), SIZE - PAGE) == 0
    far.process.freeze()
    return far


@pytest.mark.parametrize("peer_is", ["new", "known"])
def test_submitting_to_a_silent_peer_returns_and_the_transfers_arrive_unasked(near, spawn, peer_is):
    far, sound = Far(spawn).register(), Far(spawn).register()
    assert peer_is == "new" or near.write(far, SIZE - PAGE) == 0
    far.process.freeze()
    batch_ids = [near.submit(far, at * PAGE) for at in range(200)]
    assert near.status(near.submit(sound)) == 0
    assert near.engine.batch_transfer_check_status(batch_ids) == [0] * 200
    far.process.thaw()
    eventually(lambda: far.read(0, 200 * PAGE) == near.read(0, 200 * PAGE))
    assert near.status(*batch_ids) == 0


def test_a_bad_local_address_is_refused_at_once_and_a_bad_remote_one_later(near, silent, caplog):
    submit = near.engine.transfer_submit_write
    assert submit(silent.name, near.base - 1, silent.base, 8) == 0
    batch_id = submit(silent.name, near.base, silent.base - 1, 8)
    silent.process.thaw()
    assert batch_id > 0 and near.status(batch_id) == -1
    assert "remote address" in caplog.text and silent.read(0, PAGE) == bytes(PAGE)


def test_they_fail_if_the_peer_dies(near, silent):
    batch_ids = [near.submit(silent) for _ in range(20)]
    silent.process.kill()
    assert [near.status(batch_id) for batch_id in batch_ids] == [-1] * 20


def test_unregistering_waits_for_them(near, silent):
    batch_id, regions = near.submit(silent, 0, MIB), near.node.snapshot().regions
    with ThreadPoolExecutor(1) as thread:
        code = thread.submit(near.engine.unregister_memory, near.base)
        eventually(lambda: near.node.snapshot().regions < regions)
        assert not code.done()
        silent.process.thaw()
    near.pool[:] = 0
    assert code.result() == near.status(batch_id) == 0
    assert silent.read(0, MIB) == noise(SIZE)[:MIB].tobytes()


def test_none_takes_a_registration_that_is_later_than_its_call(near, far):
    assert near.write(far.register(), PAGE) == 0
    near.node.inject(stile.Fault.STALL, direction=stile.Direction.SENT)
    batch_id = near.submit(far)
    time.sleep(0.6)  # Beyond all doubt about the clocks.
    far.unregister()
    far.register()
    near.node.clear_faults()
    assert near.status(batch_id) == -1
    assert far.read(0, PAGE) == bytes(PAGE)


def test_dropping_the_engine_cancels_them(far):
    near = Near()
    assert near.write(far.register(), PAGE) == 0
    far.process.freeze()
    near.submit(far)
    (transfer,) = near.engine._running().batches.values()
    del near.engine
    far.process.thaw()
    assert isinstance(transfer.error(), stile.Cancelled)
    assert far.read(0, PAGE) == bytes(PAGE)


def test_wherever_submitting_is_interrupted_none_is_left_without_its_id(near, silent):
    running, steps = near.engine._running(), 0
    near.submit(silent)
    for _ in at_every_step(lambda: near.submit(silent), interrupt):
        assert len(running.core.unfinished()) == len(running.batches)
        steps += 1
    silent.process.thaw()
    assert steps > 10 and near.status(*running.batches) == 0


def test_they_need_no_python_thread_to_run_so_any_finalizer_may_wait_for_them(near, silent):
    pair = silent.name, [near.base], [SIZE], [silent.base], [SIZE]
    ticket = near.engine.submit_scatter_write(*pair, [[0]], [[0]], [[PAGE]])
    usual_s, give_up_at = sys.getswitchinterval(), time.monotonic() + PATIENCE_S
    sys.setswitchinterval(10 * PATIENCE_S)
    try:
        silent.process.thaw()
        while not ticket.drained:  # This keeps the GIL.
            assert time.monotonic() < give_up_at
    finally:
        sys.setswitchinterval(usual_s)
    assert ticket.status == ScatterTransferCompletionStatus.COMPLETED
    assert silent.read(0, PAGE) == near.read(0, PAGE)


def test_one_still_ends_if_memory_runs_out_as_it_begins(watched, far):
    assert watched.write(far.register(), SIZE - PAGE) == 0
    far.process.freeze()
    errors = [MemoryError()]

    def fail_once(*_):
        if errors:
            raise errors.pop()

    batch_id = watched.submit(far)
    with watched.standing_in(after_answer=fail_once):
        far.process.thaw()
        assert eventually(lambda: watched.engine.transfer_check_status(batch_id)) == 1
    assert not errors


def test_with_no_thread_to_be_had_the_call_waits_itself(near, silent):
    with ThreadPoolExecutor(1) as thread:
        thread.submit(lambda: time.sleep(0.5) or silent.process.thaw())
        with no_new_threads():
            assert near.status(near.submit(silent)) == 0
    assert silent.read(0, PAGE) == near.read(0, PAGE)


def test_an_exit_waits_for_them(silent):
    run_program(
        f"""
        import os, signal, threading
        from stile.mooncake import TransferEngine
        engine = TransferEngine()
        engine.initialize("127.0.0.1", "P2PHANDSHAKE", "tcp", "")
        own = engine.allocate_managed_buffer(4)
        engine.write_bytes_to_buffer(own, b"last", 4)
        assert engine.transfer_submit_write("{silent.name}", own, {silent.base}, 4)
        thaw = threading.Timer(0.5, os.kill, [{silent.process._process.pid}, signal.SIGCONT])
        thaw.daemon = True
        thaw.start()
        """
    )
    assert silent.read(0, 4) == b"last"
