"""A peer that has answered restarts on its first port, is used by its new name, and dies.

Each try by the old name is followed by a fenced add on an unrelated node.
In the control the new name is not used.
"""

from fabric import Origin, Target
from rig import CONTROL, network, verdict

network(3)
origin, sound = Origin(1), Target("sound", 2, "10.0.0.3:7000", 8000)
to_sound = origin.insert(sound.address)
origin.write(to_sound, sound)
old = Target("old", 0, "10.0.0.1:7000", 8000)
to_old = origin.insert(old.address)
origin.write(to_old, old)
old.kill()
new = Target("new", 0, "10.0.0.1:7000", 8001)
if not CONTROL:
    origin.write(origin.insert(new.address), new)
    origin.ask("enable")
new.kill()
took = []
for _ in range(3):
    origin.block(to_old, new)
    took.append(origin.timed_add(to_sound, sound))
    print(origin.ask("wait 2"))
    origin.ask("enable")
verdict(max(took) > 1, f"fenced adds on the sound node took {took} s (3 is never)")
