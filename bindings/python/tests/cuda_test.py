"""Memory on a CUDA device, with the stand-in driver of tests/cuda."""

import ctypes
import gc
import os
import sys
import types
import weakref
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
import pytest
import stile
from stile import nixl
from stile.mooncake import TransferEngine
from support import MIB, eventually, ip, noise

STAND_IN = os.environ.get("STILE_STAND_IN_CUDA")
pytestmark = pytest.mark.skipif(not STAND_IN, reason="STILE_STAND_IN_CUDA names no driver")
SOUND, STALLED = 0, 1
Word, Handle = ctypes.c_uint64, ctypes.c_void_p


class Gpu:
    """A device of its own, with one stream."""

    pinned = np.zeros(4 * MIB, np.uint8)
    is_pinned = False

    def __init__(self):
        self.cuda = ctypes.CDLL(STAND_IN)
        self.ordinal = self.cuda.stand_in_add_device()
        self.call("cuInit", 0)
        self.call("cuCtxSetCurrent", self.new("cuDevicePrimaryCtxRetain", self.ordinal))
        self.stream = self.new("cuStreamCreateWithPriority", 1, 0)
        self.cuda_stream = self.stream.value  # As a stream of torch has.
        if not Gpu.is_pinned:
            self.call("cuMemHostRegister_v2", Handle(self.pinned.ctypes.data), Word(4 * MIB), 0)
            Gpu.is_pinned = True

    def call(self, name, *arguments):
        assert getattr(self.cuda, name)(*arguments) == 0

    def new(self, name, *arguments):
        self.call(name, ctypes.byref(handle := Handle()), *arguments)
        return handle

    def copy(self, to, source, size):
        self.call("cuMemcpyAsync", Word(to), Word(source), Word(size), self.stream)
        self.synchronize()

    def synchronize(self):
        self.call("cuStreamSynchronize", self.stream)

    def record_event(self):
        event = self.new("cuEventCreate", 2)
        self.call("cuEventRecord", event, self.stream)
        return types.SimpleNamespace(cuda_event=event.value)

    def fill_later(self, array, value):
        """As a kernel that runs once the function that this returns has been called."""
        gate = self.pinned[-8:].view(np.uint64)
        gate[0] = 0
        self.call("cuStreamWaitValue64_v2", self.stream, Word(gate.ctypes.data), Word(1), 0)
        self.call("cuMemsetD8Async", Word(array.address), value, Word(array.size), self.stream)
        other = self.new("cuStreamCreateWithPriority", 1, 0)
        return lambda: self.call("cuMemsetD8Async", Word(gate.ctypes.data), 1, Word(1), other)

    def set_health(self, health):
        self.cuda.stand_in_set_health(self.ordinal, health)


class Allocation:
    def __init__(self, gpu, values):
        self.gpu, self.size = gpu, len(values)
        self.address = gpu.new("cuMemAlloc_v2", Word(self.size)).value
        gpu.pinned[: self.size] = values
        gpu.copy(self.address, gpu.pinned.ctypes.data, self.size)

    def read(self):
        self.gpu.copy(self.gpu.pinned.ctypes.data, self.address, self.size)
        return self.gpu.pinned[: self.size].tobytes()


class CudaArray(Allocation):
    def __init__(self, gpu, values, **changes):
        super().__init__(gpu, values)
        described = {"shape": (self.size,), "typestr": "|u1", "data": (self.address, False)}
        self.__cuda_array_interface__ = described | changes


class CudaTensor(Allocation):
    def __dlpack__(self, **_):
        # NumPy wraps the addresses without touching them.
        view = (ctypes.c_uint8 * self.size).from_address(self.address)
        return np.frombuffer(view, np.uint8).__dlpack__()

    def __dlpack_device__(self):
        return 2, self.gpu.ordinal


@pytest.fixture
def gpu():
    return Gpu()


@pytest.mark.parametrize("kind", [CudaArray, CudaTensor])
def test_bytes_go_from_one_device_to_another_and_back(gpu, pair, kind):
    there, back = CudaArray(gpu, np.zeros(3 * MIB)), CudaArray(gpu, np.zeros(3 * MIB))
    at = pair.target.register(there).handle.at(0)
    pair.peer.put(kind(gpu, noise(3 * MIB)), at).wait(60)
    pair.origin.pull(pair.target.address, [(back, at)]).wait(60)
    assert there.read() == back.read() == noise(3 * MIB).tobytes()


@pytest.mark.parametrize(
    ("changes", "words"),
    [
        ({"shape": (65,)}, "in one allocation"),
        ({"shape": (8,), "strides": (2,)}, "not contiguous"),
        ({"mask": object()}, "masked"),
    ],
)
def test_an_array_that_is_not_all_plain_bytes_is_refused(gpu, pair, changes, words):
    with pytest.raises(stile.InvalidArgument, match=words):
        pair.peer.put(CudaArray(gpu, noise(64), **changes), pair.at(0))


def test_what_the_cpu_would_have_to_touch_is_refused(gpu, pair):
    array = CudaArray(gpu, noise(64))
    with pytest.raises(stile.NotHostMemory):
        pair.peer.notify(array)
    with pytest.raises(stile.NotHostMemory):
        pair.origin.push(pair.target.address, [], notify=array)
    region = pair.target.register(array)
    with pytest.raises(stile.InvalidArgument, match="counters in host memory"):
        region.counter(0)
    with pytest.raises(stile.AccessDenied, match="GPU"):
        pair.peer.add(region.handle.at(0), 1).wait(60)


@pytest.mark.parametrize("by_default", [False, True])
def test_a_transfer_follows_its_event_or_the_current_stream(gpu, pair, monkeypatch, by_default):
    if by_default:
        cuda = types.SimpleNamespace(is_initialized=lambda: True, current_stream=lambda _: gpu)
        monkeypatch.setitem(sys.modules, "torch", types.SimpleNamespace(cuda=cuda))
    layer = CudaArray(gpu, noise(MIB))
    pages = stile.PagePool(layer, 4096)[[3, 1]]
    compute = gpu.fill_later(layer, 7)
    after = None if by_default else gpu.record_event()
    transfer = pair.origin.push(pair.target.address, [(pages, pair.at(0))], after=after)
    assert transfer.state is stile.TransferState.HELD
    compute()
    transfer.wait(60)
    assert (pair.memory[:8192] == 7).all()


def test_an_inbox_keeps_its_blocks_on_a_device(gpu, pair):
    slots = CudaArray(gpu, np.zeros(2 * MIB))
    inbox = stile.Inbox(pair.target, slots=2, block_bytes=MIB, memory=slots)
    stile.Outbox(pair.origin, pair.target.address).send(CudaArray(gpu, noise(MIB)), id=7).wait(60)
    with inbox.receive(timeout=60) as block:
        assert block.data.__cuda_array_interface__["data"][0] == slots.address + block.offset
        assert slots.read()[block.offset :][: len(block.data)] == noise(MIB).tobytes()


def engines_for(arrays):
    engines = TransferEngine(), TransferEngine()
    for engine, array in zip(engines, arrays):
        assert engine.initialize("127.0.0.1", "P2PHANDSHAKE", "tcp", "") == 0
        assert engine.register_memory(array.address, MIB) == 0
    return engines, f"127.0.0.1:{engines[1].get_rpc_port()}"


def test_mooncakes_calls_on_a_stream_follow_its_kernels_even_from_another_thread(gpu):
    here, there = arrays = CudaArray(gpu, noise(MIB)), CudaArray(gpu, np.zeros(MIB))
    (engine, _), peer = engines_for(arrays)
    stream, one = gpu.stream.value, (peer, here.address, there.address)
    compute = gpu.fill_later(here, 7)
    with ThreadPoolExecutor(1) as thread:  # It has no context.
        write = thread.submit(engine.transfer_write_on_cuda, *one, 8, stream)
        early = wait([write], timeout=0.2).done
        compute()
        assert write.result() is None and not early
    engine.batch_transfer_write_on_cuda(peer, [here.address], [there.address + 12], [4])
    gpu.fill_later(here, 9)()
    engine.transfer_read_on_cuda(*one, 10, stream)
    engine.batch_transfer_read_on_cuda(peer, [here.address + 11], [there.address + 11], [2], stream)
    assert list(here.read()[:14]) == [7] * 8 + [0, 0, 9, 0, 7, 9]
    with pytest.raises(RuntimeError, match="registered"):
        engine.transfer_write_on_cuda(*one, 3 * MIB, stream)
    assert engine.get_engine() is engine.get_engine()


def test_the_mooncake_engine_takes_device_pointers_and_says_when_they_cannot_be_freed(gpu):
    arrays = CudaArray(gpu, noise(MIB)), CudaArray(gpu, np.zeros(MIB))
    engines, peer = engines_for(arrays)
    assert engines[0].write_bytes_to_buffer(arrays[0].address, b"x", 1) < 0
    with pytest.raises(ValueError, match="on a GPU"):
        engines[0].read_bytes_from_buffer(arrays[0].address, 1)
    assert engines[0].transfer_sync_write(peer, arrays[0].address, arrays[1].address, MIB) == 0
    assert arrays[1].read() == noise(MIB).tobytes()

    gpu.set_health(STALLED)
    source = engines[0].allocate_managed_buffer(8)
    assert engines[0].transfer_sync_write(peer, source, arrays[1].address, 8) < 0
    assert engines[1].unregister_memory(arrays[1].address) < 0
    gpu.set_health(SOUND)


def test_nixl_moves_vram(gpu):
    arrays = CudaArray(gpu, noise(MIB)), CudaArray(gpu, np.zeros(MIB))
    sender, receiver = agents = nixl.nixl_agent("sender"), nixl.nixl_agent("receiver")
    for agent, array in zip(agents, arrays):
        agent.register_memory([(array.address, MIB, gpu.ordinal, "")], "VRAM")
    sender.add_remote_agent(receiver.get_agent_metadata())
    sides = [sender.get_xfer_descs([(each.address, MIB, gpu.ordinal)], "VRAM") for each in arrays]
    sender.transfer(handle := sender.initialize_xfer("WRITE", *sides, "receiver"))
    eventually(lambda: sender.check_xfer_state(handle) == "DONE")
    assert arrays[1].read() == noise(MIB).tobytes()

    # Back again as an engine would: scattered pages, with a notification, while a lane dies.
    rows = [np.array([(each.address, 4096, gpu.ordinal, 4096, 256)]) for each in arrays]
    here, there = map(sender.prep_xfer_dlist, ("", "receiver"), rows, ["VRAM"] * 2)
    order = np.random.default_rng(1).permutation(256)
    handle = sender.make_prepped_xfer("READ", here, range(256), there, order, b"read")
    sender.transfer(handle)
    sender.node.inject(stile.Fault.KILL, lane=0)
    eventually(lambda: receiver.check_remote_xfer_done("sender", b"read"))
    assert arrays[0].read() == noise(MIB).reshape(256, -1)[order].tobytes()
    eventually(lambda: sender.check_xfer_state(handle) == "DONE")
    for agent in agents:
        agent.close()


def test_a_rank_that_has_no_number_prefers_the_cards_of_its_gpu(isolated):
    if not isolated:
        return
    for rail in range(3):
        ip(f"link add rail{rail} type veth peer name switch{rail}")
        ip(f"addr add 10.9.{rail}.1/24 dev rail{rail}")
        ip(f"link set switch{rail} up")
        ip(f"link set rail{rail} up")
    lanes = [stile.Lane(f"%rail{rail}:0") for rail in range(3)]
    config = stile.Config(lanes=lanes, cards="rail0;rail1;rail2", insecure=True)

    def preferred():
        with stile.Node(config) as node:
            return [at for at, lane in enumerate(node.address.text.split(",")) if lane[0] != "+"]

    for name in ("LOCAL_RANK", "CUDA_VISIBLE_DEVICES"):
        os.environ.pop(name, None)
    assert preferred() == [0, 1, 2]
    while Gpu().ordinal != 1:
        pass
    assert preferred() == [1]
    assert ThreadPoolExecutor().submit(preferred).result() == [0, 1, 2]  # It has no context.
    for visible, rails in (("4,5", [2]), ("7,3,1", [0]), ("GPU-8932f937,GPU-5a1c", [0, 1, 2])):
        os.environ["CUDA_VISIBLE_DEVICES"] = visible
        assert preferred() == rails
    os.environ["LOCAL_RANK"] = "2"
    assert preferred() == [2]


def test_a_device_that_hangs_fails_its_puts_and_its_revocation(gpu, pair):
    region = pair.target.register(CudaArray(gpu, noise(64)))
    grant = region.grant([(0, 8)])
    gpu.set_health(STALLED)
    with pytest.raises(stile.DeviceFailed):
        pair.peer.put(b"stalled", grant.handle.at(0)).wait(60)
    for revoke in (grant.revoke, region.revoke):
        with pytest.raises(stile.DeviceFailed, match="may yet write"):
            revoke()
    gpu.set_health(SOUND)


@pytest.mark.parametrize("pulled", [False, True])
def test_what_a_hung_device_may_yet_write_is_not_freed_until_it_has(gpu, pair, capsys, pulled):
    array, other = CudaArray(gpu, noise(64)), CudaArray(gpu, noise(64))
    gpu.set_health(STALLED)
    with pytest.raises(stile.DeviceFailed):
        if pulled:
            pair.origin.pull(pair.target.address, [(array, pair.at(0))]).wait(60)
        else:
            with pair.target.register(array) as region:
                pair.peer.put(b"stalled", region.handle.at(0)).wait(60)
    kept = weakref.ref(array)
    del array
    gc.collect()
    assert kept() is not None
    assert "stay allocated" in capsys.readouterr().err

    gpu.set_health(SOUND)
    eventually(lambda: stile.PagePool(other, 64) and kept() is None)  # Each loan looks again.
