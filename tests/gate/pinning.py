"""Gives a test cores of its own. CTest hands them out, and this program, put before it, pins it.

Debian's CTest ignores PROCESSOR_AFFINITY, since it is built without the patched libuv.
"""

import json
import os
import re
import sys

# They go in blocks, because CTest's search for a fit takes factorial time in their number.
CORES_IN_A_BLOCK = 8
WRAPPER = [sys.executable, "-B", os.path.abspath(__file__)]


def blocks():
    cores = sorted(os.sched_getaffinity(0))
    count = max(1, len(cores) // CORES_IN_A_BLOCK)
    return [cores[len(cores) * at // count : len(cores) * (at + 1) // count] for at in range(count)]


def describe_machine(folder):
    """Returns the path of what CTest calls a resource specification."""
    resources = {"cores": [{"id": str(at)} for at in range(len(blocks()))]}
    path = (folder / "resources.json").resolve()
    path.write_text(json.dumps({"version": {"major": 1, "minor": 0}, "local": [resources]}))
    return path


def claim(cores):
    """A test's RESOURCE_GROUPS. It may be given fewer, on a machine that has no more."""
    return f"{min(-(-cores // CORES_IN_A_BLOCK), len(blocks()))},cores:1"


if __name__ == "__main__":
    groups = range(int(os.environ["CTEST_RESOURCE_GROUP_COUNT"]))
    grants = (os.environ[f"CTEST_RESOURCE_GROUP_{group}_CORES"] for group in groups)
    granted = [int(re.match(r"id:(\d+)", grant)[1]) for grant in grants]
    os.sched_setaffinity(0, [core for at in granted for core in blocks()[at]])
    os.execvp(sys.argv[1], sys.argv[1:])
