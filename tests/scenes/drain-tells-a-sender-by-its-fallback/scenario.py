"""An idle sender on another host has a fabric lane on loopback, and a fallback for other hosts.

The drain must tell it, and end. In the control its second lane is no fallback.
"""

import sys
from pathlib import Path

from rig import CONTROL, network, verdict
from rig_drains import drain, start, start_agent, write_settings

SENDER = """
import sys, stile
endpoint = stile.Node(stile.Config.from_environment()).connect(sys.argv[1])
word = stile.RegionHandle.parse(sys.argv[2]).at(0)
endpoint.put(bytes(8), word).wait()
print(flush=True)
input()
try:
    endpoint.put(bytes(8), word).wait()
    print("accepted", flush=True)
except stile.Error:
    print("refused", flush=True)
"""
SETTINGS = f"""
key_file = "key"
[[lane]]
listen = "127.0.0.1:7001"
[[lane]]
listen = "10.3.0.2:7001"
fallback = {str(not CONTROL).lower()}
"""

network(2)
write_settings()
agent, address, handle = start_agent("--config node.toml")
Path("sender.toml").write_text(SETTINGS)
sender = start(1, "env", "STILE_CONFIG=sender.toml", sys.executable, "-Bc", SENDER, address, handle)
assert sender.stdout.readline()
status = drain("10s").wait()
print(file=sender.stdin, flush=True)
put = sender.stdout.readline().strip()
verdict(status != 0 or put != "refused", f"the drain gave {status}, and the next put was {put}")
