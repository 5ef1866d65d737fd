"""A peer is known by its first lane, and restarts on it. A write fails, and the error is read.

The new whole name is used. Then a block goes by the lane, and a fenced add by the name.
In the control the write that fails is left out.
"""

from fabric import Origin, Target
from rig import CONTROL, network, verdict

network(2)
origin, old = Origin(1), Target("old", 0, "10.0.0.1:7000", 8000)
lane = origin.insert(old.lanes[0])
origin.write(lane, old)
old.kill()
new = Target("new", 0, "10.0.0.1:7000", 8001)
if not CONTROL:
    origin.write(lane, new, expect="ECONNRESET")
name = origin.insert(new.address)
origin.write(name, new)
origin.block(lane, new)
origin.fenced_add(name, new)
outcomes = origin.ask("wait 2")
counter, landed = new.counter(), new.has_block()
verdict(
    counter and not landed,
    f"the counter is {counter}, and the block is {'there' if landed else 'missing'} ({outcomes})",
)
