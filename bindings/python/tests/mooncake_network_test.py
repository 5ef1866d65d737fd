"""The Mooncake engine when a card changes, in a network namespace of its own."""

import ctypes
import os
import threading

import pytest
import stile
from engines import PAGE, Far, Near, Worker
from support import eventually, ip

CLONE_NEWNET, OUTAGE_S = 0x40000000, 5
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


class Elsewhere(Worker):
    """In a network namespace of its own, with a cable to its parent's."""

    def __init__(self):
        assert ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0
        ip(f"link add other type veth peer name card netns {os.getppid()}")
        ip("addr add 10.9.0.2/24 dev other")
        self.set_cable("up")
        super().__init__("10.9.0.2")

    def set_cable(self, state):
        ip(f"link set other {state}")


@pytest.mark.parametrize("own", ["cable", "route"])
def test_a_first_write_waits_for_the_senders(own, isolated, spawn, monkeypatch, tmp_path):
    if not isolated:
        return
    monkeypatch.delenv("MC_TRANSFER_TIMEOUT")
    stile.ClusterKey.generate().save(tmp_path / "key")
    monkeypatch.setenv("STILE_KEY_FILE", str(tmp_path / "key"))
    far = Far(spawn, kind=Elsewhere).register()
    if own == "cable":
        far.process.set_cable("down")
        mend = far.process.set_cable, ["up"]
    else:
        mend = ip, ["route add 10.9.0.0/24 dev card"]
    ip(f"addr add 10.9.0.1/{24 if own == 'cable' else 32} dev card")
    ip("link set card up")
    near = Near("10.9.0.1")
    (repair := threading.Timer(OUTAGE_S, *mend)).start()
    assert near.write(far) == 0
    repair.join()
    assert far.read(0, PAGE) == near.read(0, PAGE)
