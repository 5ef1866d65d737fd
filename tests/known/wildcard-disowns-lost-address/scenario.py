"""A peer listens on wildcards and advertises a public address. It starts with only its first card's
address, loses that, and then gets the other three. A neighbour dials all four.

In the control the other three come before the first is lost.
"""

from pathlib import Path
from time import sleep

import by_line
from by_line import Remote
from rig import CONTROL, network, sh, verdict

PEER, ORIGIN = range(2)
network(2)
origin = Remote(ORIGIN)
on_cards = 'f"%l{at}:{port and port + at}", ""'
on_wildcards = 'f"0.0.0.0:{port + at}", f"172.16.0.2:{port + at}"'
Path("wild.py").write_text(Path(by_line.__file__).read_text().replace(on_cards, on_wildcards))
by_line.__file__ = "wild.py"
for lane in (1, 2, 3):
    sh(f"ip addr flush dev l{lane}", PEER)
peer = Remote(PEER)
gain = "\n".join(f"addr add 10.{lane}.0.1/24 dev l{lane}" for lane in (1, 2, 3))
loss = "addr flush dev l0"
for change in (gain, loss) if CONTROL else (loss, gain):
    sh("ip -batch -", PEER, change)
    sleep(0.3)
address = "10.0.0.1:7000,10.1.0.1:7001,10.2.0.1:7002,+10.3.0.1:7003"
origin(f"connect({address!r}, {peer.handle!r}, 1)")
add, reset = origin("add()"), origin("reset()")
verdict(add != ["ok"], f"the add gave {add}, and a reset {reset}")
