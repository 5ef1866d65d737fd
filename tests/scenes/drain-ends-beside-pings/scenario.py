"""`stile ping` runs once a second from another host, 10 ms away. An idle agent must drain.

A peer that has lately died makes the drain last two seconds. The control has no pings.
"""

from time import sleep

from rig import CONTROL, network, now, verdict
from rig_drains import STILE, drain, start, start_agent, write_settings


def ping():
    process = start(1, STILE, "ping", "--config", "node.toml", "10.0.0.1:7000")
    process.communicate()
    assert process.returncode == 0


network(2, round_trip=0.01)
write_settings()
agent = start_agent("--config node.toml")
ping()
began, draining = now(), drain("30s")
while sleep(1) or draining.poll() is None:
    CONTROL or ping()
said = f"the drain gave {draining.returncode}: {draining.stderr.read()}"
verdict(draining.returncode, f"after {now() - began:.0f} s {said}")
