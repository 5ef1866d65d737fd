"""Each use of a device's array waits for its kernels. On the stand-in driver of tests/cuda."""

import ctypes
import mmap
import threading
import types
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import stile
from cuda_test import SOUND, STALLED, STAND_IN, CudaArray, CudaTensor, Gpu, Handle
from stile import _core, _cuda
from support import eventually

pytestmark = pytest.mark.skipif(not STAND_IN, reason="STILE_STAND_IN_CUDA names no driver")
SIZE = 64


def array_on(gpu):
    return CudaArray(gpu, np.zeros(SIZE), version=3, stream=gpu.stream.value)


def pushed(pair, local, **how):
    there = bytearray(SIZE)
    region = pair.target.register(there)
    pair.origin.push(pair.target.address, [(local, region.handle.at(0))], **how).wait(60)
    return there


def test_a_pools_pages_wait_for_their_arrays_stream_at_each_transfer(pair):
    pool = stile.PagePool(array := array_on(gpu := Gpu()), SIZE)
    run, context = gpu.fill_later(array, 7), gpu.new("cuCtxGetCurrent")
    kernel = threading.Timer(0.2, lambda: (gpu.call("cuCtxSetCurrent", context), run()))
    kernel.start()
    there = pushed(pair, pool[0])
    kernel.join()
    assert there == b"\7" * SIZE


def test_a_push_with_an_event_returns_before_the_kernels_run(pair):
    array = array_on(gpu := Gpu())
    run = gpu.fill_later(array, 7)
    push = pair.origin.push(pair.target.address, [(array, pair.at(0))], after=gpu.record_event())
    run()
    push.wait(60)
    pair.peer.get(back := bytearray(SIZE), pair.at(0)).wait(60)
    assert back == b"\7" * SIZE


def test_no_pages_of_a_pool_need_no_event(pair, monkeypatch):
    pool = stile.PagePool(array_on(gpu := Gpu()), SIZE)
    monkeypatch.setattr(_cuda, "_torch_stream", lambda _: gpu)
    assert pushed(pair, pool[[]]) == bytes(SIZE)


def test_the_default_stream_is_that_of_the_arrays_own_device(pair, monkeypatch):
    array = CudaArray(first := Gpu(), np.zeros(SIZE), version=3, stream=_cuda.LEGACY_STREAM)
    second, cuda, calls = Gpu(), ctypes.CDLL(STAND_IN), set()

    def current():
        cuda.cuCtxGetDevice(ctypes.byref(device := ctypes.c_int()))
        return device.value

    def spy(name, call):
        setattr(cuda, name, lambda *arguments: calls.add((name, current())) or call(*arguments))

    names = "cuStreamQuery", "cuEventCreate", "cuEventRecord", "cuEventQuery"
    cuda.cuStreamQuery = lambda _: _cuda._NOT_READY
    record = cuda.cuEventRecord  # The stand-in records on no default stream.
    cuda.cuEventRecord = lambda event, _: record(event, first.stream)
    for name in names:
        spy(name, getattr(cuda, name))
    monkeypatch.setattr(_cuda, "driver", lambda: cuda)
    pair.peer.put(array, pair.at(0)).wait(60)
    assert (calls, current()) == ({(name, first.ordinal) for name in names}, second.ordinal)


def test_an_older_interface_with_no_stream_is_waited_for_through_dlpack(pair):
    class Lazy(CudaArray, CudaTensor):
        def __dlpack__(self, **_):
            run()
            self.gpu.synchronize()
            return super().__dlpack__()

    array = Lazy(gpu := Gpu(), np.zeros(SIZE), version=2)
    run = gpu.fill_later(array, 7)
    assert pushed(pair, array) == b"\7" * SIZE


def test_an_array_that_refuses_the_buffer_protocol_is_taken_by_its_interface(pair):
    class Refusing(mmap.mmap):
        pass

    array, refusing = CudaArray(Gpu(), np.full(SIZE, 7)), Refusing(-1, 1)
    refusing.close()
    refusing.__cuda_array_interface__ = array.__cuda_array_interface__
    assert pushed(pair, refusing) == b"\7" * SIZE


def test_a_put_spoils_no_graph_that_another_thread_is_capturing(pair):
    array = array_on(gpu := Gpu())
    captured = gpu.new("cuStreamCreateWithPriority", 1, 0)
    gpu.call("cuStreamBeginCapture_v2", captured, 0)
    try:
        with ThreadPoolExecutor(1) as thread:
            thread.submit(lambda: pair.peer.put(array, pair.at(0)).wait(60)).result()
    finally:
        gpu.call("cuStreamEndCapture", captured, ctypes.byref(Handle()))


@pytest.mark.parametrize("how", ["put", "push", "push after", "torch", "torch after"])
def test_a_call_inside_a_capture_is_refused_and_spoils_nothing(pair, monkeypatch, how):
    array = array_on(gpu := Gpu())
    if "torch" in how:
        array = CudaArray(gpu, np.zeros(SIZE), version=3, stream=None)
        monkeypatch.setattr(_cuda, "_torch_stream", lambda _: gpu)
    gpu.call("cuStreamBeginCapture_v2", gpu.stream, 0)
    try:
        with pytest.raises(stile.InvalidArgument, match="capturing a CUDA graph"):
            if how == "put":
                pair.peer.put(array, pair.at(0))
            pushed(pair, array, after=gpu.record_event() if "after" in how else None)
    finally:
        gpu.call("cuStreamEndCapture", gpu.stream, ctypes.byref(Handle()))


def test_a_batch_names_the_devices_of_all_its_ranges():
    host, array = np.zeros(SIZE, np.uint8), array_on(gpu := Gpu())
    spans = _core.Spans([host.ctypes.data, array.address], [4096, 8192], [SIZE, SIZE])
    assert spans.devices() == {gpu.ordinal}


def test_a_later_refusal_does_not_hide_a_hung_copy(pair):
    array = array_on(gpu := Gpu())
    pair.peer.get(array, pair.at(0)).wait(60)
    gone = pair.target.register(bytearray(8))
    stale = gone.handle.at(0)
    gone.revoke()
    pair.peer.put(b"\7" * SIZE, pair.at(0)).wait(60)
    gpu.set_health(STALLED)
    try:
        get = pair.peer.get(array, pair.at(0))
        pair.peer.put(b"x", stale)
        with pytest.raises(stile.DeviceFailed):
            get.wait(60)
    finally:
        gpu.set_health(SOUND)
    eventually(lambda: array.read() == b"\7" * SIZE)


def test_an_event_of_torchs_for_any_kind_of_device_is_taken_only_if_it_is_cudas(pair):
    array = array_on(gpu := Gpu())
    device = types.SimpleNamespace(type="cuda")
    event = types.SimpleNamespace(device=device, event_id=gpu.record_event().cuda_event)
    assert pushed(pair, array, after=event) == bytes(SIZE)
    device.type = "xpu"
    with pytest.raises(TypeError):
        pushed(pair, array, after=event)
