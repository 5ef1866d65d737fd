"""Monitors of transfers and of notifications, and peers that are known to be dead."""

import select
import threading

import pytest
import stile
from stile import nixl
from support import MIB, PATIENCE_S, eventually

PATIENCE_MS = int(1000 * PATIENCE_S)


def is_readable(waitable, seconds=0):
    return bool(select.select([waitable], [], [], seconds)[0])


def take(monitor, count):
    taken = []
    eventually(lambda: taken.extend(monitor.wait_any(10)) or len(taken) >= count)
    return taken


@pytest.mark.parametrize("note", [b"", bytes(9000)], ids=["plain", "long"])
def test_a_monitor_gives_each_handle_once_it_has_ended(rank, note):
    reader, slow, quick = rank("reader"), rank("slow", seed=1), rank("quick", seed=2)
    monitor, handles = nixl.nixl_completion_monitor(reader.agent), []
    slow.agent.node.inject(stile.Fault.STALL)
    for page, owner in enumerate((slow, quick)):
        reader.meet(owner)
        handles.append(reader.prepare("READ", [page], [page], note))
        reader.agent.transfer(handles[-1], monitor=monitor)
    assert monitor.wait_any() == [(handles[1], "DONE")] and (reader.pool[1] == quick.pool[1]).all()
    assert monitor.wait_all(20) == [] and monitor.size() == 1 and not is_readable(monitor)
    with pytest.raises(nixl.nixlRepostActiveError):
        reader.agent.transfer(handles[0])
    slow.agent.node.clear_faults()
    assert is_readable(monitor, PATIENCE_S)
    assert monitor.wait_all(0) == [(handles[0], "DONE")] and (reader.pool[0] == slow.pool[0]).all()
    assert not is_readable(monitor) and monitor.wait_any() == []


def test_a_monitor_tells_of_a_failure_and_loses_a_handle_that_is_released_or_reposted(ranks):
    sender, receiver = ranks
    agent, handles = sender.agent, [sender.prepare("WRITE", [at], [at]) for at in range(3)]
    first, second = nixl.nixl_completion_monitor(agent), nixl.nixl_completion_monitor(agent)
    for each in handles:
        agent.transfer(each, monitor=first)
        sender.finish(each)
    handles[0].release()
    receiver.agent.deregister_memory(receiver.registered)
    agent.transfer(handles[1], monitor=second)
    assert first.wait_all() == [(handles[2], "DONE")]
    assert second.wait_all() == [(handles[1], "ERR")]
    with pytest.raises(nixl.nixlBackendError, match="revoked"):
        agent.check_xfer_state(handles[1])
    with pytest.raises(nixl.nixlInvalidParamError):
        agent.transfer(handles[2], monitor=nixl.nixl_completion_monitor(receiver.agent))


def test_notifications_go_by_their_prefixes_and_the_rest_wake_the_agents_descriptor(ranks):
    sender, agent = ranks[0].agent, ranks[1].agent
    with nixl.nixl_notification_monitor() as pages, nixl.nixl_notification_monitor() as others:
        agent.add_notif_monitor(pages, b"kv:")
        for prefix in (b"kv:", b"k", b"kv:1"):
            with pytest.raises(nixl.nixlInvalidParamError):
                agent.add_notif_monitor(others, prefix)
        for note in (b"k", b"kv;", b"kv:1", b"kv:" + bytes(9000)):
            sender.send_notif("receiver", note)
        assert is_readable(pages, PATIENCE_S)
        assert take(pages, 2) == [("receiver", "sender", b"kv:" + it) for it in (b"1", bytes(9000))]
        assert is_readable(agent) and agent.get_new_notifs() == {"sender": [b"k", b"kv;"]}
        assert not is_readable(agent) and not is_readable(pages)

        agent.add_notif_monitor(others, b"")
        assert not agent.remove_notif_monitor(others, b"kv:")
        pages.close()
        sender.send_notif("receiver", b"kv:2")
        assert take(others, 1) == [("receiver", "sender", b"kv:2")]
        assert agent.remove_notif_monitor(others, b"")
        sender.send_notif("receiver", b"kv:3")
        assert ranks[1].hear("sender") == [b"kv:3"]


def test_a_monitor_that_is_not_read_holds_its_senders_and_loses_nothing(ranks):
    sender, agent = ranks[0].agent, ranks[1].agent
    notes = [bytes([number]) * MIB for number in range(40)]
    with nixl.nixl_notification_monitor() as monitor:
        agent.add_notif_monitor(monitor, b"")
        for note in notes:
            sender.send_notif("receiver", note)
        assert is_readable(monitor, PATIENCE_S)
        first = monitor.wait_any(PATIENCE_MS)
        assert len(first) < 20
        assert [text for *_, text in first + take(monitor, len(notes) - len(first))] == notes


def test_closing_a_monitor_ends_a_wait():
    monitor = nixl.nixl_notification_monitor()
    closer = threading.Timer(0.01, monitor.close)
    closer.start()
    with pytest.raises(RuntimeError, match="closed"):
        monitor.wait_any()
    closer.join()


@pytest.mark.parametrize("fault", [stile.Fault.DROP, stile.Fault.KILL])
def test_reads_from_a_dead_peer_fail_at_once_until_it_is_back(rank, monkeypatch, fault):
    monkeypatch.setenv("STILE_NIXL_DEADLINE_S", "2")
    reader, owner = rank("reader"), rank("owner", seed=1)
    reader.meet(owner)
    reader.move("READ", [0], [0])
    owner.agent.node.inject(fault)

    def first_check():
        try:
            return reader.agent.check_xfer_state(reader.start("READ", [1], [1]))
        except nixl.nixlRemoteDisconnectError as error:
            return str(error)

    def is_known_dead():  # A failure that is seen a second late proves nothing.
        with pytest.raises(nixl.nixlRemoteDisconnectError, match="silent"):
            reader.move("READ", [2], [2])
        return first_check() != "PROC"

    eventually(is_known_dead)
    assert all("nothing was read" in first_check() for _ in range(100))
    owner.agent.node.clear_faults()
    eventually(lambda: first_check() in ("PROC", "DONE"))
    reader.move("READ", [3], [3])
    assert (reader.pool[3] == owner.pool[3]).all() and owner.agent.get_new_notifs() == {}
