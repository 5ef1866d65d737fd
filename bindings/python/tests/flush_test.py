"""Which failures an outbox's flush raises. Blocks fail here since their peer has no inbox."""

import asyncio
from collections.abc import Iterator

import pytest
import stile
from support import PATIENCE_S, eventually


@pytest.fixture
def node() -> Iterator[stile.Node]:
    made = stile.Node()
    made.inject(stile.Fault.STALL)
    yield made
    made.close()


@pytest.fixture
def outbox(node: stile.Node) -> Iterator[stile.Outbox]:
    with stile.Node() as peer:
        yield stile.Outbox(node, peer.address, deadline=PATIENCE_S)


async def begin_flush(outbox: stile.Outbox) -> asyncio.Task[None]:
    flush = asyncio.create_task(outbox.flush_async())
    await asyncio.sleep(0)
    return flush


def test_a_flush_raises_what_a_wait_has_raised_since_it_began(
    node: stile.Node, outbox: stile.Outbox
) -> None:
    async def scene() -> None:
        sent, flush = outbox.send(b"lost"), await begin_flush(outbox)
        node.clear_faults()
        with pytest.raises(stile.NotFound):
            sent.wait()
        outbox.flush()
        with pytest.raises(stile.NotFound):
            await flush

    asyncio.run(scene())


def test_a_later_blocks_failure_does_not_make_a_flush_repeat_an_earlier_one(
    node: stile.Node, outbox: stile.Outbox
) -> None:
    async def scene() -> None:
        outbox.send(b"first")
        flush, later = await begin_flush(outbox), outbox.send(b"later")
        node.clear_faults()
        eventually(later.done)
        for each in flush, later:
            with pytest.raises(stile.NotFound):
                await each
        outbox.flush()

    asyncio.run(scene())


def test_a_later_blocks_failure_that_was_logged_is_left_for_the_next_flush(
    node: stile.Node, outbox: stile.Outbox
) -> None:
    async def scene() -> None:
        outbox.send(b"first")
        flush = await begin_flush(outbox)
        outbox.send(b"later")
        node.clear_faults()
        eventually(lambda: outbox.pending == 0)
        outbox.close()
        for each in flush, outbox.flush_async():
            with pytest.raises(stile.NotFound):
                await each
        outbox.flush()

    asyncio.run(scene())
