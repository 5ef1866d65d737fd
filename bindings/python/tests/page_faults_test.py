"""The handler that survives faults in regions leaves every other signal as it was."""

import signal
import subprocess
import sys

import pytest

_SCRIPT = """
from faulthandler import disable
import ctypes, faulthandler, mmap, os, resource, signal, sys, stile
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
for each in signal.SIGSEGV, signal.SIGBUS:
    signal.signal(each, signal.SIG_DFL)
if sys.argv[1] in ("faulthandler", "disabled"):
    faulthandler.enable()
file = os.memfd_create("region")
os.truncate(file, 4096)
node, mapping = stile.Node(), mmap.mmap(file, 0)
at = node.register(mapping).handle.at(0)
os.truncate(file, 0)
if sys.argv[1] == "disabled":
    assert disable()
if sys.argv[1] == "late":
    faulthandler.enable(all_threads=False)  # To read a running thread's stack would be a race.
if sys.argv[1] == "displaced":
    signal.signal(signal.SIGBUS, signal.SIG_DFL)
peer = node.connect(node.address)
try:
    eval(sys.argv[3]).wait(60)
except getattr(stile, sys.argv[4]):
    print("survived", flush=True)
exec(sys.argv[2])
"""


def run(
    handler: str, then: str, access: str = "peer.get(bytearray(8), at)", error: str = "OutOfBounds"
) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-c", _SCRIPT, handler, then, access, error]
    return subprocess.run(command, capture_output=True, text=True, timeout=120)


@pytest.mark.parametrize("handler", ["none", "faulthandler", "disabled", "late", "displaced"])
@pytest.mark.parametrize(
    "cause, number",
    [
        ("ctypes.c_char.from_address(8).value", signal.SIGSEGV),
        ("mapping[0]", signal.SIGBUS),
        ("signal.raise_signal(signal.SIGBUS)", signal.SIGBUS),
    ],
)
def test_the_programs_own_faults_still_end_it(handler, cause, number):
    ended = run(handler, cause)
    assert (ended.stdout, ended.returncode) == ("survived\n", -number), ended.stderr
    assert ("Fatal Python error" in ended.stderr) == (handler in ("faulthandler", "late"))


@pytest.mark.parametrize("access", ["put(b'bytes', at)", "get(bytearray(8), at)", "add(at, 1)"])
def test_a_peer_that_meets_a_protected_page_ends_no_process_with_faulthandler(access):
    source = f"""
import ctypes, faulthandler, mmap, stile
faulthandler.enable()
node, mapping = stile.Node(), mmap.mmap(-1, 4096)
at = node.register(mapping).handle.at(0)
assert ctypes.CDLL(None).mprotect(ctypes.byref(ctypes.c_char.from_buffer(mapping)), 4096, 0) == 0
try:
    node.connect(node.address).{access}.wait(60)
except (stile.OutOfBounds, stile.Cancelled):
    print("survived")
"""
    command = [sys.executable, "-c", source]
    ended = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert (ended.stdout, ended.returncode) == ("survived\n", 0), ended.stderr


@pytest.mark.parametrize(
    "write, error",
    [("peer.put(bytes(8), at)", "Cancelled"), ("peer.fetch_add(at, 1)", "OutOfBounds")],
)
def test_a_write_is_survived_though_faulthandler_came_later(write, error):
    ended = run("late", "", write, error)
    assert (ended.stdout, ended.returncode) == ("survived\n", 0), ended.stderr


def test_a_get_is_survived_though_the_program_has_displaced_the_handler():
    ended = run("displaced", "")
    assert (ended.stdout, ended.returncode) == ("survived\n", 0), ended.stderr


def test_a_late_faulthandler_never_hears_of_a_peers_fault():
    """Its report would read the stacks of running threads, which can itself crash."""
    ended = run("late", "")
    assert (ended.stdout, ended.returncode) == ("survived\n", 0), ended.stderr
    assert "Fatal Python error" not in ended.stderr
