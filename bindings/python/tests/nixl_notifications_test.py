"""Waiting for NIXL's notifications: to arrive here, and to leave before the exit."""

import functools
import select
from typing import Any

import pytest
from engines import Relay
from stile import nixl
from support import PATIENCE_S, at_every_step, interrupt, private_host, run_program


def test_an_agent_is_readable_while_it_has_notifications(ranks):
    sender, receiver = ranks
    assert not select.select([receiver.agent], [], [], 0)[0]
    sender.agent.send_notif("receiver", b"request 7")
    assert select.select([receiver.agent], [], [], PATIENCE_S)[0]
    assert receiver.agent.get_new_notifs() == {"sender": [b"request 7"]}
    assert not select.select([receiver.agent], [], [], 0)[0]


@pytest.mark.parametrize("has_monitor", [False, True])
def test_what_an_interrupted_call_had_taken_still_wakes_a_waiter(ranks, has_monitor: bool) -> None:
    sender, receiver = ranks
    source, take, got = receiver.agent, receiver.agent.get_new_notifs, []
    if has_monitor:
        receiver.agent.add_notif_monitor(source := nixl.nixl_notification_monitor(), b"")
        take = functools.partial(source.wait_any, 0)

    def send() -> None:
        sender.move("WRITE", [], [], b"note")
        assert select.select([source], [], [], PATIENCE_S)[0]

    send()
    for _ in at_every_step(lambda: got.append(take()), interrupt):
        is_readable = bool(select.select([source], [], [], 0)[0])
        assert is_readable == bool(take())
        send()


@pytest.mark.parametrize(
    "work, end",
    [
        ("agent.send_notif(peer, b'last')", "pass"),
        ("agent.send_notif(peer, b'last')", "agent.close()"),
        ("agent.transfer(agent.initialize_xfer('WRITE', none, none, peer, b'last'))", "pass"),
    ],
    ids=["exit", "close", "transfer"],
)
def test_the_end_rides_out_an_outage_as_a_transfer_would(rank, monkeypatch, work, end) -> None:
    receiver = rank("receiver")
    monkeypatch.setenv("STILE_NIXL_DEADLINE_S", str(int(PATIENCE_S)))
    program = f"""
        import stile.nixl
        agent = stile.nixl.nixl_agent("brief")
        peer = agent.add_remote_agent({receiver.agent.get_agent_metadata()})
        none = agent.get_xfer_descs([], "DRAM")
        agent.node.inject(stile.Fault.DROP, seconds=7)
        {work}
        {end}
    """
    run_program(program, stderr=r"(.* lane .*\n)*")
    assert receiver.agent.get_new_notifs() == {"brief": [b"last"]}


@pytest.mark.parametrize(
    "work, end, line",
    [
        ("agent.send_notif(peer, b'last')", "pass", "may not have arrived"),
        ("agent.send_notif(peer, b'last')", "agent.close()", "may not have arrived"),
        ("agent.send_notif(peer, b'last')", "del agent", "may not have arrived"),
        ("agent.send_notif(peer, b'last'); other.send_notif(peer, b'')", "pass", "not have arr"),
        ("agent.transfer(agent.initialize_xfer('WRITE', none, none, peer, b'x'))", "pass", "NIXL"),
    ],
    ids=["exit", "close", "drop", "two agents", "transfer"],
)
def test_one_signal_ends_the_wait_for_a_silent_peer_and_the_loss_is_logged(
    rank: Any, monkeypatch: pytest.MonkeyPatch, work: str, end: str, line: str
) -> None:
    receiver = rank("receiver")
    monkeypatch.setenv("STILE_NIXL_DEADLINE_S", "3600")
    program = f"""
        import contextlib, signal, stile.nixl
        agent, other = stile.nixl.nixl_agent("brief"), stile.nixl.nixl_agent("other")
        for each in agent, other:
            peer = each.add_remote_agent({receiver.agent.get_agent_metadata()})
            each.node.inject(stile.Fault.DROP, seconds=3600)
        none, each, places = agent.get_xfer_descs([], "DRAM"), None, []

        def interrupt_the_wait(_, frame):
            places.append((frame.f_code.co_name, frame.f_lasti))
            if places[-1][0] in ("close", "finish") and places[-3:] == places[-1:] * 3:
                signal.setitimer(signal.ITIMER_REAL, 0)
                places.clear()
                print("interrupted", flush=True)
                raise KeyboardInterrupt

        {work}
        signal.signal(signal.SIGALRM, interrupt_the_wait)
        signal.setitimer(signal.ITIMER_REAL, 0.1, 0.1)
        with contextlib.suppress(KeyboardInterrupt):
            {end}
    """
    assert run_program(program, stderr=f"(?s).*{line}.*") == "interrupted\n"


@pytest.mark.parametrize("end", ["pass", "agent.close()"])
def test_the_end_waits_for_a_notification_that_is_still_moving(rank, tmp_path, monkeypatch, end):
    """Each 4 KiB takes a round trip, so this takes over five seconds."""
    lane, settings, size = f"{private_host()}:7000", tmp_path / "stile.toml", 128 * 4096
    with Relay(lane, delay_s=0.02) as relay:
        settings.write_text(f'[[lane]]\nlisten = "{lane}"\nadvertise = "{relay.address}"\n')
        with monkeypatch.context() as patch:
            patch.setenv("STILE_CONFIG", str(settings))
            receiver = rank("receiver")
        program = f"""
            import stile.nixl
            agent = stile.nixl.nixl_agent("brief")
            peer = agent.add_remote_agent({receiver.agent.get_agent_metadata()})
            agent.send_notif(peer, bytes({size}))
            {end}
        """
        run_program(program, stderr=r"(.* lane .*\n)*")
    assert receiver.agent.get_new_notifs() == {"brief": [bytes(size)]}
