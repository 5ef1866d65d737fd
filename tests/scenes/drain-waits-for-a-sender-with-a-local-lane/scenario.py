"""One of a sender's two lanes is at an address that the agent's host has too.

Its blocks wait for room, and it hears nothing for a while. A drain must wait. The control has no
cut.
"""

import sys
from pathlib import Path
from time import sleep

from rig import CONTROL, cut, network, sh, verdict
from rig_drains import drain, start, start_agent, write_settings

SENDER = """
import sys, stile
outbox = stile.Outbox(stile.Node(stile.Config.load("sender.toml")), sys.argv[1], deadline=30)
sends = [outbox.send(bytes(1000), id=n) for n in range(8)]
sends[1].wait(30)
print(flush=True)
input()
print(outbox.pending, flush=True)
"""

network(2, round_trip=0.01)
write_settings()
for host in (0, 1):
    sh("ip link add bridge0 up type bridge", host)
    sh("ip link add name inner up master bridge0 type veth peer name outer", host)
    sh("ip link set outer up", host)
    sh("ip addr add 172.17.0.1/16 dev bridge0", host)
lanes = (f'[[lane]]\nlisten = "{host}:7001"' for host in ("10.0.0.2", "172.17.0.1"))
Path("sender.toml").write_text("\n".join(['key_file = "key"', *lanes]))
agent, address, _ = start_agent("--config node.toml --inbox inbox --inbox-slots 2")
sender = start(1, sys.executable, "-Bc", SENDER, address)
assert sender.stdout.readline()
draining = drain("10s")
sleep(2)
mend = (lambda: None) if CONTROL else cut(1, range(4), match="ip saddr & 0.0.0.255 == 0.0.0.1")
status = draining.wait()
mend()
print(file=sender.stdin, flush=True)
verdict(status == 0, f"the drain gave {status} with {sender.stdout.readline().strip()} pending")
