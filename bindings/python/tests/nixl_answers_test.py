"""NIXL's agent moves the bytes that were asked for, and loses or reorders no notification."""

import itertools
import threading

import pytest
import stile
from agents import PAGE
from stile import nixl
from support import MIB, eventually


def test_writes_into_one_pool_keep_their_order_through_two_agents(rank):
    sender, first = rank("sender", 64, MIB, seed=1), rank("first", 64, MIB)
    second = rank("second")
    second.agent.register_memory(first.registered)
    second.pages = first.pages
    sender.meet(first)
    earlier = sender.prepare("WRITE", range(64), range(64))
    sender.meet(second)
    later = sender.prepare("WRITE", [0], [63])
    sender.agent.node.inject(stile.Fault.STALL, peer=first.agent.node.address, seconds=0.3)
    for step in (sender.agent.transfer, sender.finish):
        step(earlier)
        step(later)
    assert (first.pool[63] == sender.pool[0]).all()


def test_an_agent_and_its_node_each_get_their_own_notifications(ranks):
    sender, receiver = ranks
    sender.move("WRITE", [0], [0], b"first")
    with sender.agent.node.connect(receiver.agent.node.address) as endpoint:
        endpoint.notify(b"plain").wait()
    assert receiver.agent.node.snapshot().notifications == 2
    assert receiver.agent.get_new_notifs() == {"sender": [b"first"]}
    assert receiver.agent.node.notifications.poll().data == b"plain"


def test_placeholders_that_nobody_reads_stop_no_transfer(ranks):
    sender, receiver = ranks
    note, count = bytes(4000), 2500  # More than one sender's share of the queue.
    for handle in [sender.start("READ", [], [], note) for _ in range(count)]:
        sender.finish(handle)
    assert receiver.hear("sender", count) == [note] * count


def test_a_notification_that_waits_for_a_predecessor_is_reported(rank):
    sender, old = rank("sender"), rank("receiver")
    new = rank("receiver")
    sender.meet(old)
    old.agent.close()
    sender.agent.send_notif("receiver", b"lost")
    sender.agent.remove_remote_agent("receiver")
    sender.meet(new)
    with pytest.raises(nixl.nixlRemoteDisconnectError, match="may not have arrived"):
        sender.agent.send_notif("receiver", b"next")
    sender.agent.send_notif("receiver", b"next")
    assert new.hear("sender") == [b"next"]


def test_threads_that_poll_keep_a_senders_order(ranks):
    sender, receiver = ranks
    notes, over = [b"%d" % number for number in range(20000)], threading.Event()

    def poll():
        while not over.wait(0.0001):
            receiver.agent.update_notifs()

    threads = [threading.Thread(target=poll) for _ in range(4)]
    try:
        for thread in threads:
            thread.start()
        for note in notes:
            sender.agent.send_notif("receiver", note)
        eventually(lambda: len(receiver.agent.notifs.get("sender", [])) == len(notes))
    finally:
        over.set()
        for thread in threads:
            thread.join()
    assert receiver.agent.notifs["sender"] == notes


def test_strided_rows_as_tuples_are_refused(rank):
    alone = rank("alone")
    with pytest.raises(nixl.nixlInvalidParamError, match="as an array"):
        alone.agent.prep_xfer_dlist("", [(alone.base, PAGE, 0, 2 * PAGE, 4)], "DRAM")


def test_an_empty_descriptor_keeps_its_index(ranks):
    sender, receiver = ranks
    sender.here = sender.agent.prep_xfer_dlist("", [(0, 0, 0), *sender.pages], "DRAM")
    sender.there = sender.agent.prep_xfer_dlist("receiver", [(0, 0, 0), *receiver.pages], "DRAM")
    sender.move("WRITE", [0, 1], [0, 1])
    assert (receiver.pool[0] == sender.pool[0]).all()


def test_a_registered_view_outlasts_the_registration_around_it(ranks):
    sender, receiver = ranks
    receiver.agent.register_memory([receiver.pages[1]], "DRAM")
    sender.meet(receiver)
    receiver.agent.deregister_memory(receiver.registered)
    sender.move("WRITE", [1], [1])
    assert (receiver.pool[1] == sender.pool[1]).all()


def register_pages_1_and_2(owner):
    return owner.agent.register_memory([(owner.pages[1][0], owner.pool[1:3].nbytes, 0)], "DRAM")


@pytest.mark.parametrize("is_partial", [False, True])
@pytest.mark.parametrize("first", ["pool", "view"])
def test_a_part_of_a_view_works_while_either_is_registered(ranks, first, is_partial):
    sender, receiver = ranks
    registered = {"pool": receiver.registered, "view": register_pages_1_and_2(receiver)}
    if is_partial:
        metadata = receiver.agent.get_partial_agent_metadata(registered["view"])
        name = sender.agent.add_remote_agent(metadata)
        sender.there = sender.agent.prep_xfer_dlist(name, receiver.pages, "DRAM")
    else:
        sender.meet(receiver)
    receiver.agent.deregister_memory(registered.pop(first))
    sender.move("WRITE", [1, 2], [1, 2])
    assert (receiver.pool[1:3] == sender.pool[1:3]).all()
    for beside in (0, 3) if first == "pool" else ():
        with pytest.raises(nixl.nixlBackendError, match="revoked"):
            sender.move("WRITE", [beside], [beside])
    receiver.agent.deregister_memory(*registered.values())
    with pytest.raises(nixl.nixlBackendError, match="revoked"):
        sender.move("WRITE", [1], [1])


def test_a_part_of_a_view_outlasts_it_in_a_pool_that_has_replaced_its_own(ranks):
    sender, receiver = ranks
    view = register_pages_1_and_2(receiver)
    sender.meet(receiver)
    receiver.agent.deregister_memory(receiver.registered)
    receiver.agent.register_memory(receiver.registered)
    sender.meet(receiver)
    receiver.agent.deregister_memory(view)
    sender.move("WRITE", [1], [1])
    assert (receiver.pool[1] == sender.pool[1]).all()


def test_a_serialized_list_does_not_take_a_later_view_of_exactly_its_page(ranks):
    sender, receiver = ranks
    page = receiver.agent.get_xfer_descs([receiver.pages[1]], "DRAM")
    serialized = receiver.agent.get_serialized_descs(page)
    receiver.agent.register_memory([(*receiver.pages[1], "")], "DRAM")
    sender.meet(receiver)
    descs = sender.agent.deserialize_descs(serialized)
    sender.there = sender.agent.prep_xfer_dlist("receiver", descs, "DRAM")
    receiver.agent.deregister_memory(receiver.registered)
    with pytest.raises(nixl.nixlBackendError, match="revoked"):
        sender.move("WRITE", [1], [0])
    assert not receiver.pool.any()


@pytest.mark.parametrize("has_a_view", [False, True])
def test_a_serialized_list_does_not_outlast_its_buffer_in_a_later_pool(ranks, has_a_view):
    sender, receiver = ranks
    receiver.agent.deregister_memory(receiver.registered)
    known = [register_pages_1_and_2(receiver)]
    if has_a_view:
        known.append(receiver.agent.register_memory([receiver.pages[1]], "DRAM"))
    page = receiver.agent.get_xfer_descs([receiver.pages[1]], "DRAM")
    serialized = receiver.agent.get_serialized_descs(page)
    receiver.agent.register_memory(receiver.registered)
    sender.meet(receiver)
    descs = sender.agent.deserialize_descs(serialized)
    sender.there = sender.agent.prep_xfer_dlist("receiver", descs, "DRAM")
    for each in reversed(known):
        receiver.agent.deregister_memory(each)
    with pytest.raises(nixl.nixlBackendError, match="revoked"):
        sender.move("WRITE", [1], [0])
    assert not receiver.pool.any()


def test_a_serialized_page_ends_with_its_layer_and_a_pool_that_was_registered_again(ranks):
    sender, receiver = ranks
    layer = register_pages_1_and_2(receiver)
    page = receiver.agent.register_memory([receiver.pages[1]], "DRAM")
    receiver.agent.get_serialized_descs(receiver.agent.get_xfer_descs([receiver.pages[1]], "DRAM"))
    receiver.agent.deregister_memory(receiver.registered)
    receiver.agent.register_memory(receiver.registered)
    sender.meet(receiver)
    for each in (page, layer, receiver.registered):
        receiver.agent.deregister_memory(each)
    with pytest.raises(nixl.nixlBackendError, match="revoked"):
        sender.move("WRITE", [1], [1])
    assert not receiver.pool.any()


def test_a_view_that_no_serialized_list_names_still_lasts_as_long_as_a_later_pool(ranks):
    sender, receiver = ranks
    receiver.agent.deregister_memory(receiver.registered)
    view = receiver.agent.register_memory([receiver.pages[1]], "DRAM")
    receiver.agent.register_memory([receiver.pages[2]], "DRAM")
    receiver.agent.get_serialized_descs(receiver.agent.get_xfer_descs([receiver.pages[2]], "DRAM"))
    receiver.agent.register_memory(receiver.registered)
    sender.meet(receiver)
    receiver.agent.deregister_memory(view)
    sender.move("WRITE", [1], [1])
    assert (receiver.pool[1] == sender.pool[1]).all()


def test_a_serialized_list_outlasts_its_pool_only_by_a_view_that_it_knew(ranks):
    sender, receiver = ranks
    page = receiver.agent.get_xfer_descs([receiver.pages[1]], "DRAM")
    older = receiver.agent.get_serialized_descs(page)
    view = register_pages_1_and_2(receiver)
    newer = receiver.agent.get_serialized_descs(page)
    sender.meet(receiver)
    receiver.agent.deregister_memory(receiver.registered)

    def write_by(serialized):
        descs = sender.agent.deserialize_descs(serialized)
        sender.there = sender.agent.prep_xfer_dlist("receiver", descs, "DRAM")
        sender.move("WRITE", [1], [0])

    with pytest.raises(nixl.nixlBackendError, match="revoked"):
        write_by(older)
    assert not receiver.pool.any()
    write_by(newer)
    assert (receiver.pool[1] == sender.pool[1]).all()
    receiver.agent.register_memory(receiver.registered)
    sender.meet(receiver)
    receiver.agent.deregister_memory(view)
    with pytest.raises(nixl.nixlBackendError, match="revoked"):
        write_by(newer)


@pytest.mark.parametrize("pages", [1, 2])
def test_a_views_old_key_ends_with_its_pool_though_it_is_registered_again(ranks, pages):
    sender, receiver = ranks
    place = [(receiver.pages[1][0], pages * PAGE, 0)]
    view = receiver.agent.register_memory(place, "DRAM")
    sender.meet(receiver)
    for _ in range(2):
        receiver.agent.deregister_memory(view)
        receiver.agent.register_memory(place, "DRAM")
        receiver.agent.get_agent_metadata()
    sender.move("WRITE", [1], [1])
    receiver.agent.deregister_memory(receiver.registered)
    receiver.pool[:], receiver.pages = 0, receiver.pages[1:2]
    with pytest.raises(nixl.nixlBackendError, match="revoked"):
        sender.move("WRITE", [1], [1])
    assert not receiver.pool.any()
    sender.meet(receiver)
    sender.move("WRITE", [1], [0])
    assert (receiver.pool[1] == sender.pool[1]).all()


def test_a_pools_page_outlasts_the_view_that_was_registered_there(ranks):
    sender, receiver = ranks
    view = receiver.agent.register_memory([receiver.pages[1]], "DRAM")
    sender.meet(receiver)
    receiver.agent.deregister_memory(view)
    sender.move("WRITE", [1], [1])
    assert (receiver.pool[1] == sender.pool[1]).all()
    with pytest.raises(nixl.nixlNotFoundError):
        receiver.agent.deregister_memory(view)
    receiver.agent.deregister_memory(receiver.registered)
    with pytest.raises(nixl.nixlBackendError, match="revoked"):
        sender.move("WRITE", [1], [1])


def test_a_view_does_not_outlast_its_registration_for_a_pool_that_its_peer_never_got(ranks):
    sender, receiver = ranks
    receiver.agent.deregister_memory(receiver.registered)
    view = receiver.agent.register_memory([receiver.pages[0]], "DRAM")
    receiver.pages = receiver.pages[:1]
    sender.meet(receiver)
    receiver.agent.register_memory(receiver.registered)
    receiver.agent.deregister_memory(view)
    with pytest.raises(nixl.nixlBackendError, match="revoked"):
        sender.move("WRITE", [0], [0])


@pytest.mark.parametrize("order", list(itertools.permutations(range(3))))
def test_the_innermost_of_three_registrations_works_while_any_is_left(ranks, order) -> None:
    sender, receiver = ranks
    places = [receiver.pages[1], (receiver.base, 3 * PAGE, 0)]
    nest = [*(receiver.agent.register_memory([at], "DRAM") for at in places), receiver.registered]
    sender.meet(receiver)
    for each in order:
        sender.move("WRITE", [1], [1])
        receiver.agent.deregister_memory(nest[each])
    with pytest.raises(nixl.nixlBackendError, match="revoked"):
        sender.move("WRITE", [1], [1])


def test_a_view_does_not_pass_to_a_registration_that_its_peer_never_got(ranks) -> None:
    sender, receiver = ranks
    view = receiver.agent.register_memory([receiver.pages[1]], "DRAM")
    sender.meet(receiver)
    receiver.agent.register_memory([(receiver.base, 3 * PAGE, 0)], "DRAM")
    for each in (receiver.registered, view):
        receiver.agent.deregister_memory(each)
    with pytest.raises(nixl.nixlBackendError, match="revoked"):
        sender.move("WRITE", [1], [1])


@pytest.mark.parametrize("gone", [0, 1])
def test_a_view_of_two_overlapping_pools_works_while_either_is_left(ranks, gone: int) -> None:
    sender, receiver = ranks
    receiver.agent.deregister_memory(receiver.registered)
    rest = receiver.base + PAGE, (len(receiver.pages) - 1) * PAGE, 0
    places = (receiver.base, 3 * PAGE, 0), rest, receiver.pages[2]
    *pools, view = (receiver.agent.register_memory([at], "DRAM") for at in places)
    sender.meet(receiver)
    for each in (pools.pop(gone), view):
        receiver.agent.deregister_memory(each)
    sender.move("WRITE", [2], [2])
    receiver.agent.deregister_memory(pools[0])
    with pytest.raises(nixl.nixlBackendError, match="revoked"):
        sender.move("WRITE", [2], [2])
