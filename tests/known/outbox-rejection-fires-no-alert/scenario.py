"""An agent's files are truncated, so it rejects a block. In the control it rejects a put."""

import subprocess
import sys

import stile
from rig import CONTROL, give_up, sh, verdict

SERIES = 'stile_endpoint_errors_total{code="out_of_bounds"}'

flags = "--region-file region --control-socket control --inbox inbox --inbox-slots 4".split()
agent = subprocess.Popen([f"{sys.argv[1]}/stile", "agent", *flags], stdout=subprocess.PIPE)
address, handle = (agent.stdout.readline().decode().strip().partition("=")[2] for _ in range(2))
sh("truncate -s 20480 inbox.slots region")
node = stile.Node()
outbox, endpoint = stile.Outbox(node, address), node.connect(address)
try:
    if CONTROL:
        endpoint.put(bytes(8), stile.RegionHandle.parse(handle).at(100_000)).wait(30)
    else:
        outbox.send(bytes(100_000)).wait(30)
    give_up("nothing was rejected")
except stile.Error as error:
    if "out_of_bounds" not in f"{error.code}: {error}":
        give_up(str(error))
lines = stile.MetricsServer.text(node).splitlines()
(line,) = (line for line in lines if line.startswith(SERIES))
verdict(line.endswith(" 0"), f"after a rejection, StileOperationsRejected reads {line}")
