"""Chooses a port that no engine on this host has had lately.

The port is the engine's name, and senders refuse the addresses of a dead process of the same name.
The kernel's own choice repeats after about a hundred starts. So a file, which the user's engines
share, has the time at which each port was last chosen. A race for it does no harm.
"""

import contextlib
import os
import socket
import time
from collections.abc import Iterator

_FILE = "/dev/shm/stile-engine-ports-{uid}"
_TIME_BYTES = 4
_MOST_DRAWS = 64


def choose() -> int | None:
    """None if it cannot tell. Another process may yet take the port first."""
    flags = os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW | os.O_NONBLOCK
    with contextlib.suppress(OSError), contextlib.ExitStack() as undo:
        file = os.open(_FILE.format(uid=os.geteuid()), flags, 0o600)
        undo.callback(os.close, file)
        if (status := os.fstat(file)).st_uid != os.geteuid() or status.st_nlink != 1:
            return None
        chosen_at: dict[int, int] = {}
        for _ in range(_MOST_DRAWS):
            port = _bind(0)
            chosen_at[port] = int.from_bytes(os.pread(file, _TIME_BYTES, port * _TIME_BYTES))
            if not chosen_at[port]:
                break
        port = min(chosen_at, key=chosen_at.__getitem__)
        now = int(time.time()) % (1 << 8 * _TIME_BYTES)
        os.pwrite(file, now.to_bytes(_TIME_BYTES), port * _TIME_BYTES)
        return port
    return None


def free_among(ports: range) -> Iterator[int]:
    """For a range, whose ports are tagged, and so need not be fresh."""
    for port in ports:
        try:
            _bind(port)
        except OSError:
            continue
        yield port


def _bind(port: int) -> int:
    """The kernel knows which ports are free, and which are reserved. This socket never listens."""
    with socket.socket() as probe:
        if port:
            probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        probe.bind(("", port))
        return int(probe.getsockname()[1])
