"""What a buffer's bytes mean, in words that are the same whichever library holds them."""

import re
import sys

from . import _core
from ._memory import Buffer

_KINDS = {"i": "int", "u": "uint", "f": "float", "c": "complex"}
_KIND_OF_FORMAT = {
    letter: kind
    for kind, letters in {"i": "bhilqn", "u": "cBHILQN", "f": "efd", "b": "?"}.items()
    for letter in letters
} | {"Zf": "c", "Zd": "c"}
_OTHER_ORDER = ">" if sys.byteorder == "little" else "<"


def type_of(buffer: Buffer) -> tuple[str, list[int]]:
    """The name of its elements' type, as NumPy gives it, and its shape. "" if it does not say."""
    if hasattr(buffer, "dtype") and hasattr(buffer, "shape"):
        name = str(buffer.dtype)
        if not hasattr(buffer.dtype, "isnative"):  # Such as "torch.float16".
            name = re.findall(r"\w+", name)[-1]
        return "" if name.startswith("|V") else name, list(buffer.shape)
    if described := getattr(buffer, "__cuda_array_interface__", None):
        text = described["typestr"]
        return _name(text[0], text[1], int(text[2:].partition("[")[0])), list(described["shape"])
    if not _core.has_buffer(buffer):
        return "", []
    try:
        with memoryview(buffer) as view:
            kind = _KIND_OF_FORMAT.get(view.format.lstrip("@=<>"), "")
            return _name(view.format[0], kind, view.itemsize), list(view.shape or ())
    except (BufferError, RuntimeError, TypeError, ValueError):  # It lends by DLPack alone.
        return "", []


def _name(order: str, kind: str, size_bytes: int) -> str:
    if kind not in _KINDS:
        return "bool" if kind == "b" else ""
    if order == _OTHER_ORDER and size_bytes > 1:
        return f"{order}{kind}{size_bytes}"
    return f"{_KINDS[kind]}{8 * size_bytes}"
