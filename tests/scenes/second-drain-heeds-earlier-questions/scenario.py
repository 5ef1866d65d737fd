"""A drain times out. Its sender then hangs up and asks on, and is wholly cut off before the next.

Its blocks may wait for two minutes, so that drain must too. In the control its packets still pass.
"""

import sys
from time import sleep

from rig import CONTROL, cut, network, sh, verdict
from rig_drains import STILE, drain, start, start_agent

SENDER = """
import sys, stile
outbox = stile.Outbox(stile.Node(stile.Config.from_environment()), sys.argv[1], deadline=120)
sends = [outbox.send(bytes(1000), id=n) for n in range(8)]
sends[1].wait(30)
print(flush=True)
input()
print(outbox.pending, flush=True)
"""

network(2)
sh(f"{STILE} keygen key")
agent, address, _ = start_agent("--key-file key --host 10.0.0.1 --inbox inbox --inbox-slots 2")
sender = start(1, "env", "STILE_KEY_FILE=key", sys.executable, "-Bc", SENDER, address)
assert sender.stdout.readline()
assert drain("1s").wait() != 0
cut(1, match="ip saddr 10.0.0.1")
while sh("ss -Htn state established", 0):
    sleep(0.1)
sleep(2)
if not CONTROL:
    cut(1)
status = drain("56s").wait()
print(file=sender.stdin, flush=True)
verdict(status == 0, f"the drain gave {status} with {sender.stdout.readline().strip()} pending")
