"""Lets an engine that imports `nixl` or `mooncake.engine` use Stile, with no change to it.

    export PYTHONPATH=$(python -m stile.compat)${PYTHONPATH:+:$PYTHONPATH}
"""

from pathlib import Path


def folder() -> Path:
    """Where those two packages are. Nothing imports them until it is on the path."""
    return Path(__file__).resolve().with_name("site-packages")
