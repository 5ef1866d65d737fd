"""Open bugs that show every time. Each test asks for what a user would expect, and is refused."""

import contextlib

import numpy as np
import pytest
import stile
from engines import PAGE, SIZE, Worker
from stile import nixl
from stile.mooncake import TransferEngine
from support import MIB, PATIENCE_S, StillOpen, private_host


def known_issue(journal_file, raises=StillOpen):
    return pytest.mark.xfail(strict=True, raises=raises, reason=f"journal/bugs/{journal_file}.md")


@known_issue("x03-late-write-lands-in-the-next-registration")
def test_a_mooncake_write_for_an_abandoned_buffer_spares_the_next_one_at_its_address(near):
    peer = Worker()
    assert peer.engine.register_memory(peer.base, MIB) == near.write(peer) == 0
    assert peer.engine.unregister_memory(peer.base) == 0
    peer.pool[:] = 0
    assert peer.engine.register_memory(peer.base, MIB) == 0
    if near.write(peer, PAGE) == 0 and peer.pool.any():
        raise StillOpen


@known_issue("dead-peers-later-buffer-is-not-refused")
def test_a_first_mooncake_write_by_a_bare_port_for_a_dead_process_spares_its_successor(near):
    peer = Worker(f"{private_host()}:7000")
    assert peer.engine.register_memory(peer.base, MIB) == 0
    peer.engine = None
    peer.engine = TransferEngine()
    assert peer.engine.initialize(peer.name, "P2PHANDSHAKE", "tcp", "") == 0
    assert peer.engine.register_memory(peer.base, SIZE) == 0
    if near.write(peer) == 0 and peer.pool.any():
        raise StillOpen


def on_the_ports_of(address):
    lanes = tuple(stile.Lane(lane.lstrip("+"), fallback="+" in lane) for lane in address.lanes)
    return stile.Node(stile.Config(lanes=lanes))


@known_issue("x08-newcomer-answers-for-a-lost-peer")
def test_a_newcomer_on_a_lost_peers_ports_does_not_answer_for_it():
    with stile.Node() as sender:
        with stile.Node(stile.Config.on_host(private_host())) as peer:
            peer.publish("pool", "the peer's")
            address = peer.address
        with on_the_ports_of(address) as newcomer:
            newcomer.publish("pool", "another's")
            if sender.lookup(address.text.partition("@")[0], "pool") == "another's":
                raise StillOpen


@known_issue("untaken-blocks-die-with-their-receiver")
def test_a_confirmed_block_outlasts_a_receiver_that_had_not_taken_it():
    with stile.Node() as sender:
        with stile.Node(stile.Config.on_host(private_host())) as receiver:
            address, inbox = receiver.address, stile.Inbox(receiver, slots=2, block_bytes=PAGE)
            with stile.Outbox(sender, address) as outbox:
                outbox.send(np.ones(PAGE, np.uint8)).wait(PATIENCE_S)
            inbox.close()
        with on_the_ports_of(address) as restarted:
            if stile.Inbox(restarted, slots=2, block_bytes=PAGE).poll() is None:
                raise StillOpen


@known_issue("nixl-old-metadata-reads-next-buffer")
def test_an_abandoned_requests_descriptors_do_not_read_the_next_buffer(ranks) -> None:
    reader, owner = ranks
    abandoned = owner.pages
    owner.agent.deregister_memory(owner.registered)
    owner.pool[:], reader.pool[:] = 2, 0
    owner.agent.register_memory(owner.registered)
    name = reader.agent.add_remote_agent(owner.agent.get_agent_metadata())
    with contextlib.suppress(nixl.nixlBackendError, nixl.nixlNotFoundError):
        reader.there = reader.agent.prep_xfer_dlist(name, abandoned, "DRAM")
        reader.move("READ", [0], [0])
    if reader.pool.any():
        raise StillOpen


@known_issue("nixl-outer-deregistration-breaks-inner", raises=nixl.nixlBackendError)
def test_a_part_of_a_view_whose_key_was_given_out_first_outlasts_the_pool(ranks) -> None:
    sender, receiver = ranks
    receiver.agent.deregister_memory(receiver.registered)
    receiver.agent.register_memory([(receiver.base, receiver.pool[:2].nbytes, 0)], "DRAM")
    receiver.agent.get_agent_metadata()
    receiver.agent.register_memory(receiver.registered)
    sender.meet(receiver)
    receiver.agent.deregister_memory(receiver.registered)
    sender.move("WRITE", [1], [1])


@known_issue("nixl-inner-deregistration-breaks-pool", raises=nixl.nixlBackendError)
def test_a_pools_page_outlasts_a_view_whose_key_was_given_out_before_the_pools(ranks):
    sender, receiver = ranks
    receiver.agent.deregister_memory(receiver.registered)
    view = receiver.agent.register_memory([receiver.pages[1]], "DRAM")
    receiver.agent.get_agent_metadata()
    receiver.agent.register_memory(receiver.registered)
    sender.meet(receiver)
    receiver.agent.deregister_memory(view)
    sender.move("WRITE", [1], [1])
