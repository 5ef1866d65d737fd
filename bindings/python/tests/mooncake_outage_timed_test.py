"""The Mooncake engine with its default timeout: it waits for a silent peer, but not a dead one."""

import threading
import time

import pytest
from engines import PAGE, Far, Near
from mooncake_senders_test import DeliveringRelay
from stile import Direction, Fault
from support import MIB, private_host

OUTAGE_S, VERDICT_S = 5, 4


@pytest.fixture(autouse=True)
def shortest_mooncake_timeout(monkeypatch):
    monkeypatch.delenv("MC_TRANSFER_TIMEOUT", raising=False)


def seconds_to_fail(call, *arguments):
    began = time.monotonic()
    assert call(*arguments) == -1
    return time.monotonic() - began


@pytest.mark.parametrize("peer_is", ["new", "known"])
def test_a_write_waits_for_a_peer_that_is_paused(near, far, peer_is):
    far.register()
    assert peer_is == "new" or near.write(far, PAGE) == 0
    far.process.freeze()
    threading.Timer(OUTAGE_S, far.process.thaw).start()
    assert near.write(far) == 0
    assert far.read(0, PAGE) == near.read(0, PAGE)


@pytest.mark.parametrize(
    "peer_is, entry", [("known", "lasts"), ("known", "expires"), ("new", "expires")]
)
def test_and_for_one_whose_name_is_in_etcd(spawn, etcd, peer_is, entry):
    near, name = Near("127.0.0.1", etcd), private_host()
    far = Far(spawn, name, etcd).register()
    far.name = name
    assert peer_is == "new" or near.write(far, PAGE) == 0
    far.process.freeze()
    threading.Timer(OUTAGE_S + (entry == "expires") * Near.lease_s, far.process.thaw).start()
    assert near.write(far) == 0
    assert far.read(0, PAGE) == near.read(0, PAGE)


def test_and_for_one_that_is_first_met_at_the_end_of_a_long_pause(spawn, etcd):
    near, name = Near("127.0.0.1", etcd), private_host()
    far = Far(spawn, name, etcd).register()
    far.name = name
    far.process.freeze()
    time.sleep(Near.lease_s + 2)
    threading.Timer(1.5, far.process.thaw).start()
    assert near.write(far) == 0


def test_and_for_one_whose_first_connection_is_reset(near, far):
    with DeliveringRelay(far.register().name) as relay:
        far.name = relay.address
        far.process.freeze()
        threading.Timer(1, relay.hang_up).start()
        threading.Timer(OUTAGE_S, far.process.thaw).start()
        assert near.write(far) == 0
    assert far.read(0, PAGE) == near.read(0, PAGE)


def test_but_not_for_a_stranger_that_always_hangs_up(near, far):
    with DeliveringRelay(far.register().name) as relay:
        far.name = relay.address
        relay.refuse()
        assert seconds_to_fail(near.write, far) < VERDICT_S


def test_a_write_goes_on_after_an_outage_in_its_middle(near, far):
    assert near.write(far.register(), MIB) == 0
    near.node.inject(Fault.STALL, direction=Direction.SENT, after_bytes=30_000)
    threading.Timer(OUTAGE_S, near.node.clear_faults).start()
    assert near.write(far, 0, MIB) == 0
    assert far.read(0, MIB) == near.read(0, MIB)


def test_a_dead_peer_is_not_waited_for(near, spawn):
    far, stranger = Far(spawn, private_host()).register(), Near()
    assert near.write(far) == 0
    near.node.inject(Fault.STALL, direction=Direction.SENT, after_bytes=30_000)
    under_way = near.submit(far, 0, MIB)
    far.process.kill()
    near.node.clear_faults()
    assert seconds_to_fail(near.status, under_way) < VERDICT_S + 1  # With its lease.
    for sender in (near, near, stranger):
        assert seconds_to_fail(sender.write, far) < VERDICT_S


def test_a_silent_peer_is_given_up_at_the_timeout(far, monkeypatch):
    monkeypatch.setenv("MC_TRANSFER_TIMEOUT", "5")
    near = Near()
    assert near.write(far.register()) == 0
    far.process.freeze()
    for sender in (near, Near()):
        assert 5 <= seconds_to_fail(sender.write, far) + 0.1 < 5 + VERDICT_S


def test_a_silent_peer_is_given_up_sooner_while_etcd_is_away(spawn, etcd_server):
    near, name = Near("127.0.0.1", etcd_server.address), private_host()
    far = Far(spawn, name, etcd_server.address).register()
    far.name = name
    assert near.write(far) == 0
    etcd_server.stop()
    far.process.freeze()
    assert seconds_to_fail(near.write, far) < VERDICT_S
    far.process.thaw()
    assert near.write(far) == 0
