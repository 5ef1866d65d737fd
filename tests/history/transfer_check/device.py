"""With --cuda, Stile is given device addresses of the stand-in driver in place of each array.

The CPU faults on those. Their contents are the array's own, so the checks can still look there.
"""

import ctypes
import functools
import os
from typing import Any

from numpy.typing import NDArray

VARIABLE = "STILE_HISTORY_CUDA"


@functools.cache
def _driver() -> ctypes.CDLL:
    driver = ctypes.CDLL(os.environ[VARIABLE])
    driver.cuInit(0)
    driver.stand_in_map.argtypes = ctypes.c_void_p, ctypes.c_size_t
    driver.stand_in_map.restype = ctypes.c_uint64
    driver.stand_in_stamp.argtypes = ctypes.c_uint64, ctypes.c_void_p, ctypes.c_size_t
    driver.stand_in_unmap.argtypes = (ctypes.c_uint64,)
    return driver


class _OnDevice:
    def __init__(self, array: NDArray[Any], stamps: NDArray[Any] | None):
        self._array, self._stamps, self._driver = array, stamps, _driver()
        self._address = self._driver.stand_in_map(array.ctypes.data, array.nbytes)
        if stamps is not None:
            piece_bytes = array.nbytes // stamps.size
            self._driver.stand_in_stamp(self._address, stamps.ctypes.data, piece_bytes)
        self.__cuda_array_interface__ = array.__array_interface__ | {"data": (self._address, False)}

    def __del__(self) -> None:
        self._driver.stand_in_unmap(self._address)


def is_in_use() -> bool:
    return VARIABLE in os.environ


def lend(array: NDArray[Any], stamps: NDArray[Any] | None = None) -> object:
    """Each of the `stamps` gets the time at which the driver was given a copy to its piece."""
    return _OnDevice(array, stamps) if is_in_use() and array.size else array
