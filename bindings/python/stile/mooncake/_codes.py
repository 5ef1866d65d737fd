"""From exceptions to Mooncake's return codes."""

from __future__ import annotations

import functools
from collections.abc import Callable
from typing import NamedTuple, ParamSpec

from .. import Error
from ._running import NotRegistered, Overlap, log

_Arguments = ParamSpec("_Arguments")
_CODES: dict[type[Error], int] = {NotRegistered: -3, Overlap: -7}


class LastStep(NamedTuple):
    """What a call leaves to `on_error`, if its caller must not lose the result to an interrupt."""

    take: Callable[[], int]
    undo: Callable[[], object]


def on_error(
    code: int,
) -> Callable[[Callable[_Arguments, int | LastStep]], Callable[_Arguments, int]]:
    """A call that fails logs the reason, and returns `code` unless a more exact one exists.

    A signal handler can raise whenever a call returns. So only the outermost frame can be sure
    to undo what its caller will not hear of, and a call that has a last step must be outermost.
    """

    def decorate(call: Callable[_Arguments, int | LastStep]) -> Callable[_Arguments, int]:
        @functools.wraps(call)
        def coded(*arguments: _Arguments.args, **keywords: _Arguments.kwargs) -> int:
            try:
                if not isinstance(step := call(*arguments, **keywords), LastStep):
                    return step
                try:
                    return step.take()
                except BaseException:
                    step.undo()
                    raise
            except Error as error:
                log.error("%s failed: %s", call.__name__.lstrip("_"), str(error))
                return code and _CODES.get(type(error), code)

        return coded

    return decorate
