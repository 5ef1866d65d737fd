"""A third host keeps 3,600 silent connections on each lane of a node with 128 descriptors.

A member beside it opens endpoints, one at a time. In the control there is no stranger.
"""

import subprocess
import sys
from time import sleep

from rig import CONTROL, Node, inside, network, verdict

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

network(3)
target, member = Node("target", 1, descriptors=128), Node("member", 0)
if not CONTROL:
    subprocess.Popen([*inside(2), sys.executable, "-c", FLOOD])
sleep(3)
waits = []
for number in range(5):
    flow = member.flow(f"newcomer{number}", "add", target, rest_ms=-1)
    flow.go()
    step = flow.first_outcome()
    waits.append(step.done - step.t0)
usual = sorted(waits)[2]
verdict(usual > 0.6, f"a first add usually took {usual:.2f} s, where the backlog should take 0.4")
