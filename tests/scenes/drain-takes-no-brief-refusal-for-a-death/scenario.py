"""A sender's firewall resets and refuses for a moment, and then all is silent. Its blocks wait.

A drain must wait too. In the control the silence comes with no refusal.
"""

import sys
from time import sleep

from rig import CONTROL, cut, network, sh, verdict
from rig_drains import STILE, drain, start, start_agent

SENDER = """
import sys, stile
outbox = stile.Outbox(stile.Node(stile.Config.from_environment()), sys.argv[1], deadline=30)
sends = [outbox.send(bytes(1000), id=n) for n in range(8)]
sends[1].wait(30)
print(flush=True)
input()
print(outbox.pending, flush=True)
"""
FIREWALL = """table ip firewall {
chain i { type filter hook input priority 0; ip protocol tcp reject with tcp reset; }
chain o { type filter hook output priority 0; ip protocol udp drop; }
}
"""

network(2, round_trip=0.01)
sh(f"{STILE} keygen key")
agent, address, _ = start_agent("--key-file key --host 10.0.0.1 --inbox inbox --inbox-slots 2")
settings = ["env", "STILE_KEY_FILE=key", "STILE_HOST=10.0.0.2"]
sender = start(1, *settings, sys.executable, "-Bc", SENDER, address)
assert sender.stdout.readline()
if not CONTROL:
    sh("nft -f -", 1, FIREWALL)
sleep(3)
drain("0s").wait()
sleep(1)
cut(1)
status = drain("8s").wait()
print(file=sender.stdin, flush=True)
verdict(status == 0, f"the drain gave {status} with {sender.stdout.readline().strip()} pending")
