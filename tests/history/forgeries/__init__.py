"""Each forgery falsifies one detail of a real history, and names the rule that must object."""

from . import contents, damage, deadlines, errors, holds, mishaps  # noqa: F401 (they add forgeries)
from .forger import CONGESTED_FORGERIES, FORGERIES, Forger  # noqa: F401
