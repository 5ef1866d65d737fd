"""What a node's metrics count."""

import os
import signal
from pathlib import Path

import pytest
import stile
from agent_faults_test import Agent
from support import MIB, PATIENCE_S, eventually


def total(node: stile.Node, series: str) -> float:
    lines = stile.MetricsServer.text(node).splitlines()
    values = [float(line.split()[-1]) for line in lines if line.startswith(series)]
    assert values, series
    return sum(values)


@pytest.mark.parametrize("movers", [False, True])
def test_the_bytes_that_a_peer_reads_count_as_sent(movers: bool) -> None:
    config = stile.Config(movers=movers)
    with stile.Node(config) as owner, stile.Node(config) as reader:
        region = owner.register(bytearray(4 * MIB))
        for _ in range(8):  # A mover joins after the first.
            pages = [(bytearray(4 * MIB), region.handle.at(0))]
            reader.pull(owner.address, pages).wait(PATIENCE_S)
        assert total(owner, "stile_lane_sent_bytes_total") >= 32 * MIB


def test_a_nodes_total_of_blocks_outlasts_its_inbox() -> None:
    with stile.Node() as node, stile.Node() as sender:
        for count in (1, 2, 3):
            with stile.Inbox(node, 8, 64) as inbox, stile.Outbox(sender, node.address) as outbox:
                outbox.send(b"xy").wait(PATIENCE_S)
                inbox.receive().release()
                assert total(node, "stile_inbox_blocks_total") == count
                assert total(node, "stile_inbox_bytes_total") == 2 * count
                inbox.close()  # The second close must not count them again.


def test_a_reset_is_no_rejection_whatever_its_peers_incarnation() -> None:
    out_of_bounds = 7  # As the last byte of an incarnation.
    while (node := stile.Node()).address.incarnation % 256 != out_of_bounds:
        node.close()
    with node, stile.Node() as sender, stile.Inbox(node, 8, 64) as inbox:
        with stile.Outbox(sender, node.address, deadline=PATIENCE_S) as outbox:
            node.inject(stile.Fault.STALL)
            outbox.send(b"xy")
            eventually(lambda: outbox.state is stile.TransferState.RETRYING)
            node.clear_faults()
        inbox.receive().release()
        assert total(sender, 'stile_endpoint_errors_total{code="out_of_bounds"}') == 0


def test_a_rejected_block_is_counted_for_the_alert(tmp_path: Path) -> None:
    series = 'stile_endpoint_errors_total{code="out_of_bounds"}'
    agent = Agent(tmp_path)
    agent.start()
    try:
        with stile.Node() as node:
            outbox = stile.Outbox(node, agent.address)
            outbox.send(bytes(4096)).wait(PATIENCE_S)
            assert total(node, series) == 0
            os.truncate(f"{agent.socket}.slots", 0)
            with pytest.raises(stile.OutOfBounds):
                outbox.send(bytes(4096)).wait(PATIENCE_S)
            assert total(node, series) >= 1
    finally:
        agent.end(signal.SIGKILL)
