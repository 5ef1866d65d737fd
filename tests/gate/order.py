"""The order in which a stage's tests start. It is the same in every run.

Left to itself CTest goes by the last run's times, or in a fresh clone by suites. Either way, all
the tests that keep several threads busy would run at once.
"""

import re
import zlib

# Some of these take half a minute or more, and must not start last.
LONG = re.compile(
    r"""history\. | install\. | python\. | sim\. | chaos\. | fabric_model\.Model\.
    | hostile\.BoundTimed\. | libfabric\.Fence\. | registry\.Restores\. | starvation\.RunningOut
    | known\.(broken-mtu|few-descriptors|siege|uneven-crowd|whole-crowd) | \./dev""",
    re.VERBOSE,
)
# A sanitizer's tests take longer, so they are spread over only so much of the stage.
SANITIZED_PART = 0.8


def place(test):
    """A key to sort by.

    The widest go first: CTest gives each core that comes free to the first test that it is enough
    for, so later they would wait until the end.
    """
    lot = zlib.crc32(test.name.encode()) * (SANITIZED_PART if test.name.endswith("san)") else 1)
    return -test.properties.get("PROCESSORS", 1), not LONG.match(test.name), lot
