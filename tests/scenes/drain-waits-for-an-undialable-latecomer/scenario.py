"""A sender on the default lanes first connects near a drain's end, hears nothing, and hangs up.

The drain must not succeed under its blocks. In the control the sender can be dialled.
"""

import sys
from subprocess import Popen
from time import sleep

from rig import CONTROL, cut, network, sh, verdict
from rig_drains import STILE, drain, start, start_agent

SENDER = """
import sys, time, stile
outbox = stile.Outbox(stile.Node(stile.Config.from_environment()), sys.argv[1], deadline=30)
sends = [outbox.send(bytes(1000), id=n) for n in range(8)]
while outbox.state is not stile.TransferState.HELD:
    time.sleep(0.01)
print(flush=True)
input()
print(outbox.pending, flush=True)
"""


def send(*settings: str) -> Popen:
    program = [sys.executable, "-Bc", SENDER, address]
    sender = start(1, "env", "STILE_KEY_FILE=key", *settings, *program)
    sender.stdout.readline()
    sleep(1)
    return sender


network(2)
sh(f"{STILE} keygen key")
agent, address, _ = start_agent("--key-file key --host 10.0.0.1 --inbox inbox --inbox-slots 2")
drain("0s").wait()
send("STILE_HOST=10.0.0.2").kill()
drain("500ms").wait()
later = send(*["STILE_HOST=10.0.0.2"] * CONTROL)
cut(1, match="ip saddr 10.0.0.1")
sleep(4)
status = drain("5s").wait()
print(file=later.stdin, flush=True)
verdict(status == 0, f"the drain gave {status} with {later.stdout.readline().strip()} pending")
