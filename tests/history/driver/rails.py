"""Soft-RoCE beside each fabric lane, in the guest that ./dev rdma boots.

Soft-RoCE works only in the first network namespace. So there each node's card has a twin with the
same address, on a bridge of the driver's. Faults go by address, and so strike both alike.
"""

import itertools
from collections.abc import Iterable
from pathlib import Path

from .network import FABRIC, NODES, Network, Unavailable, host, run

FIRST_NAMESPACE = ["nsenter", "--target", "1", "--net"]
MTU = 4200


def _bring_up_twin(node: int, lane: int) -> None:
    if lane in FABRIC:
        script = f"""link set roce{node}{lane} up
            route replace default dev roce{node}{lane} table 10{node}{lane}"""
        run(*FIRST_NAMESPACE, "ip", "-batch", "-", script=script)


def _add_twins(_: Network) -> None:
    for lane in FABRIC:
        run("ip", "link", "add", f"rail{lane}", "up", "type", "bridge")
    for node, lane in itertools.product(NODES, FABRIC):
        card, own = f"roce{node}{lane}", host(node, lane)
        cable = f"type veth peer name {card} mtu {MTU} netns 1"
        run(*f"ip link add to_{card} mtu {MTU} up master rail{lane} {cable}".split())
        script = f"""address add {own}/24 dev {card}
            rule add pref 10 iif lo from {own} lookup 10{node}{lane}"""
        run(*FIRST_NAMESPACE, "ip", "-batch", "-", script=script)
        _bring_up_twin(node, lane)
        run(*FIRST_NAMESPACE, "rdma", "link", "add", f"rxe_{card}", "type", "rxe", "netdev", card)


class Rails(Network):
    def __init__(self, scratch: Path):
        if not Path("/run/stile-guest").exists():
            raise Unavailable("this is not the guest of ./dev rdma")
        super().__init__(scratch, _add_twins)

    @staticmethod
    def roce_cables(node: int, lanes: Iterable[int], plugged: bool) -> None:
        """The lanes' TCP goes on. Nothing tells the node, since the fault is beyond its switch."""
        master = "master rail{lane}" if plugged else "nomaster"
        lines = (f"link set to_roce{node}{lane} {master.format(lane=lane)}" for lane in lanes)
        run("ip", "-batch", "-", script="\n".join(lines))

    @staticmethod
    def link_down(node: int, lane: int) -> None:
        Network.link_down(node, lane)
        if lane in FABRIC:
            run(*FIRST_NAMESPACE, "ip", "link", "set", f"roce{node}{lane}", "down")

    @staticmethod
    def link_up(node: int, lane: int) -> None:
        """TCP comes back first, as it may on a real card."""
        Network.link_up(node, lane)
        _bring_up_twin(node, lane)
