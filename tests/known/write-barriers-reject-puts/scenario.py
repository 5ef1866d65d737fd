"""A receiver write-protects its region, and its own handler opens each page that is written.

A peer puts. In the control the region is not protected.
"""

import ctypes
import mmap
from pathlib import Path

import stile
from rig import CONTROL, sh, verdict

sh("cc -shared -fPIC -x c - -o barrier.so", stdin=Path(__file__).with_name("barrier.c").read_text())
barrier = ctypes.CDLL("./barrier.so")
barrier.install()
memory = mmap.mmap(-1, 1 << 20, mmap.MAP_PRIVATE)
receiver = stile.Node(stile.Config(movers=False))
region = receiver.register(memory)
if not CONTROL:
    assert barrier.protect(ctypes.byref(ctypes.c_char.from_buffer(memory)), len(memory)) == 0
try:
    stile.Node().connect(receiver.address).put(bytes(1000), region.handle.at(0)).wait(30)
except stile.Error as error:
    verdict(True, f"the put gave {error}")
verdict(False, "the put succeeded")
