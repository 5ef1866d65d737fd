"""Two nodes list one private lane first, and are used in turn. One dies.

Each try at it is followed by a fenced add on the other.
In the control their first lanes differ.
"""

from fabric import Origin, Target
from rig import CONTROL, network, sh, verdict


def start(name, host):
    private = f"172.17.0.{1 + host * CONTROL}"
    sh("ip link add private up type bridge", host)
    sh(f"ip addr add {private}/16 dev private", host)
    return Target(name, host, f"{private}:7000", 7000)


network(3)
origin, sound, dead = Origin(1), start("sound", 0), start("dead", 2)
to_sound, to_dead = origin.insert(sound.address), origin.insert(dead.address)
for _ in range(2):
    origin.write(to_sound, sound)
    origin.write(to_dead, dead)
dead.kill()
took = []
for _ in range(3):
    origin.block(to_dead, dead)
    took.append(origin.timed_add(to_sound, sound))
    print(origin.ask("wait 2"))
    origin.ask("enable")
verdict(max(took) > 1, f"fenced adds on the sound node took {took} s (3 is never)")
