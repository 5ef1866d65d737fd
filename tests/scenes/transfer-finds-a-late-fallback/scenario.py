"""Every lane is cut under a push with a deadline of 5 s. The fallback is back for TCP at 4.55 s.

In the control it is back at 2.5 s.
"""

from time import monotonic as now
from time import sleep

import slow_host
from rig import CONTROL, not_judged, sh, verdict

sender, peers = slow_host.start(mbit=1000, queue_ms=10, region_bytes=256 << 10)
address, region = peers[0]
slow_host.cut()
push, began = sender.push(address, [(b"late", region.at(0))], deadline=5), now()
sleep(2.5 if CONTROL else 4.55)
sh("nft insert rule ip cut c iifname lane3 meta l4proto tcp accept", 0)
spare = began + 5 - now()
outcome = slow_host.outcome_of(push, 20)
if spare < 0.3:
    not_judged("the outage ran over")
verdict(outcome != "ok", f"{outcome}, with the fallback back {spare:.2f} s before the deadline")
