"""Memory on a CUDA device, and how Stile's copies are kept behind the caller's kernels."""

from __future__ import annotations

import contextlib
import ctypes
import math
import operator
import os
import sys
import time
from collections.abc import Iterable, Iterator
from typing import Any

from . import _core
from ._errors import DeviceFailed, InvalidArgument

LEGACY_STREAM = 1
LEAST_DEADLINE = 2.0  # It takes so long to find that a device has hung.
_RELAXED_CAPTURE = 2
_UNTIMED_EVENT = 2
_NOT_READY = 600
_LONGEST_NAP_SECONDS = 0.001
_NOT_INITIALIZED, _NO_CONTEXT = 3, 201  # The process, or the thread, has never used CUDA.


def driver() -> ctypes.CDLL | None:
    """The one that the application has loaded."""
    try:
        return ctypes.CDLL("libcuda.so.1", os.RTLD_NOLOAD)
    except OSError:
        return None


def memory_of(array: Any, any_order: bool) -> _core.Memory:
    """By its `__cuda_array_interface__`. It is not yet known to be on a device."""
    described = array.__cuda_array_interface__
    if described.get("mask") is not None or described["typestr"][1] in "OU":
        raise InvalidArgument("the array is masked, or does not hold plain data")
    item_bytes = int(described["typestr"][2:].partition("[")[0])
    shape, (address, read_only) = described["shape"], described["data"]
    axes = list(zip(described.get("strides") or (), shape))
    size_bytes = math.prod(shape) * item_bytes
    return _core.Memory.of_array(array, address, size_bytes, read_only, axes, item_bytes, any_order)


class _Health:
    """Raises DeviceFailed once a device has been hung for a deadline, in seconds."""

    def __init__(self, device: int | None, deadline: float) -> None:
        self._device, self._left = device, deadline - LEAST_DEADLINE
        self._found_at = math.inf

    def check(self) -> None:
        if self._device is None or not _core.device_has_hung(self._device):
            self._found_at = math.inf
            return
        now = time.monotonic()
        self._found_at = min(self._found_at, now)
        if not now - self._found_at < self._left:
            raise DeviceFailed(
                f"CUDA device {self._device} has failed, or has hung and not yet caught up"
            )


def finish_stream(stream: int | None, device: int | None, deadline: float = LEAST_DEADLINE) -> None:
    """Waits for what a library other than torch has queued there, for memory on that device."""
    if stream is None or (cuda := driver()) is None:
        return
    (health := _Health(device, deadline)).check()
    handle, event = ctypes.c_void_p(stream), ctypes.c_void_p()
    with _beside_captures(), _on(cuda, device):
        _core.check_outside_capture(stream)
        code = cuda.cuStreamQuery(handle)
        if code in (_NOT_INITIALIZED, _NO_CONTEXT) and stream == LEGACY_STREAM:
            return
        if code != _NOT_READY:
            return _check(code)
        # Another thread may never let the stream run empty.
        _check(cuda.cuEventCreate(ctypes.byref(event), _UNTIMED_EVENT))
        try:
            _check(cuda.cuEventRecord(event, handle))
            _await(cuda, event, health)
        finally:
            cuda.cuEventDestroy_v2(event)


def _await(cuda: ctypes.CDLL, event: ctypes.c_void_p, health: _Health) -> None:
    """Unlike the driver's own waits, it ends at Ctrl-C, and when the device is found hung."""
    began = time.monotonic()
    while (code := cuda.cuEventQuery(event)) == _NOT_READY:
        health.check()
        time.sleep(min((time.monotonic() - began) / 16, _LONGEST_NAP_SECONDS))
    _check(code)


def _check(code: int) -> None:
    if code != 0:
        raise DeviceFailed(f"the stream has failed with CUDA error {code}")


@contextlib.contextmanager
def _on(cuda: ctypes.CDLL, device: int | None) -> Iterator[None]:
    """The handles of the default streams name those of the thread's current context."""
    current, before, context = ctypes.c_int(-1), ctypes.c_void_p(), ctypes.c_void_p()
    cuda.cuCtxGetDevice(ctypes.byref(current))
    with contextlib.ExitStack() as undo:
        if device not in (None, current.value):
            _check(cuda.cuCtxGetCurrent(ctypes.byref(before)))
            _check(cuda.cuDevicePrimaryCtxRetain(ctypes.byref(context), device))
            undo.callback(cuda.cuDevicePrimaryCtxRelease_v2, device)
            undo.callback(cuda.cuCtxSetCurrent, before)
            _check(cuda.cuCtxSetCurrent(context))
        yield


@contextlib.contextmanager
def _beside_captures() -> Iterator[None]:
    """In a thread's usual mode, a wait spoils a graph that any other thread is capturing."""
    mode = ctypes.byref(ctypes.c_int(_RELAXED_CAPTURE))
    with contextlib.ExitStack() as undo:
        if (cuda := driver()) and cuda.cuThreadExchangeStreamCaptureMode(mode) == 0:
            undo.callback(cuda.cuThreadExchangeStreamCaptureMode, mode)
        yield


def _torch_stream(device: int) -> Any:
    torch: Any = sys.modules.get("torch")
    return torch.cuda.current_stream(device) if torch and torch.cuda.is_initialized() else None


def _record_event(stream: Any) -> object:
    _core.check_outside_capture(stream.cuda_stream)
    event: object = stream.record_event()
    return event


def check_outside_capture(described: dict[str, Any], device: int) -> None:
    """For a caller that gives its own event, which was probably recorded on one of these streams.

    The default streams cannot capture, and would answer for other threads' captures.
    """
    torch_stream = _torch_stream(device)
    if torch_stream is not None and torch_stream.cuda_stream > LEGACY_STREAM:
        _core.check_outside_capture(torch_stream.cuda_stream)
    if (stream := described.get("stream") or 0) > LEGACY_STREAM:
        _core.check_outside_capture(stream)


def finish_torch(device: int, deadline: float) -> None:
    """Waits for what torch has queued on its current stream."""
    if (stream := _torch_stream(device)) is None or (cuda := driver()) is None:
        return
    (health := _Health(device, deadline)).check()
    with _beside_captures(), _on(cuda, device):
        event = _record_event(stream)
        _await(cuda, ctypes.c_void_p(handle_of(event)), health)


def event_after_torch(devices: Iterable[int], deadline: float) -> object | None:
    """One that fires when torch's current streams have done what they have now."""
    first, *others = sorted(devices)
    for device in others:
        finish_torch(device, deadline)
    if (stream := _torch_stream(first)) is None:
        return None
    _Health(first, deadline).check()
    return _record_event(stream)


def handle_of(event: Any) -> int:
    """That of an event of torch or of CuPy, or the number itself. Zero stands for none."""
    if event is None:
        return 0
    names = ["cuda_event", "ptr"]
    if getattr(getattr(event, "device", None), "type", None) == "cuda":
        names.append("event_id")  # A `torch.Event`, which may be another kind of device's.
    handle = operator.index(next((getattr(event, it) for it in names if hasattr(event, it)), event))
    if not 0 < handle <= sys.maxsize:
        raise InvalidArgument("that is no CUDA event, or it has never been recorded")
    return handle


class DeviceView:
    """Bytes on a GPU, for `torch.as_tensor()` or `cupy.asarray()`. It keeps them where they are."""

    __slots__ = ("_memory",)

    def __init__(self, memory: _core.Memory):
        self._memory = memory

    def __len__(self) -> int:
        return self._memory.size_bytes

    @property
    def __cuda_array_interface__(self) -> dict[str, Any]:
        data = self._memory.address, self._memory.read_only
        return {"version": 3, "shape": (len(self),), "typestr": "|u1", "data": data}
