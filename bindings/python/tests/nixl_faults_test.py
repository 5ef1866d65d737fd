"""NIXL's calls when lanes, peers or what peers have said go wrong."""

import os

import pytest
import stile
from mooncake_senders_test import DeliveringRelay
from stile import nixl
from support import MIB, eventually, private_host, run_program

LANE_WARNINGS = r"(.*\[warning\] lane \d.*\n)*"


def test_damaged_metadata_is_refused_and_adds_nobody(rank):
    agent, metadata = rank("a").agent, rank("b").agent.get_agent_metadata()
    for at in range(len(metadata)):
        flipped = metadata[:at] + bytes([metadata[at] ^ 1]) + metadata[at + 1 :]
        for bad in (metadata[:at], flipped, metadata + bytes(at + 1)):
            with pytest.raises(nixl.nixlMismatchError):
                agent.add_remote_agent(bad)
    with pytest.raises(nixl.nixlMismatchError, match="version 2"):
        agent.add_remote_agent(metadata.replace(b"nixl\1", b"nixl\2"))
    assert not agent.check_remote_metadata("b")
    assert agent.add_remote_agent(metadata) == b"b" and agent.check_remote_metadata("b")


def test_stale_metadata_opens_nothing_and_does_not_replace_newer(ranks):
    sender, receiver = ranks
    stale = receiver.agent.get_agent_metadata()
    receiver.agent.deregister_memory(receiver.registered)
    receiver.agent.register_memory(receiver.registered)
    for note in (b"short", bytes(MIB)):
        with pytest.raises(nixl.nixlBackendError, match="revoked"):
            sender.move("WRITE", [0], [0], note)
    assert not receiver.pool.any()
    sender.meet(receiver)
    with pytest.raises(nixl.nixlNotAllowedError, match="stale"):
        sender.agent.add_remote_agent(stale)
    sender.there = sender.agent.prep_xfer_dlist("receiver", receiver.pages, "DRAM")
    sender.move("WRITE", [0], [0], b"fresh")
    assert receiver.hear("sender") == [b"fresh"]


def test_a_successor_with_the_same_name_ports_and_memory_gets_nothing_of_the_old(
    rank, monkeypatch, tmp_path, capfd
):
    sender, host = rank("sender", seed=1), private_host()
    lanes = "".join(f'[[lane]]\nlisten = "{host}:{port}"\n' for port in (7001, 7002))
    (tmp_path / "stile.toml").write_text(lanes)
    monkeypatch.setenv("STILE_CONFIG", str(tmp_path / "stile.toml"))
    old = rank("receiver")
    sender.meet(old)
    sender.move("WRITE", [], [], b"hello")
    handle = sender.prepare("WRITE", [0], [0], b"for the old")
    old_metadata = old.agent.get_agent_metadata()
    old.agent.close()

    new = rank("receiver")
    new.agent.register_memory(old.registered)
    sender.agent.transfer(handle)
    with pytest.raises(nixl.nixlRemoteDisconnectError):
        sender.finish(handle)
    sender.agent.send_notif("receiver", b"for the old")
    # Not by readouterr(), which reads and then truncates, and loses what is written in between.
    eventually(lambda: b"1 notification(s) to agent" in os.pread(2, MIB, 0))
    with pytest.raises(nixl.nixlRemoteDisconnectError, match="may not have arrived"):
        sender.agent.send_notif("receiver", b"for the old")
    with pytest.raises(nixl.nixlNotAllowedError):
        sender.meet(new)

    assert sender.agent.remove_remote_agent("receiver")
    sender.meet(new)
    with pytest.raises(nixl.nixlNotAllowedError, match="stale"):
        sender.agent.add_remote_agent(old_metadata)
    for call in (sender.agent.transfer, sender.agent.check_xfer_state):
        with pytest.raises(nixl.nixlNotFoundError):
            call(handle)
    sender.move("WRITE", [1], [1], b"for the new")
    assert new.hear("sender") == [b"for the new"] and not old.pool.any()


def test_a_transfer_outlasts_an_outage_that_would_fail_an_endpoint(ranks):
    sender, receiver = ranks
    sender.agent.node.inject(stile.Fault.DROP, seconds=2.5, after_bytes=10000)
    sender.agent.send_notif("receiver", b"m" * 100000)
    sender.move("WRITE", range(64), range(64), b"whole")
    assert (receiver.pool == sender.pool).all()
    assert sorted(receiver.hear("sender", 2)) == [b"m" * 100000, b"whole"]


def test_a_silent_peer_fails_work_at_the_deadline_and_is_not_barred(rank, monkeypatch, capfd):
    monkeypatch.setenv("STILE_NIXL_DEADLINE_S", "1")
    with pytest.raises(nixl.nixlInvalidParamError, match="STILE_NIXL_DEADLINE_S"):
        rank("sender")
    monkeypatch.setenv("STILE_NIXL_DEADLINE_S", "2")
    sender, receiver = rank("sender", seed=1), rank("receiver")
    sender.meet(receiver)
    sender.agent.node.inject(stile.Fault.KILL)
    sender.agent.send_notif("receiver", bytes(MIB))  # It outlasts the deadline.
    long_note = sender.start("WRITE", [], [], bytes(9000))  # It is behind that, and does not.
    with pytest.raises(nixl.nixlBackendError, match="silent"):
        sender.finish(handle := sender.start("WRITE", [0], [0]))
    with pytest.raises(nixl.nixlBackendError, match="silent"):
        sender.finish(long_note)
    sender.agent.node.clear_faults()
    sender.agent.transfer(handle)
    sender.finish(handle)
    sender.agent.send_notif("receiver", b"m" * 9000)
    assert receiver.hear("sender", 2) == [bytes(MIB), b"m" * 9000]
    assert (receiver.pool[0] == sender.pool[0]).all()
    assert "may not have arrived" not in capfd.readouterr().err


def test_closing_raises_for_a_notification_that_is_lost(ranks, capfd):
    sender, receiver = ranks
    receiver.agent.close()
    sender.agent.send_notif("receiver", b"too late")
    with pytest.raises(nixl.nixlCancelledError, match="1 notification"):
        sender.agent.close()
    assert sender.agent.node.closed and capfd.readouterr().err.count("1 notification(s)") == 1


def test_a_write_never_lands_once_its_agent_has_closed(rank, tmp_path, monkeypatch):
    lane, settings = f"{private_host()}:7000", tmp_path / "stile.toml"
    with DeliveringRelay(lane) as relay:
        settings.write_text(f'[[lane]]\nlisten = "{lane}"\nadvertise = "{relay.address}"\n')
        sender = rank("sender")
        monkeypatch.setenv("STILE_CONFIG", str(settings))
        sender.meet(receiver := rank("receiver"))
        sender.move("WRITE", [0], [0])
        sender.pool[0] = 1
        sender.start("WRITE", [0], [0])
        eventually(lambda: relay.holds)
        sender.agent.close()
        relay.deliver()
        assert not receiver.pool[0].any()


def test_a_read_that_was_forgotten_does_not_land_over_the_next_into_its_pages(rank):
    reader, slow, quick = rank("reader"), rank("slow", seed=1), rank("quick", seed=2)
    slow.agent.node.inject(stile.Fault.STALL)
    reader.meet(slow)
    forgotten = reader.start("READ", [1, 3, 5], [1, 3, 5])
    reader.meet(quick)
    later = reader.start("READ", [3, 6], [3, 6])
    reader.move("READ", [2, 4], [2, 4])  # Pages in between wait for neither.
    slow.agent.node.clear_faults()
    reader.finish(later)
    reader.finish(forgotten)
    assert (reader.pool[[2, 3, 4, 6]] == quick.pool[[2, 3, 4, 6]]).all()
    assert (reader.pool[[1, 5]] == slow.pool[[1, 5]]).all()


@pytest.mark.parametrize("operation", ["READ", "WRITE"])
def test_a_short_transfer_does_not_pass_a_long_one_into_the_same_page(rank, operation):
    near, far = rank("near", page_bytes=MIB), rank("far", page_bytes=MIB)
    source, target, pages = (far, near, [63, 0]) if operation == "READ" else (near, far, [0, 63])
    source.pool[0], source.pool[1:] = 2, 1
    near.meet(far)
    near.agent.node.inject(stile.Fault.STALL)
    long = near.start(operation, range(64), range(64))
    short = near.start(operation, pages[:1], pages[1:])
    near.agent.node.clear_faults()
    near.finish(short)
    near.finish(long)
    assert (target.pool[[0, 63]] == 2).all() and (target.pool[1:63] == 1).all()


@pytest.mark.parametrize("how", ["release", "deregister", "close"])
def test_a_running_read_fills_nothing_once_its_memory_has_been_taken_back(rank, how):
    reader, owner = rank("reader", page_bytes=MIB), rank("owner", page_bytes=MIB)
    owner.pool[:] = 1
    reader.meet(owner)
    owner.agent.node.inject(stile.Fault.STALL, after_bytes=100000)
    handle = reader.start("READ", range(64), range(64), b"read")
    eventually(reader.pool[:8].any)
    owner.agent.node.inject(stile.Fault.STALL)
    with pytest.raises(nixl.nixlRepostActiveError):
        reader.agent.transfer(handle)
    {
        "release": handle.release,
        "deregister": lambda: reader.agent.deregister_memory(reader.registered),
        "close": reader.agent.close,
    }[how]()
    reader.pool[:] = 0
    owner.agent.node.clear_faults()
    if how != "release":
        with pytest.raises((nixl.nixlCancelledError, nixl.nixlBackendError)):
            reader.agent.check_xfer_state(handle)
        with pytest.raises((nixl.nixlNotFoundError, nixl.nixlBackendError)):
            reader.agent.transfer(handle)
    if how != "close":
        reader.move("WRITE", [], [], b"later")
        assert owner.hear("reader") == [b"later"]
    assert not reader.pool.any()


def test_a_cancelled_write_is_never_announced(rank):
    sender, receiver = rank("sender", page_bytes=MIB), rank("receiver", page_bytes=MIB)
    sender.meet(receiver)
    sender.agent.node.inject(stile.Fault.STALL)
    handle = sender.start("WRITE", range(64), range(64), b"cancelled")
    sender.agent.cancel_xfer_handle(handle)
    sender.agent.node.clear_faults()
    with pytest.raises(nixl.nixlCancelledError):
        sender.finish(handle)
    sender.move("WRITE", [0], [0], b"later")
    assert receiver.hear("sender") == [b"later"]


def test_dropping_an_agent_closes_its_node_once_its_handles_have_gone():
    agent = nixl.nixl_agent("dropped")
    node, handle = agent.node, agent.prep_xfer_dlist("", [], "DRAM")
    del agent
    assert not node.closed
    del handle
    assert node.closed


def test_a_fork_leaves_the_parents_agent_alone_and_its_own_last_notification_arrives():
    run_program("""
        import multiprocessing, pytest
        from stile import nixl

        def child():
            global kept
            with pytest.raises(nixl.nixlBackendError, match="forked"):
                parent.get_new_notifs()
            parent.close()
            kept = nixl.nixl_agent("child")
            kept.send_notif(kept.add_remote_agent(metadata), bytes(1 << 20))

        parent = nixl.nixl_agent("parent")
        metadata = parent.get_agent_metadata()
        process = multiprocessing.get_context("fork").Process(target=child)
        process.start()
        process.join()
        assert process.exitcode == 0 and parent.get_new_notifs() == {"child": [bytes(1 << 20)]}
    """, stderr=LANE_WARNINGS)


@pytest.mark.parametrize("cut_off", [False, True])
def test_the_exit_finishes_a_write_that_nobody_checks_or_says_that_it_could_not(rank, cut_off):
    receiver = rank("receiver", pages=1, page_bytes=64 * MIB)
    program = f"""
        import numpy, stile.nixl
        agent, source = stile.nixl.nixl_agent("brief"), numpy.ones(64 << 20, numpy.uint8)
        here = agent.register_memory([(source.ctypes.data, source.size, 0, "")], "DRAM").trim()
        peer = agent.add_remote_agent({receiver.agent.get_agent_metadata()})
        there = agent.get_xfer_descs({receiver.pages}, "DRAM")
        if {cut_off}:
            agent.node.inject(stile.Fault.DROP)
        agent.transfer(agent.initialize_xfer("WRITE", here, there, peer, bytes(9000)))
    """
    loss = r"stile: 1 NIXL transfer\(s\) did not succeed.*\n" * cut_off
    run_program(program, stderr=LANE_WARNINGS + loss + LANE_WARNINGS)
    assert receiver.agent.get_new_notifs() == ({} if cut_off else {"brief": [bytes(9000)]})
    assert cut_off or receiver.pool.all()


def test_a_long_notification_that_has_not_left_is_cancelled_with_its_transfer(ranks):
    sender, receiver = ranks
    sender.agent.node.inject(stile.Fault.STALL)
    sender.start("WRITE", [], [], bytes(9000)).release()
    sender.agent.node.clear_faults()
    sender.agent.send_notif("receiver", b"m" * 9000)
    assert receiver.hear("sender") == [b"m" * 9000]
