"""Promise 11, from Python."""

import asyncio
import concurrent.futures
import re
import select

import numpy as np
import pytest
import stile
from support import MIB, ROOT, eventually, run_program


def test_a_notification_follows_its_block_and_names_a_sender_that_can_be_answered(pair):
    block = np.random.default_rng(1).integers(1, 256, 2 * MIB, np.uint8)
    pair.peer.put(block, pair.at(0))
    pair.peer.notify(b"request 7")
    note = pair.target.notifications.receive(timeout=10)
    assert (note.sender.text, note.data) == (pair.origin.address.text, b"request 7")
    assert (pair.memory[: 2 * MIB] == block).all()
    pair.target.connect(note.sender).notify(b"").wait()
    assert pair.origin.notifications.poll().data == b""


def test_the_manuals_example_runs():
    page = (ROOT / "docs/notifications.md").read_text()
    run_program(re.search(r"```python\n(.*?)```", page, re.S)[1])


def test_the_bytes_are_copied_from_any_buffer_of_up_to_4_kib(pair):
    data = bytearray(b"a" * 4096)
    pair.origin.inject(stile.Fault.STALL)
    pair.peer.notify(data)
    data[:] = b"b" * 4097
    with pytest.raises(stile.InvalidArgument, match="4096"):
        pair.peer.notify(data)
    with pytest.raises(TypeError):
        pair.peer.notify("text")
    pair.origin.clear_faults()
    assert pair.target.notifications.receive(10).data == b"a" * 4096


def test_an_empty_queue_times_out_and_is_not_readable(pair):
    notes = pair.target.notifications
    assert notes.poll() is None and select.select([notes], [], [], 0)[0] == []
    with pytest.raises(TimeoutError):
        notes.receive(timeout=0.01)
    pair.peer.notify(b"x").wait()
    assert notes.waiting == 1 and select.select([notes], [], [], 0)[0] == [notes]


def test_none_is_sent_behind_a_refused_put(pair):
    pair.origin.inject(stile.Fault.STALL)
    pair.peer.put(b"x", pair.at(4 * MIB))
    sent = pair.peer.notify(b"done")
    pair.origin.clear_faults()
    with pytest.raises(stile.OutOfBounds):
        sent.wait()
    assert pair.target.notifications.poll() is None


def test_threads_share_a_backlog_that_held_its_sender_until_the_node_closes(pair):
    def read():
        numbers = []
        with pytest.raises(stile.Closed):
            while True:
                numbers.append(int.from_bytes(pair.target.notifications.receive(60).data))
        return numbers

    last = [pair.peer.notify(number.to_bytes(4096)) for number in range(3000)][-1]
    eventually(lambda: pair.origin.snapshot().endpoints[0].held == "by_target")
    assert pair.target.snapshot().notifications == pair.target.notifications.waiting < 3000
    with concurrent.futures.ThreadPoolExecutor() as threads, pair.target:
        readers = [threads.submit(read) for _ in range(3)]
        last.wait(60)
    shares = [reader.result() for reader in readers]
    assert all(share == sorted(share) for share in shares)
    assert sorted(sum(shares, [])) == list(range(3000))


def test_tasks_each_get_one_and_a_cancelled_task_takes_none(pair):
    async def main():
        tasks = [asyncio.create_task(pair.target.notifications.receive_async()) for _ in range(3)]
        await asyncio.sleep(0)
        pair.peer.notify(b"1").wait()
        tasks.pop(0).cancel()
        await pair.peer.notify(b"2")
        return await asyncio.wait_for(asyncio.gather(*tasks), 60)

    assert {note.data for note in asyncio.run(main())} == {b"1", b"2"}


def test_async_for_ends_when_the_node_closes(pair):
    async def read():
        return [note.data async for note in pair.target.notifications]

    async def main():
        reader = asyncio.create_task(read())
        await pair.peer.notify(b"1")
        await asyncio.sleep(0)
        pair.peer.notify(b"2").wait()
        pair.target.close()
        return await asyncio.wait_for(reader, 60)

    assert asyncio.run(main()) == [b"1", b"2"]
