"""What Python does beside a device that has hung. On the stand-in driver of tests/cuda."""

import contextlib
import gc
import signal
import threading
import weakref
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import stile
from cuda_streams_test import SIZE, array_on
from cuda_test import SOUND, STALLED, STAND_IN, Gpu
from stile import _core, nixl
from stile.mooncake import TransferEngine
from support import eventually

pytestmark = pytest.mark.skipif(not STAND_IN, reason="STILE_STAND_IN_CUDA names no driver")


@pytest.fixture
def gpu():
    yield (made := Gpu())
    made.set_health(SOUND)
    eventually(lambda: not _core.device_has_hung(made.ordinal))


def hang(gpu, pair, array):
    gpu.set_health(STALLED)
    with pytest.raises(stile.DeviceFailed):
        pair.origin.connect(pair.target.address).get(array, pair.at(0)).wait(60)


def test_a_put_behind_a_kernel_fails_at_once(gpu, pair):
    first, second = array_on(gpu), array_on(gpu)
    hang(gpu, pair, first)
    run = gpu.fill_later(second, 7)
    with pytest.raises(stile.DeviceFailed):
        pair.peer.put(second, pair.at(0))
    run()


def test_a_signal_ends_the_wait_for_a_kernel(gpu, pair):
    def interrupt(*_):
        raise KeyboardInterrupt

    run = gpu.fill_later(array := array_on(gpu), 7)
    before = signal.signal(signal.SIGALRM, interrupt)
    try:
        with pytest.raises(KeyboardInterrupt):
            signal.setitimer(signal.ITIMER_REAL, 0.2)
            pair.peer.put(array, pair.at(0))
    finally:
        signal.signal(signal.SIGALRM, before)
        run()


def test_every_revocation_says_that_it_may_yet_write(gpu, pair):
    region = pair.target.register(array := array_on(gpu))
    hang(gpu, pair, array)
    for _ in range(2):
        with pytest.raises(stile.DeviceFailed):
            region.revoke()
    gpu.set_health(SOUND)
    eventually(lambda: not _core.device_has_hung(gpu.ordinal))
    region.revoke()


def test_nixl_keeps_a_tensor_that_another_node_may_yet_write(gpu, pair):
    array = array_on(gpu)

    class Tensor:
        data_ptr = staticmethod(lambda: array.address)
        get_device = staticmethod(lambda: gpu.ordinal)
        numel = staticmethod(lambda: SIZE)
        element_size = is_contiguous = staticmethod(lambda: 1)

    agent = nixl.nixl_agent("owner")
    kept = weakref.ref(tensor := Tensor())
    agent.register_memory([tensor])
    hang(gpu, pair, array)
    with contextlib.suppress(stile.Error):
        agent.close()
    del tensor, agent
    gc.collect()
    assert kept() is not None


@contextlib.contextmanager
def waits_without_the_interpreter(gpu):
    """The device goes on only if another thread can run, before the copy is given up."""
    began = threading.Event()

    def resume():
        began.wait()
        threading.Event().wait(0.2)
        had_hung = _core.device_has_hung(gpu.ordinal)
        gpu.set_health(SOUND)
        return had_hung

    with ThreadPoolExecutor(1) as thread:
        had_hung = thread.submit(resume)
        began.set()
        yield
        assert not had_hung.result()


def test_other_threads_run_while_an_endpoint_closes(gpu, pair):
    array = array_on(gpu)
    pair.peer.put(array, pair.at(0)).wait(60)
    gpu.set_health(STALLED)
    issued = gpu.cuda.stand_in_ranges_issued(gpu.ordinal)
    pair.peer.put(array, pair.at(0))
    eventually(lambda: gpu.cuda.stand_in_ranges_issued(gpu.ordinal) > issued)
    with waits_without_the_interpreter(gpu):
        pair.peer.close()


def test_other_threads_run_while_an_engine_unregisters(gpu):
    array, source = array_on(gpu), np.zeros(SIZE, np.uint8)
    owner, writer = TransferEngine(), TransferEngine()
    for engine, address in (owner, array.address), (writer, source.ctypes.data):
        assert engine.initialize("127.0.0.1", "P2PHANDSHAKE", "tcp", "") == 0
        assert engine.register_memory(address, SIZE) == 0
    write = f"127.0.0.1:{owner.get_rpc_port()}", source.ctypes.data, array.address, SIZE
    assert writer.transfer_sync_write(*write) == 0
    gpu.set_health(STALLED)
    issued = gpu.cuda.stand_in_ranges_issued(gpu.ordinal)
    writer.transfer_submit_write(*write)
    eventually(lambda: gpu.cuda.stand_in_ranges_issued(gpu.ordinal) > issued)
    with waits_without_the_interpreter(gpu):
        assert owner.unregister_memory(array.address) == 0
