"""A third host keeps 3,600 silent connections on each lane of a node with 1,024 descriptors.

A member that is 150 ms away opens 250 endpoints at once. In the control there is no stranger.
"""

import subprocess
import sys
from time import sleep

from rig import CONTROL, Node, inside, network, verdict

ENDPOINTS = 250
FLOOD = """
import resource, select, socket, struct
resource.setrlimit(resource.RLIMIT_NOFILE, (16384, 16384))
poller, held = select.epoll(), {}
def dial(lane):
    sock = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    sock.connect_ex((f"10.{lane}.0.2", 7000 + lane))
    held[sock.fileno()] = sock, lane
    poller.register(sock, select.EPOLLRDHUP)
for lane in [0, 1, 2, 3] * 3600:
    dial(lane)
while True:
    for fd, _ in poller.poll():
        sock, lane = held.pop(fd)
        sock.close()
        dial(lane)
"""

network(3, round_trip=0.15)
target, member = Node("target", 1, descriptors=1024), Node("member", 0)
if not CONTROL:
    subprocess.Popen([*inside(2), sys.executable, "-c", FLOOD])
sleep(3)
flow = member.flow("burst", "add", target, ENDPOINTS, rest_ms=-1)
flow.go()
sleep(4)
failed = sum(step.status != 0 or not step.done for step in flow.steps()[:ENDPOINTS])
verdict(failed > 0, f"{failed} of {ENDPOINTS} new endpoints failed")
