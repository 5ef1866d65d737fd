"""Pairs of idle nodes, 100 ms apart, are drained at once. In the control one of each pair is."""

import sys

from rig import CONTROL, network, sh, verdict
from rig_drains import STILE, drain, start

NODE = """
import sys, time, stile
node = stile.Node(stile.Config.from_environment())
control = stile.ControlServer(node, sys.argv[1])
print(node.address, flush=True)
peer = node.connect(input())
peer.ping().wait()
print("ok", flush=True)
time.sleep(200)
"""


def start_node(host, socket):
    settings = ["env", "STILE_KEY_FILE=key", f"STILE_HOST=10.0.0.{host + 1}"]
    return start(host, *settings, sys.executable, "-Bc", NODE, socket)


network(2, round_trip=0.1)
sh(f"{STILE} keygen key")
for pair in range(12):
    sockets = [f"control{pair}.{host}" for host in range(2)]
    nodes = [start_node(host, socket) for host, socket in enumerate(sockets)]
    addresses = [node.stdout.readline() for node in nodes]
    for node, address in zip(nodes, reversed(addresses)):
        print(address, end="", file=node.stdin, flush=True)
    assert all(node.stdout.readline() == "ok\n" for node in nodes)
    drains = [drain("10s", socket) for socket in sockets[: 1 if CONTROL else 2]]
    if said := "".join(each.communicate()[1] for each in drains):
        verdict(True, f"idle pair {pair}, after 10 s: {said}")
    for node in nodes:
        node.kill()
verdict(False, "every drain ended")
