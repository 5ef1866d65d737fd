"""Two peers on two hosts pause together for 1.5 s. Soon after, one is cut off, on idle links.

Its work must fail within 2.25 s. In the control only that one pauses.
"""

import signal
import sys
from time import sleep

from rig import CONTROL, cut, network, verdict
from rig_drains import start, write_settings

TARGET = """
import stile
node = stile.Node(stile.Config.load("node.toml"))
region = node.register(bytearray(8))
print(node.address.text, region.handle, flush=True)
input()
"""
ORIGIN = """
import stile, sys, time
node = stile.Node(stile.Config.load("node.toml"))
cards = map(str.split, sys.argv[1:])
peers = [(node.connect(address), stile.RegionHandle.parse(key).at(0)) for address, key in cards]
while True:
    began, outcome = time.monotonic(), "ok"
    try:
        for work in [peer.fetch_add(at, 1) for peer, at in peers]:
            work.wait(40)
    except stile.Error as error:
        outcome = error.code
    print(outcome, time.monotonic() - began, flush=True)
    input()
"""

network(3)
write_settings()
targets = [start(host, sys.executable, "-Bc", TARGET) for host in (1, 2)]
origin = start(0, sys.executable, "-Bc", ORIGIN, *(each.stdout.readline() for each in targets))
for _ in range(5):
    assert origin.stdout.readline().startswith("ok")
    print(file=origin.stdin, flush=True)
assert origin.stdout.readline().startswith("ok")
paused = targets[:1] if CONTROL else targets
for each in paused:
    each.send_signal(signal.SIGSTOP)
sleep(0.02)
print(file=origin.stdin, flush=True)
sleep(1.5)
for each in reversed(paused):
    each.send_signal(signal.SIGCONT)
    sleep(0.02)
origin.stdout.readline()
sleep(0.2)
cut(1)
print(file=origin.stdin, flush=True)
outcome, took = origin.stdout.readline().split()
verdict(outcome != "peer_failed" or float(took) > 2.3, f"{outcome} came after {float(took):.2f} s")
