"""The Mooncake engine when a peer's card changes, in a network namespace of its own."""

import os

import stile
from engines import PAGE, Near
from support import eventually, ip

LANES = 'insecure = true\n[[lane]]\nlisten = "%{0}:0"\n[[lane]]\nlisten = "%{0}:0"\n'


def test_a_peer_that_is_renumbered_is_reached_at_its_new_address(isolated, request, tmp_path):
    if not isolated:
        return
    etcd = request.getfixturevalue("etcd")
    ip("link add card type veth peer name other")
    engines = []
    for card, address in (("card", "10.9.0.1"), ("other", "10.9.0.100")):
        ip(f"link set {card} up")
        ip(f"addr add {address}/24 dev {card}")
    for card in ("card", "other"):
        (tmp_path / card).write_text(LANES.format(card))
        os.environ["STILE_CONFIG"] = str(tmp_path / card)
        engines.append(Near(card, etcd))
    peer, near = engines
    peer.name = "card"
    assert near.write(peer) == 0
    ip("addr del 10.9.0.1/24 dev card")
    assert near.write(peer) == -1
    ip("addr add 10.9.0.2/24 dev card")
    eventually(lambda: str(stile.Registry([etcd]).find("card")).count("10.9.0.2") == 2)
    peer.pool[:PAGE] = 0
    assert near.write(peer) == 0
    assert peer.read(0, PAGE) == near.read(0, PAGE)
