"""Memory from the real PyTorch, NumPy 2 and PyArrow. `./dev torch` runs these."""

import copy
import mmap
import sys
from multiprocessing.reduction import ForkingPickler
from multiprocessing.shared_memory import SharedMemory

import numpy as np
import pyarrow
import pytest
import stile
import torch
from buffers_test import array_over, assert_locked_while_in_use, every_use
from stile import nixl
from support import MIB, noise
from torch.multiprocessing.reductions import StorageWeakRef


class Forwarding:
    """Offers an array through DLPack 1 alone."""

    def __init__(self, values):
        self.__dlpack__ = values.__dlpack__
        self.__dlpack_device__ = values.__dlpack_device__


class OwnKindOfMapping(mmap.mmap):
    pass


def test_torch_tensors_are_used_in_place(pair):
    source = torch.randn(4, 16, 32).to(torch.bfloat16)
    cache = torch.zeros(8, 16, 32, dtype=torch.bfloat16, requires_grad=True)
    pair.peer.put(source[1:], pair.target.register(cache[2:5]).handle.at(0)).wait()
    assert torch.equal(cache[2:5], source[1:]) and not cache[:2].any() and not cache[5:].any()
    for unusable in (source.transpose(0, 1), torch.zeros(4, device="meta"), source.to_sparse()):
        with pytest.raises(stile.InvalidArgument):
            pair.peer.put(unusable, pair.at(0))


@pytest.mark.parametrize(
    "over",
    [
        lambda data: Forwarding(np.frombuffer(data, np.uint8)),
        lambda data: pyarrow.array(np.frombuffer(data, np.uint8)),
    ],
)
def test_a_read_only_tensor_is_sent_but_never_written(pair, over):
    data = noise(8).tobytes()
    for write in list(every_use(pair, over(data)))[:4]:
        with pytest.raises(stile.InvalidArgument, match="read-only"):
            write()
    pair.peer.put(over(data), pair.at(0)).wait()
    assert pair.memory[:8].tobytes() == data == noise(8).tobytes()


def shrunk():
    whole = torch.zeros(1024)
    whole.untyped_storage().resize_(64)
    return whole


@pytest.mark.parametrize(
    "make, words",
    [
        (lambda: torch.tensor([1 + 2j]).conj().imag, "negated"),
        (lambda: torch.tensor([1 + 2j]).conj(), "conjugate"),
        (lambda: torch.zeros(1).expand(8), "contiguous"),
        (lambda: torch._efficientzerotensor(8), "storage"),
        (shrunk, "shrunk"),
    ],
)
def test_a_tensor_whose_bytes_are_not_its_values_is_refused(pair, make, words):
    for use in every_use(pair, make()):
        with pytest.raises(stile.InvalidArgument, match=words):
            use()


@pytest.mark.parametrize("view", [lambda it: it.permute(1, 0, 2), torch.Tensor.untyped_storage])
def test_a_permuted_cache_or_its_storage_is_written_in_place(pair, view):
    cache = torch.zeros(2, 4, 4, dtype=torch.bfloat16)
    pair.peer.put(noise(64), pair.target.register(view(cache)).handle.at(0)).wait()
    assert np.array_equal(cache.view(torch.uint8).flatten().numpy(), noise(64))


@pytest.mark.parametrize(
    "repoint", [torch.Tensor.set_, lambda tensor: setattr(tensor, "data", torch.zeros(1))]
)
def test_a_storage_in_use_outlives_its_tensors_move_to_another(pair, repoint):
    tensor = torch.zeros(MIB)
    storage = StorageWeakRef(tensor.untyped_storage())
    with pair.target.register(tensor):
        repoint(tensor)
        assert not storage.expired()
    assert storage.expired()


def test_offsets_in_a_narrow_tensor_are_refused_for_a_large_pool(pair):
    pool = mmap.mmap(-1, 5 << 30, flags=mmap.MAP_PRIVATE)
    wrapped = torch.tensor([131_075], dtype=torch.int32) * 32768
    with pytest.raises(stile.InvalidArgument, match="wrapped"):
        pair.peer.put_pages(pool, pair.at(0), wrapped, [0], 1)


@pytest.mark.parametrize("kind", [mmap.mmap, OwnKindOfMapping])
@pytest.mark.parametrize("flags", [mmap.MAP_SHARED, mmap.MAP_PRIVATE])
@pytest.mark.parametrize(
    "over",
    [
        lambda mapping: torch.frombuffer(mapping, dtype=torch.uint8)[8:],
        lambda mapping: torch.frombuffer(mapping, dtype=torch.uint8).numpy(),
        lambda mapping: torch.frombuffer(mapping, dtype=torch.uint8).untyped_storage(),
        lambda mapping: torch.from_numpy(array_over(mapping)),
        lambda mapping: torch.from_dlpack(array_over(mapping)),
        lambda mapping: np.from_dlpack(torch.from_numpy(array_over(mapping))),
        lambda mapping: Forwarding(array_over(mapping)),
    ],
)
def test_the_mapping_under_a_tensor_in_use_cannot_be_closed(pair, over, flags, kind):
    mapping = kind(-1, 4096, flags=flags)
    assert_locked_while_in_use(pair, over(mapping), mapping.close)


def test_a_function_may_put_a_tensor_over_shared_memory_and_return(pair, monkeypatch):
    monkeypatch.setattr(sys, "unraisablehook", lambda _: None)  # It complains that it cannot close.

    def filled_with(byte):
        shared = SharedMemory(create=True, size=MIB)
        shared.unlink()
        shared.buf[:] = byte * MIB
        return shared

    def send():
        shared = filled_with(b"a")
        return pair.peer.put(torch.frombuffer(shared.buf, dtype=torch.uint8), pair.at(0))

    pair.origin.inject(stile.Fault.STALL)
    sent, following = send(), filled_with(b"b")
    pair.origin.clear_faults()
    sent.wait()
    following.close()
    assert set(pair.memory[:MIB].tobytes()) == set(b"a")


def test_a_tensor_over_a_released_block_keeps_its_bytes() -> None:
    with stile.Node() as node:
        inbox, outbox = stile.Inbox(node, 1, 8), stile.Outbox(node, node.address)
        for value in 1, 2:
            outbox.send(torch.full((8,), value, dtype=torch.uint8))
        with inbox.receive(10) as block:
            tensor = torch.frombuffer(block.data, dtype=torch.uint8)
        with pytest.raises(stile.Timeout, match="kept by arrays or views"):
            inbox.receive(0.1)
        assert tensor.tolist() == [1] * 8
        del tensor
        assert inbox.receive(10).data[0] == 2


def test_a_slice_of_a_tensor_with_no_storage_is_refused(pair):
    with pytest.raises(stile.InvalidArgument, match="will not lend"):
        pair.peer.put(torch._efficientzerotensor((4, 16))[1], pair.at(0))


MOVES = [
    lambda it: it.resize_(4 * MIB),
    lambda it: it.untyped_storage().resize_(0),
    lambda it: torch.ones(4 * MIB, out=it[:0]),
    lambda it: it.share_memory_(),
    ForkingPickler.dumps,  # As a queue does.
]


@pytest.mark.parametrize("move", MOVES)
@pytest.mark.parametrize("view", [lambda it: it, lambda it: it[8:], torch.Tensor.untyped_storage])
def test_a_storage_cannot_move_until_its_last_borrower_has_gone(pair, view, move):
    tensor = torch.zeros(1024)
    address = tensor.data_ptr()
    borrowers = [pair.target.register(view(tensor)), stile.PagePool(view(tensor), 8)]
    for _ in range(2):
        with pytest.raises((RuntimeError, BufferError), match="not resizable|Stile is using"):
            move(tensor.detach())
        assert tensor.data_ptr() == address
        getattr(borrowers.pop(), "revoke", lambda: None)()
    move(tensor)
    assert tensor.untyped_storage().data_ptr() != address


def test_a_tensor_under_an_array_in_use_cannot_be_shared(pair):
    tensor = torch.zeros(1024)
    assert_locked_while_in_use(pair, tensor.numpy(), tensor.share_memory_)
    assert not tensor.untyped_storage().resizable()


def test_a_tensor_in_use_can_be_sent_to_another_process_if_it_is_shared_already(pair):
    tensor = torch.zeros(1024).share_memory_()
    address = tensor.data_ptr()
    with pair.target.register(tensor):
        ForkingPickler.dumps(tensor)
        assert tensor.data_ptr() == address and torch.equal(copy.deepcopy(tensor), tensor)


def test_a_tensor_that_nixl_has_registered_cannot_move():
    with nixl.nixl_agent("owner") as agent:
        descs = agent.register_memory([tensor := torch.zeros(1024)])
        with pytest.raises(BufferError):
            tensor.share_memory_()
        agent.deregister_memory(descs)
        tensor.share_memory_()


def test_an_array_cannot_be_resized_under_one_that_was_made_by_dlpack(pair):
    values = np.zeros(4096, np.uint8)
    with pair.target.register(np.from_dlpack(values)), pytest.raises(ValueError, match="resize"):
        values.resize(MIB, refcheck=False)
