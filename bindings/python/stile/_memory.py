"""Finding the bytes of a Python object, without copying them."""

import contextlib
import mmap
import operator
import sys
from collections.abc import Sequence
from typing import Any, TypeAlias

from . import _core, _cuda, _storages, _tensors
from ._errors import InvalidArgument, NotHostMemory
from ._mappings import mapping_under

Buffer: TypeAlias = Any
"""Contiguous memory, of the host or of a CUDA device.

Anything with the buffer protocol, DLPack or `__cuda_array_interface__`, or a torch storage.
"""


def memory_at(address: int, size_bytes: int, *, read_only: bool = False) -> memoryview:
    """A buffer for a pointer with a size. Keep that memory allocated while Stile uses it."""
    address, size_bytes = operator.index(address), operator.index(size_bytes)
    if not 0 <= address <= address + size_bytes <= sys.maxsize:
        raise InvalidArgument(f"there can be no {size_bytes} bytes at address {address:#x}")
    memory: Buffer = _core.Memory.at(address, size_bytes, bool(read_only))
    return memoryview(memory)


def borrow_from_host(buffer: Buffer) -> _core.Memory:
    """For a message, which the CPU copies."""
    if (memory := borrow(buffer, writable=False)).device is not None:
        raise NotHostMemory("a notification cannot be on a GPU")
    return memory


def borrow(
    buffer: Buffer, *, writable: bool, any_order: bool = False, wait: bool = True
) -> _core.Memory:
    """The result keeps `buffer` alive.

    With `any_order` its axes may be permuted, which suits callers that go by offsets into memory.
    With `wait`, the kernels that are queued for an array on a GPU are finished first.
    """
    memory = _find(buffer, any_order)
    if writable and memory.read_only:
        del memory  # A traceback must not keep the caller from closing it.
        raise InvalidArgument(
            f"this {type(buffer).__name__} is read-only, or does not say that it may be written: "
            "it can be the source of a put, or be registered with Rights.READ alone"
        )
    if wait and memory.device is not None:
        finish_kernels(buffer, memory.device)
    return memory


def finish_kernels(array: Buffer, device: int, deadline: float = _cuda.LEAST_DEADLINE) -> None:
    """Waits for what is queued for the array now. Its stream may differ at each use."""
    described = array.__cuda_array_interface__ if _is_cuda_array(array) else {}
    if _tensors.is_torch_memory(array):
        _cuda.finish_torch(device, deadline)
    elif "stream" in described or described.get("version", 0) >= 3:
        _cuda.finish_stream(described.get("stream"), device, deadline)
    else:
        if _tensors.is_tensor(array):
            _tensors.export(array)  # Its maker puts the legacy stream behind its own.
        _cuda.finish_stream(_cuda.LEGACY_STREAM, device, deadline)


def check_outside_capture(array: Buffer, device: int) -> None:
    """Raises InvalidArgument if its kernels are being captured in a graph, and not run."""
    is_described = _is_cuda_array(array) and not _tensors.is_torch_memory(array)
    _cuda.check_outside_capture(array.__cuda_array_interface__ if is_described else {}, device)


def _find(buffer: Buffer, any_order: bool) -> _core.Memory:
    if _core.has_buffer(buffer) and (_core.is_plain_buffer(buffer) or not _lends_otherwise(buffer)):
        return _borrow_buffer(buffer, any_order)
    if _is_cuda_array(buffer):
        return _on_its_device(_cuda.memory_of(buffer, any_order), buffer)
    if _tensors.is_torch_memory(buffer):
        return _borrow_from_torch(buffer, any_order)
    if _tensors.is_tensor(buffer):
        return _borrow_tensor(buffer, any_order)
    raise TypeError(
        f"expected memory, such as bytes, a NumPy array or a tensor, not {type(buffer).__name__}"
    )


def _lends_otherwise(buffer: Buffer) -> bool:
    has_other_ways = _tensors.is_tensor(buffer) or _is_cuda_array(buffer)
    return has_other_ways and not _is_of_numpy(buffer) and not lends_buffer(buffer)


def lends_buffer(buffer: Buffer) -> bool:
    """The arrays of CuPy and JAX have the buffer protocol, and refuse it on a GPU."""
    try:
        memoryview(buffer).release()
    except (BufferError, RuntimeError, TypeError, ValueError):
        return False
    return True


def _borrow_buffer(buffer: Buffer, any_order: bool) -> _core.Memory:
    memory = _core.Memory.of_buffer(buffer, any_order)
    if _core.is_plain_buffer(buffer):
        return memory
    if _holds_objects(buffer.obj if isinstance(buffer, memoryview) else buffer):
        raise InvalidArgument("the array holds Python objects, not plain data")
    return _with_its_owners(memory, buffer)


def _is_cuda_array(buffer: Buffer) -> bool:
    """Unlike an older DLPack capsule, that interface says whether it may be written."""
    return not _tensors.is_of_torch(buffer) and hasattr(buffer, "__cuda_array_interface__")


def _holds_objects(buffer: Buffer) -> bool:
    """The buffer protocol does not tell, for some types of NumPy and of ctypes."""
    if _is_of_ctypes(buffer):
        return _has_object_field(type(buffer))
    return bool(getattr(getattr(buffer, "dtype", None), "hasobject", False))


def _has_object_field(kind: type) -> bool:
    if element := getattr(kind, "_type_", None):  # A letter for a simple type.
        return _has_object_field(element) if hasattr(kind, "_length_") else bool(element == "O")
    fields = (field for each in kind.__mro__ for field in vars(each).get("_fields_", ()))
    return any(_has_object_field(field[1]) for field in fields)


def _with_its_owners(memory: _core.Memory, buffer: Buffer) -> _core.Memory:
    """Borrows what the buffer is a view of too, so that it cannot be closed or resized.

    `np.ndarray(buffer=...)` refers to its source without borrowing it. A SharedMemory that is
    dropped would then unmap the array's bytes, and the next mapping would take their place.
    """
    seen = [buffer]
    while (buffer := _viewed_by(buffer)) is not None and not any(buffer is it for it in seen):
        seen.append(buffer)
        if isinstance(buffer, mmap.mmap) and buffer.closed:
            raise InvalidArgument("the mapping that this is a view of has been closed")
        if _tensors.is_of_torch(buffer):  # As under `tensor.numpy()`.
            memory = memory.keeping(_storages.lock(buffer))
            if not _storages.holds(buffer, memory):
                raise InvalidArgument("the tensor that this is a view of has moved its bytes")
        elif not isinstance(buffer, memoryview) and not _is_of_numpy(buffer):
            with contextlib.suppress(InvalidArgument):  # It may be a link that lends nothing.
                memory = memory.keeping(_core.Memory.of_buffer(buffer, True))
    last = seen[-1]
    if _is_of_numpy(last) and last.flags.owndata:
        with contextlib.suppress(InvalidArgument):  # Its type may be one that is never lent.
            memory = memory.keeping(_core.Memory.of_buffer(last, True))
        return memory
    return memory if type(last) in (bytes, bytearray, mmap.mmap) else _with_its_mapping(memory)


def _with_its_mapping(memory: _core.Memory) -> _core.Memory:
    mapping = mapping_under(memory)
    return memory if mapping is None else memory.keeping(_core.Memory.of_buffer(mapping))


def _viewed_by(view: Buffer) -> Buffer | None:
    if _is_of_numpy(view):
        return view.base
    if type(view).__name__ == "PyCapsule":
        return _array_behind(view)
    if _is_of_ctypes(view):
        if view._b_base_ is not None:  # It is a field or an element.
            return view._b_base_
        kept = view._objects.values() if isinstance(view._objects, dict) else [view._objects]
        # The first is left by from_buffer(), and the second by np.ctypeslib.as_ctypes().
        views = (each for each in kept if isinstance(each, memoryview))
        return next(views, getattr(view, "__keep", None))
    with contextlib.suppress(BufferError, TypeError, ValueError), memoryview(view) as lent:
        if lent.obj is not view:
            return lent.obj
    return getattr(view, "base", None)  # As in Cython's views, and NumPy's stride tricks.


def _array_behind(capsule: object) -> Buffer | None:
    """If it is of DLPack, and NumPy made it."""
    array: Any = getattr(sys.modules.get("numpy"), "ndarray", None)
    if not hasattr(array, "__dlpack__"):
        return None
    sample = array(1)
    for known in (_tensors.newest_capsule(sample), sample.__dlpack__()):
        if (exporter := _core.exporter_of(capsule, sample, known)) is not None:
            return exporter
    return None


def _is_of_numpy(buffer: Buffer) -> bool:
    return hasattr(type(buffer), "__array_finalize__")


def _is_of_ctypes(buffer: Buffer) -> bool:
    return hasattr(buffer, "_b_base_")


def _on_its_device(memory: _core.Memory, buffer: Buffer) -> _core.Memory:
    if (memory := memory.located()).device is None and memory.size_bytes > 0:
        raise _tensors.on_device(buffer)
    return memory


def _borrow_from_torch(tensor: Any, any_order: bool) -> _core.Memory:
    try:
        locks = [_storages.lock(tensor)]
    except RuntimeError as refusal:  # It has no storage.
        raise _tensors.will_not_lend(refusal) from refusal
    try:
        return _borrow_tensor(tensor, any_order, locks)
    finally:
        locks.clear()  # A traceback must not keep the caller from moving it.


def _borrow_tensor(tensor: Any, any_order: bool, locks: Sequence[_core.Memory] = ()) -> _core.Memory:
    capsule, is_cuda = _tensors.export(tensor)
    of_torch = _tensors.is_torch_memory(tensor)
    array = None if of_torch or is_cuda else _array_behind(capsule)
    # torch has no read-only tensors, and NumPy puts none in a capsule that cannot say so.
    memory = _core.Memory.of_tensor(capsule, any_order, of_torch or array is not None)
    for lock in locks:
        memory = memory.keeping(lock)
    if is_cuda:
        return _on_its_device(memory, tensor)
    return _with_its_mapping(memory) if array is None else _with_its_owners(memory, array)
