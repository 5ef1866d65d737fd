"""A sender's first lane is on loopback, where the agent's host has another node at that port.

Its other lanes refuse the drain for a moment. Later it hears nothing, while its blocks wait for
room. The drain must wait. In the control nothing refuses.
"""

import sys
from pathlib import Path
from time import sleep

from rig import CONTROL, LANES, cut, network, sh, verdict
from rig_drains import STILE, drain, start, start_agent, write_settings

SENDER = """
import sys, stile
outbox = stile.Outbox(stile.Node(stile.Config.load("sender.toml")), sys.argv[1], deadline=30)
sends = [outbox.send(bytes(1000), id=n) for n in range(8)]
sends[1].wait(30)
print(flush=True)
input()
print(outbox.pending, flush=True)
"""
FIREWALL = """table inet wall { chain c { type filter hook input priority 0;
ip saddr 10.0.0.0/8 tcp dport 7000-7003 reject with tcp reset; }; }
"""


def write_lanes(file: str, host: int, port: int) -> None:
    hosts = ["127.0.0.1", *(f"10.{lane}.0.{host}" for lane in (1, 2, 3))]
    lanes = (f'[[lane]]\nlisten = "{at}:{port + lane}"' for lane, at in enumerate(hosts))
    Path(file).write_text("\n".join(['key_file = "key"', *lanes, "fallback = true"]))


network(2, round_trip=0.01)
write_settings()
write_lanes("sender.toml", 2, 7000)
write_lanes("neighbour.toml", 1, 7000)
write_lanes("node.toml", 1, 7100)
flags = "agent --region-file other --config neighbour.toml --log-level off --control-socket others"
neighbour = start(0, STILE, *flags.split())
assert neighbour.stdout.readline()
agent, address, _ = start_agent("--config node.toml --inbox inbox --inbox-slots 2")
sender = start(1, sys.executable, "-Bc", SENDER, address)
assert sender.stdout.readline()
sleep(1.5)
if not CONTROL:
    sh("nft -f -", 1, FIREWALL)
draining = drain("9s")
sleep(0.3)
if not CONTROL:
    sh("nft delete table inet wall", 1)
sleep(2)
mend = cut(1, LANES, match="ip saddr & 0.0.0.255 == 0.0.0.1")
status = draining.wait()
mend()
print(file=sender.stdin, flush=True)
verdict(status == 0, f"the drain gave {status} with {sender.stdout.readline().strip()} pending")
