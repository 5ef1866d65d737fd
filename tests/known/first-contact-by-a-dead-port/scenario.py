"""A node is given one host:port of a peer that it has never met, and that lane alone is down.

In the control it is given all four.
"""

from rig import CONTROL, Node, cut, network, verdict

network(2)
target, origin = Node("target", 0), Node("origin", 1)
cut(0, [0])
add = origin.flow("add", "add", target, rest_ms=-1, address=None if CONTROL else target.lanes[0])
add.go()
failed = add.first_outcome().status
verdict(failed, f"the add {'failed' if failed else 'succeeded'}, with three sound lanes of four")
