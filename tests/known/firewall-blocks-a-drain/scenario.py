"""An idle sender's host rejects connections by ICMP, as firewalld does. The control's does not."""

import subprocess
import sys

from rig import CONTROL, inside, network, sh, verdict

STILE = f"{sys.argv[1]}/stile"
SENDER = """
import sys, time, stile
endpoint = stile.Node(stile.Config.from_environment()).connect(sys.argv[1])
endpoint.put(bytes(8), stile.RegionHandle.parse(sys.argv[2]).at(0)).wait()
print("sent", flush=True)
time.sleep(100)
"""


def start(host, *command):
    settings = ["env", "STILE_KEY_FILE=key", f"STILE_HOST=10.0.0.{host + 1}"]
    return subprocess.Popen([*inside(host), *settings, *command], stdout=subprocess.PIPE, text=True)


network(2)
sh(f"{STILE} keygen key")
flags = "--key-file key --host 10.0.0.1 --region-file region --control-socket control".split()
agent = start(0, STILE, "agent", *flags)
address, handle = (agent.stdout.readline().strip().partition("=")[2] for _ in range(2))
sender = start(1, sys.executable, "-Bc", SENDER, address, handle)
assert sender.stdout.readline() == "sent\n"
action = "accept" if CONTROL else "reject with icmp type admin-prohibited"
rule = f"type filter hook input priority 0; tcp flags & (syn | ack) == syn {action};"
sh("nft -f -", 1, f"table ip t {{ chain c {{ {rule} }}; }}\n")
drain = subprocess.run([STILE, "drain", "--for", "8s", "-s", "control"], capture_output=True)
verdict(drain.returncode, f"the drain gave {drain.returncode}: {drain.stderr.decode()}")
