"""`stile ping` tries each lane from a node of its own. Then a lane is lost, and a drain must end.

In the control no lane is lost.
"""

from rig import CONTROL, cut, network, now, verdict
from rig_drains import STILE, drain, start, start_agent, write_settings

network(2)
write_settings()
agent = start_agent("--config node.toml")
ping = start(1, STILE, "ping", "--config", "node.toml", "10.0.0.1:7000")
assert ping.communicate()[0].count(" ok ") == 4
if not CONTROL:
    cut(0, [1])
began, draining = now(), drain("20s")
said = draining.communicate()[1]
verdict(draining.returncode, f"after {now() - began:.1f} s it gave {draining.returncode}: {said}")
