"""Waiting for a node's drain, in steps, so that signal handlers can run."""

from __future__ import annotations

from . import _core, _waiting
from ._errors import Timeout


def await_drain(node: _core.Node, timeout: float | None) -> None:
    awaited: str | None = None

    def is_drained(seconds: float) -> bool:
        nonlocal awaited
        return (awaited := node.drain(seconds)) is None

    if not _waiting.block(is_drained, timeout):
        raise Timeout(f"after {timeout} s {awaited}")
