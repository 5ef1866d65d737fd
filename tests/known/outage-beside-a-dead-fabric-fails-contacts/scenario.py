"""Thirty nodes each begin a contact, behind a queue that loses nothing. The fabric is dead.

From 0.3 to 0.7 s later the fallback is out too, for 1.7 s. In the control it is not.
"""

from concurrent.futures import ThreadPoolExecutor
from time import monotonic as now
from time import sleep

from light_nodes import LightNodes, drop, judge, keep_a_queue
from rig import CONTROL, LANES, not_judged

origins = LightNodes(30)
for _ in range(5):
    origins.add_in_turn(0.5)
keep_a_queue()
for _ in range(2):
    origins.add_in_turn(1.3)
drop([0, 1, 2])
contacts = ThreadPoolExecutor().submit(origins.add_in_turn, 0.4)
sleep(0.7)
if not CONTROL:
    began, mend = now(), drop(LANES)
    sleep(1.7)
    mend()
    if now() - began > 1.9:
        not_judged("the outage ran over")
judge(contacts.result(), longest=30)
