"""A sender on the default lanes hears nothing and hangs up. Then nothing of it gets through.

Its blocks may wait for two minutes, so a drain must too. In the control its own packets still pass.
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
cut(1, match="ip saddr 10.0.0.1")
draining = drain("58s")
sleep(4)
if not CONTROL:
    cut(1)
status = draining.wait()
print(file=sender.stdin, flush=True)
verdict(status == 0, f"the drain gave {status} with {sender.stdout.readline().strip()} pending")
