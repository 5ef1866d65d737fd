"""An idle node, on a host whose routing daemon keeps changing a route of a card that is no lane."""

import subprocess
import time

import stile
from support import ip

ROUTES, CHANGES_A_SECOND = 4096, 50


def test_it_takes_little_of_a_core(isolated) -> None:
    if not isolated:
        return
    ip("link add pods type veth peer name eth0")
    for card, address in ("pods", "172.16.0.1/16"), ("eth0", "10.0.0.1/24"):
        ip(f"link set {card} up")
        ip(f"address add {address} dev {card}")
    table = (f"route add 100.{64 + n // 256}.{n % 256}.0/26 dev pods\n" for n in range(ROUTES))
    subprocess.run(["ip", "-batch", "-"], input="".join(table), text=True, check=True)

    config = stile.Config(lanes=[stile.Lane("10.0.0.1:0")], key=stile.ClusterKey.generate())
    with (
        stile.Node(config),
        subprocess.Popen(["ip", "-batch", "-"], stdin=subprocess.PIPE, text=True) as daemon,
    ):
        used_s, began = time.process_time(), time.monotonic()
        for change in range(4 * CHANGES_A_SECOND):
            verb = "del" if change % 2 else "add"
            print(f"route {verb} 192.168.77.1/32 dev pods", file=daemon.stdin, flush=True)
            time.sleep(1 / CHANGES_A_SECOND)
        assert time.process_time() - used_s < 0.15 * (time.monotonic() - began)
