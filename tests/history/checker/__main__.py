"""python3 -m checker DIRECTORY judges a kept history again."""

import sys
from pathlib import Path

from . import load, report

sys.exit(report(load(Path(sys.argv[1]))))
