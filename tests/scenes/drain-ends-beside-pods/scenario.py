"""Every 3 s a pod gets 8 bytes and is deleted, with its address. The drain must end.

In the control the addresses stay.
"""

import sys
from time import sleep

from rig import CONTROL, network, sh, verdict
from rig_drains import drain, start, start_agent, write_settings

CLIENT = """
import sys, stile
endpoint = stile.Node(stile.Config.from_environment()).connect(sys.argv[1])
endpoint.get(bytearray(8), stile.RegionHandle.parse(sys.argv[2]).at(0)).wait()
"""


def run_pod(number: int) -> None:
    host = f"10.0.0.{10 + number}"
    sh(f"ip addr add {host}/24 dev l0", 1)
    settings = ["env", "STILE_MOVERS=0", "STILE_KEY_FILE=key", f"STILE_HOST={host}"]
    assert start(1, *settings, sys.executable, "-Bc", CLIENT, address, handle).wait() == 0
    if not CONTROL:
        sh(f"ip addr del {host}/24 dev l0", 1)


network(2, round_trip=0.01)
write_settings()
agent, address, handle = start_agent("--config node.toml")
pods = 0
run_pod(pods)
draining = drain("110s")
while draining.poll() is None:
    sleep(3)
    pods += 1
    run_pod(pods)
verdict(draining.returncode != 0, f"after {pods} pods the drain gave {draining.returncode}")
