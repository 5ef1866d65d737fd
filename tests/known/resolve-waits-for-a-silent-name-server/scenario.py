"""`resolve` is given a host's name, and the name server does not answer.

In the control nothing listens there, so each question is refused at once.
"""

import socket
from pathlib import Path
from time import monotonic

import stile
from rig import CONTROL, sh, verdict

Path("resolv.conf").write_text("nameserver 127.0.0.1\n")
sh("mount --bind resolv.conf /etc/resolv.conf")
silent = socket.socket(type=socket.SOCK_DGRAM)
if not CONTROL:
    silent.bind(("127.0.0.1", 53))
node = stile.Node()
began = monotonic()
try:
    node.resolve("peer.test:7000")
except stile.Error as error:
    print(error)
took = monotonic() - began
verdict(took > 4, f"resolve took {took:.1f} s, where 2 are promised")
