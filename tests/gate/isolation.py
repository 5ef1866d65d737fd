"""Gives a test a network namespace of its own, with nothing in it but loopback.

A test that stops a node expects its port to stay free, for a restart or to refuse dials. On a
shared loopback the kernel may give that port to another test.
"""

import functools
import subprocess

_UNSHARE = ("unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "isolated")


@functools.cache
def wrapper() -> tuple[str, ...]:
    """What to put before a command. It is empty for a user who may not make namespaces."""
    if subprocess.run([*_UNSHARE, "true"], capture_output=True, check=False).returncode == 0:
        return _UNSHARE
    print("Without root the tests share loopback, and one may take a port that another freed.")
    return ()
