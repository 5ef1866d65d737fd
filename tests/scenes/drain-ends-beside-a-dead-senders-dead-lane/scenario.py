"""A sender has been killed, and one of its lanes is dead. A drain must take it for gone.

It would otherwise wait until its session ends, 40 s later. In the control no lane is dead.
"""

import sys
from time import sleep

from rig import CONTROL, cut, network, now, verdict
from rig_drains import drain, start, start_agent, write_settings

SENDER = """
import sys, stile
endpoint = stile.Node(stile.Config.from_environment()).connect(sys.argv[1])
endpoint.put(bytes(8), stile.RegionHandle.parse(sys.argv[2]).at(0)).wait()
print(flush=True)
input()
"""

network(2, round_trip=0.1)
write_settings()
if not CONTROL:
    cut(1, [1])
agent, address, handle = start_agent("--config node.toml")
settings = ["env", "STILE_MOVERS=0", "STILE_CONFIG=node.toml"]
sender = start(1, *settings, sys.executable, "-Bc", SENDER, address, handle)
assert sender.stdout.readline()
sleep(1)
sender.kill()
sender.wait()
sleep(0.5)
began = now()
status = drain("10s").wait()
verdict(status != 0, f"the drain gave {status} after {now() - began:.1f} s")
