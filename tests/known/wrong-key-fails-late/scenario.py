"""A node with one I/O thread has 500 endpoints, each with one add, to nodes that have another key.

In the control those nodes are dead.
"""

from time import sleep

from rig import CONTROL, Node, network, verdict

PEERS = 20

network(1 + PEERS)
sender = Node("sender", 0, key=1, io_threads=1)
peers = [Node(f"p{host}", host, key=2, io_threads=1) for host in range(1, 1 + PEERS)]
for peer in peers if CONTROL else []:
    peer.process.kill()
flows = [sender.flow(peer.name, "add", peer, 500 // PEERS, rest_ms=-1) for peer in peers]
for flow in flows:
    flow.go()
sleep(6)
waits = [step.done - step.t0 for flow in flows for step, _ in flow.failures()]
late = sum(wait > 2.3 for wait in waits)
verdict(late, f"{late} of {len(waits)} failures took over 2.3 s, and the longest {max(waits):.2f} s")
