"""Signal handlers and finalizers, which can raise, or call the engine, in the middle of a call."""

import contextlib
import signal
import sys
import threading
from unittest import mock

import pytest
import stile
from engines import PAGE, SIZE, Near, outstanding
from stile import Fault
from support import MIB, PATIENCE_S, Interrupt, at_every_step, eventually, interrupt


@contextlib.contextmanager
def interrupted_once(condition):
    """The block must be waiting by the time that the condition holds."""

    def watch():
        eventually(condition)
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)

    before, watcher = signal.signal(signal.SIGUSR1, interrupt), threading.Thread(target=watch)
    try:
        with pytest.raises(Interrupt):
            watcher.start()
            yield
    finally:
        watcher.join()
        signal.signal(signal.SIGUSR1, before)


def is_in(function):
    """A condition: the main thread is in a function of this name, and has let go of the GIL."""

    def condition():
        frame = sys._current_frames()[threading.main_thread().ident]
        while frame and frame.f_code.co_name != function:
            frame = frame.f_back
        return bool(frame)

    return condition


def test_an_interrupted_write_ends_there_and_never_lands_on_a_later_one(near, far):
    assert near.engine.send_probe(far.register().name) == 0
    near.node.inject(Fault.STALL, direction=stile.Direction.SENT, after_bytes=30_000)
    with interrupted_once(lambda: any(far.read(0, PAGE))):
        near.write(far, 0, SIZE)
    near.node.clear_faults()
    assert near.engine.transfer_sync_write(far.name, near.base + MIB, far.base, MIB) == 0
    assert near.engine.unregister_memory(near.base) == 0
    assert far.read(0, MIB) == near.read(MIB, MIB)
    assert far.read(SIZE - PAGE) == bytes(PAGE)


def test_an_interrupted_read_leaves_its_buffer_alone_and_fails_no_other_transfer(near, far):
    assert near.engine.send_probe(far.register().name) == 0
    near.node.inject(Fault.STALL, direction=stile.Direction.RECEIVED, after_bytes=30_000)
    neighbour = [near.base + SIZE - MIB], [far.base], [MIB]
    neighbour = near.engine.batch_transfer_async_read(far.name, *neighbour)
    before = outstanding(near.node)
    with interrupted_once(lambda: outstanding(near.node) > before + 1):  # One is a question.
        pages = range(0, 8 * MIB, PAGE)
        ranges = [near.base + at for at in pages], [far.base + at for at in pages]
        near.engine.batch_transfer_sync_read(far.name, *ranges, [PAGE] * len(pages))
    near.pool[: 8 * MIB] = 7
    near.node.clear_faults()
    assert near.status(neighbour) == near.engine.unregister_memory(near.base) == 0
    assert near.read(SIZE - MIB) == bytes(MIB)
    assert (near.pool[: 8 * MIB] == 7).all()


@pytest.mark.parametrize("call", ["batch_transfer_sync_read", "batch_transfer_async_read"])
def test_wherever_a_read_is_interrupted_unregistering_gives_its_buffer_back(near, far, call):
    assert near.engine.send_probe(far.register().name) == 0
    spare = near.engine.allocate_managed_buffer(PAGE)
    ranges = far.name, [near.base], [far.base], [SIZE]
    for _ in at_every_step(lambda: getattr(near.engine, call)(*ranges), interrupt):
        assert near.engine.unregister_memory(near.base) == 0
        near.pool[-PAGE:] = 7
        assert near.engine.transfer_sync_read(far.name, spare, far.base, PAGE) == 0
        assert (near.pool[-PAGE:] == 7).all()
        assert near.engine.register_memory(near.base, SIZE) == 0


def test_wherever_unregistering_is_interrupted_another_call_finishes_it(near):
    assert near.engine.unregister_memory(near.base) == 0
    regions, pages = near.node.snapshot().regions, [near.base, near.base + PAGE]
    assert near.register_pages(2) == {0}
    for _ in at_every_step(lambda: near.engine.batch_unregister_memory(pages), interrupt):
        assert near.engine.batch_unregister_memory(pages) in (0, -3)
        assert near.node.snapshot().regions == regions
        assert near.register_pages(2) == {0}


def test_unregistering_that_is_interrupted_in_its_wait_cancels_our_transfers(near, far):
    own = near.engine.allocate_managed_buffer(MIB)
    assert near.write(far.register()) == 0
    near.node.inject(Fault.STALL, direction=stile.Direction.RECEIVED, after_bytes=30_000)
    batch_id = near.engine.batch_transfer_async_read(far.name, [own], [far.base], [MIB])
    regions = near.node.snapshot().regions
    with interrupted_once(lambda: near.node.snapshot().regions < regions):
        near.engine.unregister_memory(own)
    assert near.engine.transfer_check_status(batch_id) == -1
    assert near.engine.free_managed_buffer(own, MIB) == 0


def test_an_interrupted_drop_of_a_ticket_still_waits_for_its_transfer_to_end(near, far):
    assert near.write(far.register()) == 0
    near.node.inject(Fault.STALL, direction=stile.Direction.RECEIVED, after_bytes=30_000)
    pair = far.name, [near.base], [SIZE], [far.base], [SIZE]
    ticket = near.engine.submit_scatter_read(*pair, [[0]], [[0]], [[SIZE]])
    transfer, block = ticket._transfer, stile._waiting.block
    waits = iter([interrupt, block])
    with mock.patch.object(stile._waiting, "block", lambda *arguments: next(waits)(*arguments)):
        with mock.patch("sys.unraisablehook", lambda _: None):
            del ticket
    assert transfer.error()


def test_the_status_of_batches_may_be_asked_again_after_an_interrupt(near, far):
    first = near.submit(far.register())
    assert near.write(far) == 0
    near.node.inject(Fault.STALL, direction=stile.Direction.SENT, after_bytes=30_000)
    second = near.submit(far, 0, SIZE)
    with interrupted_once(is_in("block")):
        near.status(first, second)
    near.node.clear_faults()
    assert near.status(first, second) == 0


@pytest.mark.parametrize("call", ["get_batch_transfer_status", "transfer_check_status"])
def test_wherever_taking_a_status_is_interrupted_it_may_be_asked_again(near, far, call):
    batch_ids, codes = [near.submit(far.register())], []
    argument = (lambda: batch_ids[0]) if call == "transfer_check_status" else batch_ids.copy
    take = getattr(near.engine, call)

    def take_once():
        code = take(argument())
        sys.setprofile(None)
        codes.append(code)

    assert near.write(far) == 0
    for _ in at_every_step(take_once, interrupt, returns_too=True):
        assert (codes.pop() if codes else take(argument())) == (call == "transfer_check_status")
        batch_ids[0] = near.submit(far)
        eventually(lambda: not near.engine._running().core.unfinished())


def test_wherever_submitting_is_interrupted_no_batch_is_left_without_its_id(near, far):
    assert near.write(far.register()) == 0
    one, batch_ids = (far.name, near.base, far.base, PAGE), []

    def submit():
        batch_id = near.engine.transfer_submit_write(*one)
        sys.setprofile(None)
        batch_ids.append(batch_id)

    for _ in at_every_step(submit, interrupt, returns_too=True):
        assert list(near.engine._running().batches) == batch_ids


def test_a_finalizer_may_make_any_call_in_the_middle_of_any_other(far):
    near = Near()

    def request():
        own = near.engine.allocate_managed_buffer(PAGE)
        assert near.engine.write_bytes_to_buffer(own, b"x", 1) == 0
        assert near.engine.send_probe(far.name) == 0
        assert near.status(near.engine.transfer_submit_write(far.name, own, far.base, PAGE)) == 0
        assert near.engine.transfer_sync_read(far.name, own, far.base, PAGE) == 0
        assert near.engine.free_managed_buffer(own, PAGE) == 0

    def sweep():
        steps.extend(at_every_step(request, request))
        steps.append("ended")

    far.register()
    steps, thread = [], threading.Thread(target=sweep, daemon=True)  # It might never end.
    thread.start()
    thread.join(PATIENCE_S)
    assert len(steps) > 10 and steps[-1] == "ended"
