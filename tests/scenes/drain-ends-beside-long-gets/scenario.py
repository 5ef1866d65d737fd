"""Clients come one after another, each with a get that lasts a second, and exit. A drain must end.

The control has only the client before the drain.
"""

import sys
from time import sleep

from rig import CONTROL, network, now, sh, verdict
from rig_drains import drain, start, start_agent, write_settings

CLIENT = """
import sys, stile
endpoint = stile.Node(stile.Config.from_environment()).connect(sys.argv[1])
endpoint.get(bytearray(16_000_000), stile.RegionHandle.parse(sys.argv[2]).at(0)).wait()
"""


def get() -> int:
    settings = ["env", "STILE_KEY_FILE=key", "STILE_HOST=10.0.0.2"]
    return start(1, *settings, sys.executable, "-Bc", CLIENT, address, handle).wait()


network(2, round_trip=0.01)
write_settings()
for lane in range(4):
    sh(f"tc qdisc add dev l{lane} root tbf rate 100mbit burst 100k latency 20ms", 0)
agent, address, handle = start_agent("--config node.toml")
assert get() == 0
began, draining = now(), drain("20s")
while sleep(0.7) or draining.poll() is None:
    CONTROL or get()
said = f"the drain gave {draining.returncode}: {draining.stderr.read()}"
verdict(draining.returncode, f"after {now() - began:.0f} s {said}")
