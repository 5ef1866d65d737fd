"""A sender's firewall answers dials with resets. Its blocks wait for room, so a drain must too.

For 3 s it hears nothing, and so hangs up. The control has no such cut.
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

network(2, round_trip=0.01)
sh(f"{STILE} keygen key")
rule = "type filter hook input priority 0; tcp flags & (syn | ack) == syn reject with tcp reset;"
sh("nft -f -", 1, f"table ip firewall {{ chain c {{ {rule} }}; }}\n")
agent, address, _ = start_agent("--key-file key --host 10.0.0.1 --inbox inbox --inbox-slots 2")
settings = ["env", "STILE_KEY_FILE=key", "STILE_HOST=10.0.0.2"]
sender = start(1, *settings, sys.executable, "-Bc", SENDER, address)
sender.stdout.readline()
drain("3s").wait()
draining = drain("9s")
mend = (lambda: None) if CONTROL else cut(1, match="ip saddr 10.0.0.1")
sleep(3)
mend()
status = draining.wait()
print(file=sender.stdin, flush=True)
verdict(status == 0, f"the drain gave {status} with {sender.stdout.readline().strip()} pending")
