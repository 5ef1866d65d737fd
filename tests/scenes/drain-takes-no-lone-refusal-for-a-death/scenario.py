"""Firewalls have always reset Stile's port on the fallback, and then the agent loses its fabric.

The sender lives, and its blocks wait, so a drain must too. In the control the firewalls drop.
"""

import sys
from time import sleep

from rig import CONTROL, network, sh, verdict
from rig_drains import drain, start, start_agent, write_settings

SENDER = """
import sys, stile
outbox = stile.Outbox(stile.Node(stile.Config.load("node.toml")), sys.argv[1], deadline=30)
sends = [outbox.send(bytes(1000), id=n) for n in range(8)]
sends[1].wait(30)
print(flush=True)
input()
print(outbox.pending, flush=True)
"""

network(2)
write_settings()
action = "drop" if CONTROL else "reject with tcp reset"
rules = f'iifname "l3" tcp dport 7000 {action}; iifname "l3" udp dport 7000 drop;'
for host in range(2):
    chain = f"chain c {{ type filter hook input priority 0; {rules} }};"
    sh("nft -f -", host, f"table ip firewall {{ {chain} }}\n")
agent, address, _ = start_agent("--config node.toml --inbox inbox --inbox-slots 2")
sender = start(1, sys.executable, "-Bc", SENDER, address)
assert sender.stdout.readline()
for lane in range(3):
    sh(f"ip link set n0l{lane} down")
sleep(3)
status = drain("9s").wait()
print(file=sender.stdin, flush=True)
verdict(status == 0, f"the drain gave {status} with {sender.stdout.readline().strip()} pending")
