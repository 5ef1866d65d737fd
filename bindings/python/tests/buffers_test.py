"""Which objects count as memory, and how long they are kept."""

import array
import ctypes
import gc
import mmap
import os
import pickle
import struct
import weakref

import numpy as np
import pytest
import stile
from support import MIB, eventually, noise, run_program


class Tensor:
    """Offers an array through DLPack alone, as torch does."""

    def __init__(self, values, device=1):
        self.values = values
        self.device = device

    def __dlpack__(self):
        assert self.device != 2, "a GPU tensor must not even be exported"
        return self.values.__dlpack__()

    def __dlpack_device__(self):
        return self.device, 0


class CudaArray:
    __cuda_array_interface__ = {"shape": (8,), "typestr": "|u1", "data": (0x7F00000000, False)}


class Either(ctypes.Union):
    _fields_ = [("number", ctypes.c_uint64), ("object", ctypes.py_object)]


class Nested(ctypes.Structure):
    _fields_ = [("inner", Either * 2)]


class Packed(ctypes.Structure):
    _pack_ = 1
    _fields_ = [("object", ctypes.py_object)]


class Derived(Nested):
    _fields_ = [("number", ctypes.c_uint64)]


class Plain(ctypes.Union):
    _fields_ = [("O", ctypes.c_uint64 * 8), ("bits", ctypes.c_uint8, 3)]


def every_use(pair, buffer):
    yield lambda: pair.target.register(buffer)
    yield lambda: pair.peer.get(buffer, pair.at(0))
    yield lambda: pair.peer.get_batch([(buffer, pair.at(0))])
    yield lambda: pair.peer.get_pages(buffer, pair.at(0), [0], [0], 1)
    yield lambda: pair.peer.put(buffer, pair.at(0))
    yield lambda: pair.peer.put_batch([(buffer, pair.at(0))])
    yield lambda: pair.peer.put_pages(buffer, pair.at(0), [0], [0], 1)


@pytest.mark.parametrize(
    "make",
    [
        lambda: bytearray(64),
        lambda: memoryview(bytearray(100))[3:67],
        lambda: array.array("d", [0] * 8),
        lambda: mmap.mmap(-1, 64),
        lambda: (ctypes.c_uint16 * 32)(),
        Plain,
        lambda: np.zeros((2, 4, 4), np.float16),
        lambda: np.zeros(8, "datetime64[s]"),
        lambda: np.zeros(8, [("Only", "u8")]),
        lambda: Tensor(np.zeros((4, 1, 4), np.float32)),
        lambda: Tensor(np.zeros((3, 8), np.int64)[1:2], device=3),
    ],
)
def test_a_peer_writes_straight_into_any_contiguous_buffer(pair, make):
    buffer = make()
    handle = pair.target.register(buffer).handle
    assert handle.size_bytes == 64
    pair.peer.put(noise(64), handle.at(0)).wait()
    own = buffer.values if isinstance(buffer, Tensor) else buffer
    assert (own.tobytes() if isinstance(own, np.ndarray) else bytes(own)) == noise(64).tobytes()


@pytest.mark.parametrize(
    "buffer, kind, words",
    [
        (np.zeros(8)[::2], stile.InvalidArgument, "contiguous"),
        (np.zeros(8)[::-1], stile.InvalidArgument, "contiguous"),
        (np.zeros((2, 3)).T[1:], stile.InvalidArgument, "contiguous"),
        (Tensor(np.zeros((2, 3)).T[1:]), stile.InvalidArgument, "contiguous"),
        (np.array([None, None]), stile.InvalidArgument, "Python objects"),
        (np.zeros(2, [("a", "u8"), ("b", "O")]), stile.InvalidArgument, "Python objects"),
        (np.zeros(2, [("at", "M8[s]"), ("b", "O")]), stile.InvalidArgument, "Python objects"),
        (np.zeros(2, [("a:b", "O")]), stile.InvalidArgument, "Python objects"),
        (Either(), stile.InvalidArgument, "Python objects"),
        (memoryview(Either()), stile.InvalidArgument, "Python objects"),
        (Nested(), stile.InvalidArgument, "Python objects"),
        ((Packed * 2)(), stile.InvalidArgument, "Python objects"),
        (Derived(), stile.InvalidArgument, "Python objects"),
        (Tensor(np.zeros(8), device=2), stile.NotHostMemory, "GPU"),
        (CudaArray(), stile.NotHostMemory, "GPU"),
        ("text", TypeError, "not str"),
        (0x7F00000000, TypeError, "not int"),
        ([1, 2], TypeError, "not list"),
        (None, TypeError, "not NoneType"),
    ],
)
def test_what_is_not_plain_host_memory_is_refused_with_the_reason(pair, buffer, kind, words):
    for use in every_use(pair, buffer):
        with pytest.raises(kind, match=words):
            use()


@pytest.mark.parametrize("wrap", [np.asarray, Tensor])
def test_permuted_memory_is_used_by_offsets_but_never_moved_whole(pair, wrap):
    values = np.zeros((2, 4, 8), np.uint8)
    permuted = wrap(values.transpose(1, 0, 2))
    pair.peer.put(noise(64), pair.target.register(permuted).handle.at(0)).wait()
    assert values.tobytes() == noise(64).tobytes()
    pair.peer.put_pages(permuted, pair.at(0), [8], [0], 16).wait()
    assert np.array_equal(pair.memory[:16], noise(64)[8:24])
    for move in (pair.peer.put, pair.peer.get):
        with pytest.raises(stile.InvalidArgument, match="contiguous in row-major"):
            move(permuted, pair.at(0))


def test_a_pointer_with_a_size_is_a_buffer(pair):
    values = np.zeros(64, np.uint8)
    region = pair.target.register(stile.memory_at(values.ctypes.data, 64))
    pair.peer.put(noise(64), region.handle.at(0)).wait()
    region.revoke()
    assert np.array_equal(values, noise(64))
    with pytest.raises(stile.InvalidArgument, match="read-only"):
        pair.peer.get(stile.memory_at(values.ctypes.data, 64, read_only=True), pair.at(0))
    for address, size in [(0, 8), (8, 8), (-1, 8), (8, -1), (values.ctypes.data, 1 << 60)]:
        with pytest.raises(stile.InvalidArgument, match="address"):
            stile.memory_at(address, size)


def test_offsets_that_may_have_wrapped_are_refused(pair):
    pool = mmap.mmap(-1, 5 << 30, flags=mmap.MAP_PRIVATE)
    wrapped = np.array([131_075], np.int32) * np.int32(32768)
    with pair.target.register(pool) as region:
        for offsets in (wrapped, list(wrapped)):
            with pytest.raises(stile.InvalidArgument, match="wrapped"):
                pair.peer.put_pages(b"x", region.handle.at(0) + 0, [0], offsets, 1)
            with pytest.raises(stile.InvalidArgument, match="wrapped"):
                pair.peer.get_pages(pool, pair.at(0), offsets, [0], 1)
    pair.peer.put_pages(b"x", pair.at(0), np.int32([0]), np.int32([7]), 1).wait()
    assert pair.memory[7] == ord("x") and pool[3 * 32768] == 0


def test_no_error_shows_a_secret(pair):
    handle, key = pair.region.handle, stile.ClusterKey(b"k" * 32)
    secrets = str(handle.key), f"{handle.key:x}", "k" * 32
    mistakes = [
        lambda: pair.peer.put_pages(b"x", handle.at(0), np.zeros((1, 1), int), [0], 1),
        lambda: pair.peer.put_pages(b"x", handle.at(0), [[0]], [0.5], 1),
        lambda: pair.peer.put(b"x", handle.at(-1)),
        lambda: pair.peer.put(b"x", handle.at(1 << 40)).wait(),
        lambda: pair.peer.add(handle.at(0), 1, release="yes"),
        lambda: pair.target.publish("\udc80", handle),
        lambda: stile.RegionHandle.parse(f"{handle} "),
        lambda: stile.RegionHandle.parse(f"{handle}\udc80"),
        lambda: str(stile.RegionHandle(handle.key, -1, handle.rights)),
        lambda: key.save("a\0"),
    ]
    for mistake in mistakes:
        with pytest.raises((stile.Error, TypeError, ValueError)) as raised:
            mistake()
        assert not any(secret in str(raised.value) for secret in secrets)
    assert not any(secret in repr([handle, handle.at(0), key]) for secret in secrets)


def test_a_closed_mapping_is_refused(pair):
    with mmap.mmap(-1, 8) as closed:
        pass
    for use in every_use(pair, closed):
        with pytest.raises(stile.InvalidArgument, match="closed"):
            use()


@pytest.mark.parametrize("buffer", [b"constant", np.frombuffer(b"constant", np.uint8)])
def test_read_only_memory_can_be_sent_and_read_but_never_written(pair, buffer):
    uses = list(every_use(pair, buffer))
    for write in uses[:4] + [lambda: pair.target.register(buffer, stile.Rights.ATOMIC)]:
        with pytest.raises(stile.InvalidArgument, match="read-only"):
            write()
    for read in uses[4:]:
        read().wait()
    copy = bytearray(8)
    pair.peer.get(copy, pair.target.register(buffer, stile.Rights.READ).handle.at(0)).wait()
    assert copy == b"constant"


@pytest.mark.parametrize("wrap", [np.asarray, Tensor])
def test_a_region_keeps_its_buffer_until_it_is_revoked(pair, wrap):
    values = np.zeros(MIB, np.uint8)
    alive = weakref.ref(values)
    region = pair.target.register(wrap(values))
    del values
    gc.collect()
    pair.peer.put(b"x", region.handle.at(0)).wait()
    assert alive()[0] == ord("x")
    region.revoke()
    assert alive() is None


def test_a_region_that_nobody_refers_to_stays_open(pair):
    handle = pair.target.register(bytearray(8)).handle
    gc.collect()
    pair.peer.add(handle.at(0), 1).wait()


@pytest.mark.parametrize("wrap", [np.asarray, Tensor])
def test_an_ignored_operation_keeps_its_buffer_until_it_has_finished(pair, wrap):
    values = noise(MIB).copy()
    alive = weakref.ref(values)
    pair.origin.inject(stile.Fault.STALL)
    pair.peer.put(wrap(values), pair.at(0))
    del values
    flushed = pair.peer.flush()
    assert alive() is not None
    pair.origin.clear_faults()
    eventually(flushed.done)
    assert alive() is None
    assert np.array_equal(pair.memory[:MIB], noise(MIB))


def test_a_buffer_in_use_cannot_be_resized(pair):
    buffer = bytearray(8)
    with pair.target.register(buffer), pytest.raises(BufferError):
        buffer.extend(b"more")
    buffer.extend(b"more")


def array_over(owner):
    """Unlike np.frombuffer(), this does not keep its owner from being closed or resized."""
    return np.ndarray(len(owner), np.uint8, buffer=owner)


def assert_locked_while_in_use(pair, view, change):
    for use in every_use(pair, view):
        pair.origin.inject(stile.Fault.STALL)
        using = use()
        with pytest.raises(BufferError):
            change()
        pair.origin.clear_faults()
        using.revoke() if isinstance(using, stile.Region) else using.wait()
    change()


@pytest.mark.parametrize(
    "view",
    [
        lambda values: values,
        lambda values: values[8:].view(np.uint64).reshape(1, -1),
        lambda values: values.view("datetime64[s]"),
        lambda values: memoryview(values[8:])[8:],
        lambda values: np.frombuffer(memoryview(values), np.uint8),
        lambda values: np.lib.stride_tricks.as_strided(values, (8, 8), (8, 1)),
        lambda values: (ctypes.c_uint8 * 64).from_buffer(values),
        lambda values: ctypes.c_uint64.from_buffer(values),
        lambda values: Plain.from_buffer(values).O,
        np.ctypeslib.as_ctypes,
        pickle.PickleBuffer,
        lambda values: (ctypes.c_uint8 * 64).from_address(values.ctypes.data + 8),
        lambda values: stile.memory_at(values.ctypes.data, 64),
    ],
)
def test_the_mapping_under_a_view_in_use_cannot_be_closed(pair, view):
    mapping = mmap.mmap(-1, 4096)
    assert_locked_while_in_use(pair, view(array_over(mapping)), mapping.close)


def test_the_file_under_a_memmap_in_use_cannot_be_closed(pair, tmp_path):
    values = np.memmap(tmp_path / "file", np.uint8, "w+", shape=4096)
    assert_locked_while_in_use(pair, values[8:], values.base.close)


def test_the_bytearray_under_an_array_in_use_cannot_be_resized(pair):
    owner = bytearray(64)
    assert_locked_while_in_use(pair, array_over(owner), lambda: owner.extend(bytes(MIB)))


def test_the_mapping_under_a_tensor_in_use_cannot_be_closed(pair):
    mapping = mmap.mmap(-1, 4096)
    assert_locked_while_in_use(pair, Tensor(array_over(mapping)), mapping.close)


def test_nor_that_under_an_array_that_came_through_dlpack(pair):
    mapping = mmap.mmap(-1, 4096)
    values = np.from_dlpack(array_over(mapping))
    with pair.target.register(values[8:], stile.Rights.READ), pytest.raises(BufferError):
        mapping.close()
    mapping.close()


class ForeignTensor(Tensor):
    """As with torch, its capsule is not NumPy's, and its context is no Python object."""

    def __dlpack__(self):
        data, self.shape = self.values.ctypes.data, ctypes.c_int64(self.values.nbytes)
        fields = data, 1, 0, 1, 1, 8, 1, ctypes.addressof(self.shape), 0, 0, 12345, 0
        self.managed = ctypes.create_string_buffer(struct.pack("PiiiBBHPPQPP", *fields))
        kind = ctypes.PYFUNCTYPE(ctypes.py_object, *[ctypes.c_void_p] * 3)
        return kind(("PyCapsule_New", ctypes.pythonapi))(self.managed, b"dltensor", None)


def test_the_context_of_another_makers_tensor_is_left_alone(pair):
    tensor = ForeignTensor(noise(4096))
    pair.peer.put(tensor, pair.at(0)).wait()
    assert np.array_equal(pair.memory[:4096], noise(4096))


def test_a_tensor_that_cannot_say_whether_it_is_read_only_is_never_written(pair):
    constant = np.frombuffer(bytes(8), np.uint8)
    for write in list(every_use(pair, ForeignTensor(constant)))[:4]:
        with pytest.raises(stile.InvalidArgument, match="read-only"):
            write()


def test_the_mapping_under_another_makers_tensor_cannot_be_closed(pair):
    mapping = mmap.mmap(-1, 4096)
    tensor = ForeignTensor(array_over(mapping))
    with pair.target.register(tensor, stile.Rights.READ), pytest.raises(BufferError):
        mapping.close()


def test_a_call_that_raises_does_not_keep_the_mapping_open(pair):
    def assert_let_go(use):
        with pytest.raises((stile.Error, TypeError)), mmap.mmap(-1, 8) as mapping:
            use(array_over(mapping))

    assert_let_go(lambda view: pair.peer.put_batch([(view, pair.at(0)), (view, None)]))
    assert_let_go(lambda view: pair.peer.put_pages(view, pair.at(0), [0, 8], [0, 0], 1))
    with pytest.raises(stile.InvalidArgument), mmap.mmap(-1, 8, prot=mmap.PROT_READ) as mapping:
        pair.peer.get(array_over(mapping), pair.at(0))
    pair.origin.close()
    pair.target.close()
    for index, _ in enumerate(every_use(pair, None)):
        assert_let_go(lambda view: list(every_use(pair, view))[index]())


def test_a_view_of_a_closed_mapping_is_refused(pair):
    with mmap.mmap(-1, 8) as mapping:
        uses = list(every_use(pair, array_over(mapping)))
    for use in uses:
        with pytest.raises(stile.InvalidArgument, match="closed"):
            use()


def test_a_views_finalizer_may_close_its_mapping(pair):
    mapping = mmap.mmap(-1, 8)
    values = array_over(mapping)
    weakref.finalize(values, mapping.close)
    with pair.target.register(values):
        del values
    assert mapping.closed


@pytest.mark.parametrize("maker", ["np.asarray", "ForeignTensor"])
def test_a_function_may_put_an_array_over_shared_memory_and_return(pair, maker):
    run_program(
        f"""
        import sys, numpy as np, stile
        from multiprocessing.shared_memory import SharedMemory
        sys.path.append({os.path.dirname(__file__)!r})
        from buffers_test import ForeignTensor
        sys.unraisablehook = lambda _: None  # SharedMemory complains that it cannot close.

        def filled_with(byte):
            shared = SharedMemory(create=True, size={MIB})
            shared.unlink()
            shared.buf[:] = byte * {MIB}
            return shared

        def send():
            shared = filled_with(b"a")
            block = {maker}(np.ndarray({MIB}, np.uint8, buffer=shared.buf))
            return peer.put(block, stile.RemoteAddress({pair.at(0).key}, 0))

        node = stile.Node()
        node.inject(stile.Fault.STALL)
        peer = node.connect("{pair.target.address}")
        sent, following = send(), filled_with(b"b")
        node.clear_faults()
        sent.wait()
        """
    )
    assert set(pair.memory[:MIB].tobytes()) == set(b"a")


def test_a_buffer_may_use_the_endpoint_as_it_dies(pair):
    for _ in range(100):
        values = np.zeros(8, np.uint8)
        weakref.finalize(values, pair.peer.add, pair.at(64), 1)
        pair.peer.put(values, pair.at(0))
    del values
    pair.peer.flush().wait()
    pair.peer.flush().wait()
    assert pair.region.counter(64) == 100
