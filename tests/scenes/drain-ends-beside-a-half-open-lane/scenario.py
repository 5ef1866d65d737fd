"""A sender is restarted while one lane of four is cut. Later its idle receiver is drained.

The control has no cut.
"""

import sys
from time import sleep

from rig import CONTROL, cut, network, now, verdict
from rig_drains import drain, start, start_agent, write_settings

SENDER = """
import sys, stile
with stile.Node(stile.Config.load("node.toml")) as node, node.connect(sys.argv[1]) as peer:
    for _ in range(20):
        peer.put(bytes(2 << 20), stile.RegionHandle.parse(sys.argv[2]).at(0)).wait()
    print("sent", flush=True)
    input()
"""


def send():
    process = start(1, sys.executable, "-Bc", SENDER, address, handle)
    assert process.stdout.readline() == "sent\n"
    return process


network(2)
write_settings()
agent, address, handle = start_agent("--config node.toml")
first = send()
sleep(1)
mend = (lambda: None) if CONTROL else cut(1, [1])
first.communicate("\n")
sleep(1)
mend()
successor = send()
sleep(5)
began, draining = now(), drain("20s")
said = draining.communicate()[1]
verdict(draining.returncode, f"after {now() - began:.1f} s it gave {draining.returncode}: {said}")
