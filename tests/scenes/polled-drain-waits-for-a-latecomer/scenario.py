"""A drain is polled with no limit, when a new sender meets the full inbox. It must not succeed.

That sender then hears nothing for a while, and hangs up. The control has no such cut.
"""

import sys
from subprocess import Popen
from time import sleep

from rig import CONTROL, cut, network, sh, verdict
from rig_drains import STILE, drain, start, start_agent

SENDER = """
import sys, stile
outbox = stile.Outbox(stile.Node(stile.Config.from_environment()), sys.argv[1], deadline=30)
sends = [outbox.send(bytes(1000), id=n) for n in range(8)]
print(flush=True)
input()
print(outbox.pending, flush=True)
"""


def send(host: int) -> Popen:
    settings = ["env", "STILE_KEY_FILE=key", f"STILE_HOST=10.0.0.{host + 1}"]
    sender = start(host, *settings, sys.executable, "-Bc", SENDER, address)
    sender.stdout.readline()
    sleep(1)
    return sender


network(3, round_trip=0.01)
sh(f"{STILE} keygen key")
agent, address, _ = start_agent("--key-file key --host 10.0.0.1 --inbox inbox --inbox-slots 2")
early = send(2)
draining = drain("6s")
sleep(1)
late = send(2)
early.kill()
draining.wait()
later = send(1)
late.kill()
for _ in range(3):
    drain("0s").wait()
    sleep(3)
mend = (lambda: None) if CONTROL else cut(1, match="ip saddr 10.0.0.1")
sleep(3)
status = drain("3s").wait()
mend()
print(file=later.stdin, flush=True)
verdict(status == 0, f"the drain gave {status} with {later.stdout.readline().strip()} pending")
