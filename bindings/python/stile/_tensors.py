"""Getting a DLPack capsule whose bytes are a tensor's values."""

import sys
from typing import Any

from . import _cuda
from ._errors import InvalidArgument, NotHostMemory

# DLPack's numbers for ordinary memory, and for host memory that CUDA or ROCm has pinned.
_HOST_DEVICES = (1, 3, 11)
# Those for a CUDA device's memory, and for what CUDA manages.
_CUDA_DEVICES = (2, 13)


def is_tensor(buffer: object) -> bool:
    return hasattr(buffer, "__dlpack__") or is_of_torch(buffer, "UntypedStorage")


def is_of_torch(buffer: object, kind: str = "Tensor") -> bool:
    return isinstance(buffer, getattr(sys.modules.get("torch"), kind, ()))


def is_torch_memory(buffer: object) -> bool:
    return is_of_torch(buffer) or is_of_torch(buffer, "UntypedStorage")


def export(tensor: Any) -> tuple[object, bool]:
    """Its capsule, and whether that is CUDA's. Raises unless it can be used in place."""
    try:
        if is_of_torch(tensor, "UntypedStorage"):
            torch = sys.modules["torch"]
            tensor = torch.empty(0, dtype=torch.uint8, device=tensor.device).set_(tensor)
        kind = tensor.__dlpack_device__()[0]
        is_cuda = kind in _CUDA_DEVICES and _cuda.driver() is not None
        if is_cuda or kind in _HOST_DEVICES:
            if not is_of_torch(tensor):
                return newest_capsule(tensor), is_cuda
            tensor = _plain(tensor)
            return _cuda_capsule(tensor) if is_cuda else newest_capsule(tensor), is_cuda
    except (BufferError, RuntimeError, ValueError) as refusal:
        raise will_not_lend(refusal) from refusal
    raise on_device(tensor)


def newest_capsule(tensor: Any, **how: int) -> object:
    """Only one of DLPack 1 can say whether its memory may be written."""
    try:
        return tensor.__dlpack__(max_version=(1, 0), copy=False, **how)
    except TypeError:
        return tensor.__dlpack__(**how)


def _cuda_capsule(tensor: Any) -> object:
    """torch exports only from its current device. With -1 it orders none of its streams."""
    with sys.modules["torch"].cuda.device(tensor.device):
        return newest_capsule(tensor, stream=-1)


def require_plain(tensor: Any) -> None:
    """Raises BufferError for one of torch whose bytes are not its values, or are not there."""
    if tensor.is_conj():
        raise BufferError("it is conjugated lazily; pass tensor.resolve_conj(), which is a copy")
    if tensor.is_neg():
        raise BufferError("it is negated lazily; pass tensor.resolve_neg(), which is a copy")
    end_bytes = (tensor.storage_offset() + tensor.numel()) * tensor.element_size()
    # With a stride of zero it is refused later, as not contiguous.
    if hasattr(tensor, "untyped_storage") and tensor.numel() > 0:
        if end_bytes > tensor.untyped_storage().nbytes() and not _is_broadcast(tensor):
            raise BufferError("its storage has been freed or shrunk")
        if tensor.data_ptr() == tensor.storage_offset() * tensor.element_size():
            raise BufferError("it has no storage; if it wraps another tensor, pass that")


def _plain(tensor: Any) -> Any:
    require_plain(tensor)
    # A view of our own keeps the storage, even if `tensor.data` or `set_()` points the caller's
    # tensor elsewhere. Nor does it record gradients, which would keep torch from exporting it.
    return tensor.detach()


def _is_broadcast(tensor: Any) -> bool:
    return any(step == 0 and size > 1 for step, size in zip(tensor.stride(), tensor.shape))


def will_not_lend(refusal: Exception) -> InvalidArgument:
    return InvalidArgument(f"the tensor will not lend its memory: {refusal}")


def on_device(buffer: object) -> NotHostMemory:
    return NotHostMemory(
        f"this {type(buffer).__name__} is neither in host memory nor on a GPU of this process's "
        "CUDA driver; copy it to a CPU buffer (pinned, if you like) and pass that"
    )
