"""An agent's inbox is on a disk that is frozen for 6 s, as for a snapshot, and is sent one block.

Another node meanwhile puts into the agent's region, which is on tmpfs. The control sends no block.
"""

import contextlib
import subprocess
import sys
import threading
from time import monotonic, sleep

import stile
from rig import CONTROL, sh, verdict

sh("mkdir disk")
sh("truncate -s 64M image")
sh("mkfs.ext4 -q -b 4096 image")
sh("mount -o loop image disk")
flags = "--inbox disk/inbox --inbox-slots 16 --inbox-block-size 256KiB --control-socket control"
flags += " --region-file region --region-size 4MiB --log-level off"
agent = subprocess.Popen([f"{sys.argv[1]}/stile", "agent", *flags.split()], stdout=subprocess.PIPE)
address, handle = (agent.stdout.readline().decode().strip().partition("=")[2] for _ in range(2))
config = stile.Config(movers=False)
outbox = stile.Outbox(stile.Node(config), address, deadline=60)
endpoint = stile.Node(config).connect(address)
outbox.send(bytes(100)).wait()
endpoint.ping().wait()

sh("fsfreeze -f disk")
(thaw := threading.Timer(6, sh, ["fsfreeze -u disk"])).start()
try:
    block = None if CONTROL else outbox.send(bytes(100))
    sleep(0.3)
    slowest, until = 0.0, monotonic() + 4
    while (began := monotonic()) < until:
        with contextlib.suppress(stile.Error):
            endpoint.put(bytes(2 << 20), stile.RegionHandle.parse(handle).at(0)).wait()
        slowest = max(slowest, monotonic() - began)
        sleep(0.05)
finally:
    thaw.join()
verdict(slowest > 1, f"another peer's slowest put took {slowest:.2f} s")
