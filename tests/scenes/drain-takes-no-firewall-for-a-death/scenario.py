"""A sender's firewall begins to answer all TCP with resets. Its blocks wait, so a drain must too.

The control has no firewall.
"""

import sys

from rig import CONTROL, network, sh, verdict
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

network(2, round_trip=0.01)
sh(f"{STILE} keygen key")
agent, address, _ = start_agent("--key-file key --host 10.0.0.1 --inbox inbox --inbox-slots 2")
settings = ["env", "STILE_KEY_FILE=key", "STILE_HOST=10.0.0.2"]
sender = start(1, *settings, sys.executable, "-Bc", SENDER, address)
sender.stdout.readline()
action = "accept" if CONTROL else "reject with tcp reset"
rule = f"type filter hook input priority 0; ip protocol tcp {action};"
sh("nft -f -", 1, f"table ip firewall {{ chain c {{ {rule} }}; }}\n")
status = drain("8s").wait()
print(file=sender.stdin, flush=True)
verdict(status == 0, f"the drain gave {status} with {sender.stdout.readline().strip()} pending")
