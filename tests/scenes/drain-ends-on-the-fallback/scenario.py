"""A node loses its three fabric ports, and then an idle sender exits. A drain must end.

In the control it loses two.
"""

import sys
from time import sleep

from rig import CONTROL, network, now, sh, verdict
from rig_drains import drain, start, start_agent, write_settings

SENDER = """
import sys, stile
endpoint = stile.Node(stile.Config.load("node.toml")).connect(sys.argv[1])
endpoint.put(bytes(8), stile.RegionHandle.parse(sys.argv[2]).at(0)).wait()
print(flush=True)
input()
"""

network(2)
write_settings()
agent, address, handle = start_agent("--config node.toml")
sender = start(1, sys.executable, "-Bc", SENDER, address, handle)
assert sender.stdout.readline()
for lane in range(2 if CONTROL else 3):
    sh(f"ip link set n0l{lane} down")
sleep(1)
sender.communicate("\n")
began, draining = now(), drain("20s")
said = draining.communicate()[1]
verdict(draining.returncode, f"after {now() - began:.1f} s it gave {draining.returncode}: {said}")
