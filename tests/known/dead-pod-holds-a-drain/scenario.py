"""A pod on the agent's host is killed. Only a port that the host maps leads to it.

The drain must take it for gone. In the control its fabric lane can be reached too.
"""

import sys
from pathlib import Path
from time import sleep

from rig import CONTROL, sh, verdict
from rig_drains import STILE, drain, start, start_agent

SENDER = """
import sys, stile
endpoint = stile.Node(stile.Config.load("pod.toml")).connect(sys.argv[1])
endpoint.put(bytes(8), stile.RegionHandle.parse(sys.argv[2]).at(0)).wait()
print(flush=True)
input()
"""
MAPPING = """table ip n { chain o { type nat hook output priority -100;
ip daddr 172.17.0.1 meta l4proto { tcp, udp } th dport 8001 dnat to 172.17.0.2:7001; }; }
"""
DEAD_LANE = """table inet f { chain c { type filter hook input priority 0;
iifname fabric drop; }; }
"""

sh("mount -t tmpfs rig /run")
sh(f"{STILE} keygen key")
for host in (0, 1):
    sh(f"ip netns add h{host}")
    sh("ip link set lo up", host)
for card, subnet in (("fabric", "10.0.0"), ("bridge0", "172.17.0")):
    sh(f"ip link add {card} netns h0 type veth peer name {card} netns h1")
    for host in (0, 1):
        sh(f"ip addr add {subnet}.{host + 1}/24 dev {card}", host)
        sh(f"ip link set {card} up", host)
sh("nft -f -", 0, MAPPING)
LANES = 'key_file = "key"\n[[lane]]\nlisten = "10.0.0.{0}"\n[[lane]]\nlisten = "172.17.0.{0}"\n'
Path("node.toml").write_text(LANES.format("1:7000") + "fallback = true\n")
advertised = 'advertise = "172.17.0.1:8001"\nfallback = true\n'
Path("pod.toml").write_text(LANES.format("2:7001") + advertised)
sleep(1)
agent, address, handle = start_agent("--config node.toml")
pod = start(1, "env", "STILE_MOVERS=0", sys.executable, "-Bc", SENDER, address, handle)
assert pod.stdout.readline()
pod.kill()
pod.wait()
if not CONTROL:
    sh("nft -f -", 1, DEAD_LANE)
status = drain("10s").wait()
verdict(status != 0, f"the drain gave {status}")
