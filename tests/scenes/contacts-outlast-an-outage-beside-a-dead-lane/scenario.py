"""Forty nodes each begin a contact, behind a queue that loses nothing. One lane is dead.

From 0.9 to 1.6 s later the others are out too, for 1.2 s. In the control they are not.
"""

from concurrent.futures import ThreadPoolExecutor
from time import monotonic as now
from time import sleep

from light_nodes import LightNodes, drop, judge, keep_a_queue
from rig import CONTROL, LANES, not_judged

origins = LightNodes(40)
for _ in range(5):
    origins.add_in_turn(0.5)
keep_a_queue()
for _ in range(2):
    origins.add_in_turn(1.3)
drop([0])
contacts = ThreadPoolExecutor().submit(origins.add_in_turn, 0.7)
sleep(1.6)
if not CONTROL:
    began, mend = now(), drop(LANES)
    sleep(1.2)
    mend()
    if now() - began > 1.8:
        not_judged("the outage ran over")
judge(contacts.result(), longest=30)
