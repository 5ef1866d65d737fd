"""Open bugs in what a node counts and lists. Each shows every time."""

import pytest
import stile
from support import MIB, PATIENCE_S, StillOpen


def known_issue(journal_file: str) -> pytest.MarkDecorator:
    reason = f"journal/bugs/{journal_file}.md"
    return pytest.mark.xfail(strict=True, raises=StillOpen, reason=reason)


def total(node: stile.Node, series: str) -> float:
    lines = stile.MetricsServer.text(node).splitlines()
    values = [float(line.split()[-1]) for line in lines if line.startswith(series)]
    assert values, series
    return sum(values)


@known_issue("served-gets-count-no-bytes")
def test_the_bytes_that_a_peer_reads_count_as_sent() -> None:
    with stile.Node(stile.Config(movers=False)) as owner, stile.Node() as reader:
        region = owner.register(bytearray(4 * MIB))
        reader.pull(owner.address, [(bytearray(4 * MIB), region.handle.at(0))]).wait(PATIENCE_S)
        if total(owner, "stile_lane_sent_bytes_total") < 4 * MIB:
            raise StillOpen


@known_issue("inbox-totals-fall-when-it-is-reopened")
def test_a_nodes_total_of_blocks_outlasts_its_inbox() -> None:
    with stile.Node() as node, stile.Node() as sender:
        with stile.Inbox(node, 8, 64) as inbox, stile.Outbox(sender, node.address) as outbox:
            outbox.send(b"x").wait(PATIENCE_S)
            inbox.receive().release()
            assert total(node, "stile_inbox_blocks_total") == 1
        with stile.Inbox(node, 8, 64):
            if total(node, "stile_inbox_blocks_total") < 1:
                raise StillOpen
