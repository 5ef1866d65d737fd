"""Finding the bytes of a Python object, without copying them."""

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
        # For some of NumPy's element types, the buffer protocol does not say what they hold.
        if getattr(getattr(buffer, "dtype", None), "hasobject", False):
            raise InvalidArgument("the array holds Python objects, not plain data")
        memory = _core.Memory.of_buffer(buffer)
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
        raise InvalidArgument(
            f"this {type(buffer).__name__} is read-only: it can be the source of a put, "
            "or be registered with Rights.READ alone"
        )
    return memory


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
    return _core.Memory.of_tensor(capsule)


def _on_device(buffer: Buffer) -> NotHostMemory:
    return NotHostMemory(
        f"this {type(buffer).__name__} is on a GPU or another device, and Stile moves host "
        "memory only; copy it to a CPU buffer (pinned, if you like) and pass that"
    )
