"""A peer is known by its second lane, and restarts with only its first lane changed.

A block goes by the second lane, and a fenced add by the new whole name.
In the control the first lane is kept too.
"""

from fabric import Origin, Target
from rig import CONTROL, network, verdict

network(2)
origin, old = Origin(1), Target("old", 0, "10.0.0.1:8000", 7000)
lane = origin.insert(old.lanes[1])
origin.write(lane, old)
old.kill()
new = Target("new", 0, f"10.0.0.1:{8000 if CONTROL else 8001}", 7000)
name = origin.insert(new.address)
origin.block(lane, new)
origin.fenced_add(name, new)
outcomes = origin.ask("wait 2")
counter, landed = new.counter(), new.has_block()
verdict(
    counter and not landed,
    f"the counter is {counter}, and the block is {'there' if landed else 'missing'} ({outcomes})",
)
