"""A sender's firewall begins to answer all TCP with resets, and lets no datagram out.

Its blocks wait, so a drain must too. In the control its datagrams get out, though none gets in.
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
FIREWALL = f"""table ip firewall {{
chain i {{ type filter hook input priority 0; ip protocol tcp reject with tcp reset; reject; }}
chain o {{ type filter hook output priority 0; ip protocol udp {"accept" if CONTROL else "drop"}; }}
}}
"""

network(2, round_trip=0.01)
sh(f"{STILE} keygen key")
agent, address, _ = start_agent("--key-file key --host 10.0.0.1 --inbox inbox --inbox-slots 2")
settings = ["env", "STILE_KEY_FILE=key", "STILE_HOST=10.0.0.2"]
sender = start(1, *settings, sys.executable, "-Bc", SENDER, address)
sender.stdout.readline()
sh("nft -f -", 1, FIREWALL)
status = drain("8s").wait()
print(file=sender.stdin, flush=True)
verdict(status == 0, f"the drain gave {status} with {sender.stdout.readline().strip()} pending")
