"""A sender on the default lanes has blocks that wait for a full inbox. A drain must not succeed.

For 4 s the agent's packets do not reach it, so it gives its connections up. The control has no cut.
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
print("sent", flush=True)
outbox.flush(60)
print("arrived", flush=True)
"""
TAKER = """
import stile
with stile.Inbox.attach("inbox") as inbox:
    for block in inbox:
        block.release()
"""

network(2)
sh(f"{STILE} keygen key")
agent, address, _ = start_agent("--key-file key --host 10.0.0.1 --inbox inbox --inbox-slots 2")
sender = start(1, "env", "STILE_KEY_FILE=key", sys.executable, "-Bc", SENDER, address)
assert sender.stdout.readline() == "sent\n"
draining = drain("60s")
sleep(1)
mend = (lambda: None) if CONTROL else cut(1, match="ip saddr 10.0.0.1")
sleep(4)
mend()
sleep(2)
if draining.poll() is not None:
    verdict(True, f"the drain gave {draining.returncode} while six blocks waited")
taker = start(0, sys.executable, "-Bc", TAKER)
outcome = sender.stdout.readline()
verdict(outcome != "arrived\n", f"the drain waited, and the sender said {outcome!r}")
