"""Waiting for NIXL's notifications: to arrive here, and to leave before the exit."""

import select

import pytest
from engines import Relay
from support import PATIENCE_S, private_host, run_program


def test_an_agent_is_readable_while_it_has_notifications(ranks):
    sender, receiver = ranks
    assert not select.select([receiver.agent], [], [], 0)[0]
    sender.agent.send_notif("receiver", b"request 7")
    assert select.select([receiver.agent], [], [], PATIENCE_S)[0]
    assert receiver.agent.get_new_notifs() == {"sender": [b"request 7"]}
    assert not select.select([receiver.agent], [], [], 0)[0]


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
