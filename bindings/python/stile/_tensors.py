"""Getting a DLPack capsule whose bytes are a tensor's values."""

import sys
from typing import Any

from ._errors import InvalidArgument, NotHostMemory

# DLPack's numbers for ordinary memory, and for host memory that CUDA or ROCm has pinned.
_HOST_DEVICES = (1, 3, 11)


def is_tensor(buffer: object) -> bool:
    return hasattr(buffer, "__dlpack__") or is_of_torch(buffer, "UntypedStorage")


def is_of_torch(buffer: object, kind: str = "Tensor") -> bool:
    return isinstance(buffer, getattr(sys.modules.get("torch"), kind, ()))


def export(tensor: Any) -> object:
    """Raises unless it is in host memory, and can be used in place."""
    try:
        if is_of_torch(tensor, "UntypedStorage"):
            torch = sys.modules["torch"]
            tensor = torch.empty(0, dtype=torch.uint8, device=tensor.device).set_(tensor)
        if tensor.__dlpack_device__()[0] in _HOST_DEVICES:
            return newest_capsule(_plain(tensor) if is_of_torch(tensor) else tensor)
    except (BufferError, RuntimeError, ValueError) as refusal:
        raise InvalidArgument(f"the tensor will not lend its memory: {refusal}") from refusal
    raise on_device(tensor)


def newest_capsule(tensor: Any) -> object:
    """Only one of DLPack 1 can say whether its memory may be written."""
    try:
        return tensor.__dlpack__(max_version=(1, 0), copy=False)
    except TypeError:
        return tensor.__dlpack__()


def _plain(tensor: Any) -> Any:
    """Refuses what torch exports although the bytes are not the values, or are not there."""
    if tensor.is_neg():
        raise BufferError("it is negated lazily; pass tensor.resolve_neg(), which is a copy")
    end_bytes = (tensor.storage_offset() + tensor.numel()) * tensor.element_size()
    # With a stride of zero it is refused later, as not contiguous.
    if hasattr(tensor, "untyped_storage") and tensor.numel() > 0:
        if end_bytes > tensor.untyped_storage().nbytes() and not _is_broadcast(tensor):
            raise BufferError("its storage has been freed or shrunk")
    # A view of our own keeps the storage, even if `tensor.data` or `set_()` points the caller's
    # tensor elsewhere. Nor does it record gradients, which would keep torch from exporting it.
    return tensor.detach()


def _is_broadcast(tensor: Any) -> bool:
    return any(step == 0 and size > 1 for step, size in zip(tensor.stride(), tensor.shape))


def on_device(buffer: object) -> NotHostMemory:
    return NotHostMemory(
        f"this {type(buffer).__name__} is on a GPU or another device, and Stile moves host "
        "memory only; copy it to a CPU buffer (pinned, if you like) and pass that"
    )
