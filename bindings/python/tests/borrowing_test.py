"""A buffer is borrowed before more of its owner's code runs, and stays where it is."""

import array
import ctypes
import gc
import mmap
import pickle
import subprocess
import sys
import types

import numpy as np
import pytest
import stile
from support import noise


@pytest.mark.parametrize(
    "view",
    [
        lambda it: it,
        lambda it: it[8:],
        memoryview,
        np.asmatrix,
        np.ctypeslib.as_ctypes,
        (ctypes.c_uint8 * 64).from_buffer,
        lambda it: types.SimpleNamespace(
            __dlpack__=it.__dlpack__, __dlpack_device__=it.__dlpack_device__
        ),
        lambda it: np.lib.stride_tricks.as_strided(it, (8, 8), (8, 1)),
        pickle.PickleBuffer,
    ],
)
@pytest.mark.filterwarnings("ignore::PendingDeprecationWarning")
def test_an_array_cannot_be_resized_under_its_region(pair, view):
    values = np.zeros(4096, np.uint8)
    region = pair.target.register(view(values))
    with pytest.raises(ValueError, match="cannot resize"):
        values.resize(1 << 20, refcheck=False)
    region.revoke()
    del region
    values.resize(1 << 20, refcheck=False)


@pytest.mark.parametrize(
    "view",
    [
        lambda it: it,
        lambda it: it[1],
        memoryview,
        np.ctypeslib.as_array,
        lambda it: np.frombuffer(it, np.uint8),
        (ctypes.c_uint8 * 64).from_buffer,
    ],
)
def test_nor_can_a_buffer_of_ctypes(pair, view) -> None:
    resize, kind = ctypes.resize, ctypes.c_uint8 * 2048 * 2
    values = kind()
    regions = [pair.target.register(view(values)) for _ in range(2)]
    resize(kind(), 1 << 20)
    while regions:
        with pytest.raises(BufferError, match="cannot be resized"):
            resize(values, 1 << 20)
        regions.pop().revoke()
    resize(values, 1 << 20)


class Tensor:
    """It lends memory by DLPack, and does not say whose."""

    def __init__(self, values) -> None:
        first = ctypes.cast(values, ctypes.POINTER(ctypes.c_uint8))
        self._array = np.ctypeslib.as_array(first, [8])

    def __dlpack__(self, **options):
        return self._array.__dlpack__(**options)

    def __dlpack_device__(self):
        return self._array.__dlpack_device__()


@pytest.mark.parametrize(
    "view",
    [
        lambda values: ctypes.pointer(values).contents,
        lambda values: (ctypes.c_uint8 * 8).from_address(ctypes.addressof(values) + 4088),
        lambda values: stile.memory_at(ctypes.addressof(values), 4096),
        Tensor,
    ],
    ids=["pointer", "from_address", "memory_at", "tensor"],
)
def test_nor_one_that_was_given_by_its_address(pair, view) -> None:
    values = (ctypes.c_uint8 * 4096)()
    region = pair.target.register(view(values), stile.Rights.READ)
    with pytest.raises(BufferError, match="cannot be resized"):
        ctypes.resize(values, 1 << 20)
    region.revoke()
    ctypes.resize(values, 1 << 20)


def test_each_pair_of_a_generator_is_taken_before_its_next_step(pair):
    there = bytearray(3)
    region = pair.target.register(there)

    def pairs():
        reused = []
        for at in range(3):
            reused[:] = bytes([at + 1]), region.handle.at(at)
            yield reused

    pair.origin.push(pair.target.address, pairs()).wait(60)
    assert there == b"\1\2\3"


def nameless_view_of(mapping):
    return stile.memory_at(np.frombuffer(mapping, np.uint8).ctypes.data, len(mapping))


@pytest.mark.parametrize("frozen", [False, True])
def test_a_new_mapping_is_found_whatever_else_has_changed(pair, frozen):
    reference = [mmap.mmap]  # As another thread holds while it makes a mapping.
    elsewhere = bytearray(8)
    pair.target.register(nameless_view_of(elsewhere)).revoke()
    mapping = reference.pop()(-1, 4096)
    if frozen:
        gc.freeze()
    try:
        region = pair.target.register(nameless_view_of(mapping))
    finally:
        gc.unfreeze()
    with pytest.raises(BufferError):
        mapping.close()
    region.revoke()


def test_nothing_is_got_into_a_mapping_that_is_read_only(pair):
    mapping = mmap.mmap(-1, 64, access=mmap.ACCESS_READ)
    with pytest.raises(stile.InvalidArgument, match="read-only"):
        pair.peer.get(nameless_view_of(mapping), pair.at(0))


@pytest.mark.parametrize("container", [memoryview, iter, lambda it: array.array("B", it)])
def test_offsets_that_may_have_wrapped_are_refused_in_any_container(pair, container):
    offsets = container(np.array([20], np.uint8) * np.uint8(16))
    with pytest.raises(stile.InvalidArgument, match="8 bits"):
        pair.peer.put_pages(noise(1024), pair.at(0), offsets, [0], 16)


_FROZEN_FIRST = """
import gc, mmap, sys, numpy as np

def main(local):
    gc.freeze()
    import stile
    node = stile.Node()
    for mapping in local, kept[0]["deep"]:
        node.register(stile.memory_at(np.frombuffer(mapping, np.uint8).ctypes.data, 8))
        try:
            mapping.close()
            sys.exit("it was closed under its region")
        except BufferError:
            pass

kept = [{"deep": mmap.mmap(-1, 4096)}]
main(mmap.mmap(-1, 4096))
"""


def test_a_mapping_is_found_that_was_frozen_before_the_import():
    subprocess.run([sys.executable, "-c", _FROZEN_FIRST], check=True, timeout=120)


@pytest.mark.parametrize("container", [list, iter, np.array, lambda it: memoryview(np.array(it))])
def test_a_mask_is_not_taken_for_offsets(pair, container):
    with pytest.raises(TypeError, match="mask"):
        pair.peer.put_pages(noise(64), pair.at(0), container([False, True]), [0, 8], 8)
