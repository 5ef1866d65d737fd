"""A client on the default lanes does one put and idles. Its lane at the agent flaps for a second.

It then closes its node and exits, with all lanes sound. A drain must end. The control has no flap.
"""

import sys
from time import sleep

from rig import CONTROL, network, sh, verdict
from rig_drains import drain, start, start_agent, write_settings

SENDER = """
import sys, stile
with stile.Node(stile.Config.from_environment()) as node:
    endpoint = node.connect(sys.argv[1])
    endpoint.put(bytes(8), stile.RegionHandle.parse(sys.argv[2]).at(0)).wait()
    print(flush=True)
    input()
"""

network(2)
write_settings()
agent, address, handle = start_agent("--config node.toml")
sender = start(1, "env", "STILE_KEY_FILE=key", sys.executable, "-Bc", SENDER, address, handle)
assert sender.stdout.readline()
sleep(1)
lanes = {line.split()[2].split(".")[1] for line in sh("ss -Htn state established", 0).splitlines()}
for lane in () if CONTROL else lanes:
    sh(f"ip link set n0l{lane} down")
    sleep(1)
    sh(f"ip link set n0l{lane} up")
sleep(3)
sender.communicate("\n")
draining = drain("58s")
said = draining.communicate()[1]
verdict(draining.returncode, f"the drain gave {draining.returncode}: {said.strip()}")
