"""Says, once for each, which of a caller's arguments have no effect."""

import functools
import logging

log = logging.getLogger("stile.nixl")


@functools.cache
def needless(argument: str, why: str) -> None:
    """For a hint whose purpose Stile serves anyway."""
    log.info("Stile does not need %s: %s", argument, why)


@functools.cache
def unmet(argument: str, why: str) -> None:
    """For one whose purpose is not served."""
    log.warning("Stile ignores %s: %s", argument, why)
