"""Finding the bytes of a Python object, without copying them."""

import contextlib
import mmap
import sys
from typing import Any, TypeAlias

from . import _core
from ._errors import InvalidArgument, NotHostMemory

Buffer: TypeAlias = Any
"""Contiguous host memory: anything with the buffer protocol, or a DLPack tensor."""

# DLPack's numbers for ordinary memory, and for host memory that CUDA or ROCm has pinned.
_HOST_DEVICES = (1, 3, 11)


def borrow(buffer: Buffer, *, writable: bool) -> _core.Memory:
    """The result keeps `buffer` alive."""
    if _core.has_buffer(buffer):
        memory = _core.Memory.of_buffer(buffer)
        if type(buffer) not in (bytes, bytearray):
            if _holds_objects(buffer.obj if isinstance(buffer, memoryview) else buffer):
                raise InvalidArgument("the array holds Python objects, not plain data")
            memory = _with_its_owners(memory, buffer)
    elif hasattr(buffer, "__dlpack__"):
        memory = _borrow_tensor(buffer)
    elif hasattr(buffer, "__cuda_array_interface__"):
        raise _on_device(buffer)
    else:
        raise TypeError(
            "expected memory, such as bytes, a NumPy array or a CPU tensor, "
            f"not {type(buffer).__name__}"
        )
    if writable and memory.read_only:
        del memory  # A traceback must not keep the caller from closing it.
        raise InvalidArgument(
            f"this {type(buffer).__name__} is read-only: it can be the source of a put, "
            "or be registered with Rights.READ alone"
        )
    return memory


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
        if not isinstance(buffer, memoryview) and not _is_of_numpy(buffer):
            with contextlib.suppress(InvalidArgument):  # It may be a link that lends nothing.
                memory = memory.keeping(_core.Memory.of_buffer(buffer))
    return memory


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
    return _core.exporter_of(capsule, sample, sample.__dlpack__())


def _is_of_numpy(buffer: Buffer) -> bool:
    return hasattr(type(buffer), "__array_finalize__")


def _is_of_ctypes(buffer: Buffer) -> bool:
    return hasattr(buffer, "_b_base_")


def _borrow_tensor(tensor: Any) -> _core.Memory:
    try:
        on_host = tensor.__dlpack_device__()[0] in _HOST_DEVICES
        # torch will not export a tensor that records gradients. This is the same memory.
        plain = tensor.detach() if getattr(tensor, "requires_grad", False) else tensor
        capsule = plain.__dlpack__() if on_host else None
    except (BufferError, RuntimeError, ValueError) as refusal:
        raise InvalidArgument(f"the tensor will not lend its memory: {refusal}") from refusal
    if not on_host:
        raise _on_device(tensor)
    return _with_its_owners(_core.Memory.of_tensor(capsule), capsule)


def _on_device(buffer: Buffer) -> NotHostMemory:
    return NotHostMemory(
        f"this {type(buffer).__name__} is on a GPU or another device, and Stile moves host "
        "memory only; copy it to a CPU buffer (pinned, if you like) and pass that"
    )
