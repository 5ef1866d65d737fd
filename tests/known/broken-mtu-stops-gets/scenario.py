"""24 endpoints pull 256 KiB gets over links of 100 Mbit/s, and the fabric loses large packets.

The fallback is sound. In the control the fabric loses everything, which leaves the same bandwidth.
"""

from time import monotonic, sleep

from rig import CONTROL, FABRIC, LANES, Node, cut, network, shape, verdict

SECONDS = 50

network(2)
for lane in LANES:
    shape(1, lane, 100)
target, origin = Node("target", 0), Node("origin", 1)
gets = origin.flow("get", "get", target, 24, depth=4, size=256 << 10)
sleep(1.5)
began = monotonic()
cut(1, FABRIC, "" if CONTROL else "meta length > 1000")
sleep(SECONDS)
waits = [step.done - since for step, since in gets.waits() if step.done > began] or [SECONDS]
verdict(
    max(waits) > 3 or gets.failures(),
    f"{sum(wait > 3 for wait in waits)} of {len(waits)} waits were over 3 s, and the longest "
    f"{max(waits):.2f} s; {len(gets.failures())} endpoints failed",
)
