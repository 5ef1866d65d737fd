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
if sys.argv[1] != "none":
    faulthandler.enable()
file = os.memfd_create("region")
os.truncate(file, 4096)
node, mapping = stile.Node(), mmap.mmap(file, 0)
at = node.register(mapping).handle.at(0)
os.truncate(file, 0)
if sys.argv[1] == "disabled":
    assert disable()
try:
    node.connect(node.address).get(bytearray(8), at).wait(60)
except stile.OutOfBounds:
    print("survived", flush=True)
exec(sys.argv[2])
"""


@pytest.mark.parametrize("handler", ["none", "faulthandler", "disabled"])
@pytest.mark.parametrize(
    "cause, number",
    [
        ("ctypes.c_char.from_address(8).value", signal.SIGSEGV),
        ("mapping[0]", signal.SIGBUS),
        ("signal.raise_signal(signal.SIGBUS)", signal.SIGBUS),
    ],
)
def test_the_programs_own_faults_still_end_it(handler, cause, number):
    command = [sys.executable, "-c", _SCRIPT, handler, cause]
    ended = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert (ended.stdout, ended.returncode) == ("survived\n", -number), ended.stderr
    assert ("Fatal Python error" in ended.stderr) == (handler == "faulthandler")
