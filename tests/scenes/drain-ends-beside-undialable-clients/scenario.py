"""Once a drain has begun, clients on the default lanes each get 8 bytes and exit.

They cannot be asked, but each says goodbye, so the drain must end at once. In the control they can
be dialled.
"""

import sys

from rig import CONTROL, network, now, verdict
from rig_drains import drain, start, start_agent, write_settings

CLIENT = """
import sys, stile
endpoint = stile.Node(stile.Config.from_environment()).connect(sys.argv[1])
endpoint.get(bytearray(8), stile.RegionHandle.parse(sys.argv[2]).at(0)).wait()
"""

network(2, round_trip=0.01)
write_settings()
agent, address, handle = start_agent("--config node.toml")
assert drain("0s").wait() != 0
settings = ["env", "STILE_KEY_FILE=key", *["STILE_HOST=10.0.0.2"] * CONTROL]
for _ in range(3):
    assert start(1, *settings, sys.executable, "-Bc", CLIENT, address, handle).wait() == 0
began, draining = now(), drain("20s")
said = draining.communicate()[1]
verdict(draining.returncode, f"after {now() - began:.1f} s it gave {draining.returncode}: {said}")
