"""A pool of many mappings, as PyTorch's expandable segments are. On the stand-in of tests/cuda."""

import ctypes
import types
from typing import Any

import pytest
import stile
from cuda_test import STAND_IN, Gpu

pytestmark = pytest.mark.skipif(not STAND_IN, reason="STILE_STAND_IN_CUDA names no driver")
PIECE = 4096


def pool_of(gpu: Gpu, layout: bytes) -> Any:
    gpu.cuda.stand_in_map_in_pieces.restype = ctypes.c_uint64
    address = gpu.cuda.stand_in_map_in_pieces(gpu.ordinal, layout, ctypes.c_size_t(PIECE))
    described = {"shape": (len(layout) * PIECE,), "typestr": "|u1", "data": (address, False)}
    return types.SimpleNamespace(__cuda_array_interface__=described | {"version": 3})


def test_one_page_costs_the_same_however_many_mappings_there_are(pair: Any) -> None:
    pool = pool_of(gpu := Gpu(), b"#" * 1000)
    before = gpu.cuda.stand_in_pointer_queries(gpu.ordinal)
    pair.peer.put_pages(pool, pair.at(0), [500 * PIECE], [0], PIECE).wait(60)
    assert gpu.cuda.stand_in_pointer_queries(gpu.ordinal) - before < 20


def test_a_hole_is_refused_when_it_is_used(pair: Any) -> None:
    pool = pool_of(Gpu(), b"# #")
    with pytest.raises(stile.InvalidArgument, match="no memory"):
        pair.peer.put_pages(pool, pair.at(0), [PIECE], [0], PIECE)
    with pytest.raises(stile.InvalidArgument, match="one allocation"):
        pair.peer.put(pool, pair.at(0))
    with pytest.raises(stile.InvalidArgument, match="one allocation"):
        pair.target.register(pool)
