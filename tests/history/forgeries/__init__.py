"""Each forgery falsifies one detail of a real history, and names the rule that must object."""

from . import contents, damage, deadlines, errors  # noqa: F401 (they add forgeries)
from . import congestion, mishaps, widths  # noqa: F401
from .forger import CONGESTED_FORGERIES, FORGERIES, WIDE_FORGERIES, Forger  # noqa: F401
