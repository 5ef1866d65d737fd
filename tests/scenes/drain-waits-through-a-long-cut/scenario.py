"""A sender on the default lanes hears nothing for longer than its sessions are kept.

Its blocks wait, and it keeps asking after the agent, so a drain must wait. The control has no cut.
"""

import sys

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
if not CONTROL:
    cut(1, match="ip saddr 10.0.0.1")
status = drain("58s").wait()
print(file=sender.stdin, flush=True)
verdict(status == 0, f"the drain gave {status} with {sender.stdout.readline().strip()} pending")
