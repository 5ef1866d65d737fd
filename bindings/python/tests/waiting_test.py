"""Blocking waits and asyncio."""

import asyncio
import os
import time
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest
import stile
from stile import Fault
from support import PATIENCE_S, run_program


def run(coroutine):
    return asyncio.run(asyncio.wait_for(coroutine, PATIENCE_S))


async def begun(awaitable):
    """A task that has got as far as its wait."""

    async def wait():
        return await awaitable

    task = asyncio.create_task(wait())
    await asyncio.sleep(0)
    assert not task.done()
    return task


def eventfds():
    links = [f"/proc/self/fd/{name}" for name in os.listdir("/proc/self/fd")]
    return sum("eventfd" in os.path.realpath(link) for link in links)


def test_a_timeout_leaves_the_operation_going(pair):
    pair.origin.inject(Fault.STALL)
    added = pair.peer.add(pair.at(0), 3)
    for timeout in (-1, 0, 0.01):
        with pytest.raises(TimeoutError):
            added.wait(timeout)
        with pytest.raises(stile.Timeout):
            pair.region.wait_until(0, 1, timeout)
    pair.origin.clear_faults()
    assert pair.region.wait_until(0, 1, float("inf")) == 3
    assert added.wait(1e300) == 0


@pytest.mark.parametrize("offset, kind", [(4, stile.Misaligned), (1 << 40, stile.OutOfBounds)])
def test_a_counter_must_be_a_word_of_the_region(pair, offset, kind):
    for look in (pair.region.counter, lambda at: run(pair.region.until(at, 1))):
        with pytest.raises(kind):
            look(offset)


@pytest.mark.parametrize("wait", ["region.wait_until(0, 1)", "added.wait()"])
def test_other_threads_run_during_a_wait(wait):
    # With so long an interval, the helper runs only if the waiting thread lets go of the GIL.
    run_program(
        f"""
        import sys, threading, stile
        node = stile.Node()
        region = node.register(bytearray(8))
        node.inject(stile.Fault.STALL)
        added = node.connect(node.address).add(region.handle.at(0), 1)
        sys.setswitchinterval(1000)
        go = threading.Event()
        threading.Thread(target=lambda: go.wait() and node.clear_faults()).start()
        go.set()
        {wait}
        """
    )


def test_other_threads_run_while_a_long_list_of_pages_is_read():
    run_program(
        """
        import contextlib, sys, threading, numpy as np, stile
        node = stile.Node()
        peer, at = node.connect(node.address), node.register(bytearray(8)).handle.at(0)
        offsets = np.arange(120_000)
        too_short = bytes(len(offsets) - 1)
        sys.setswitchinterval(1000)
        go, ran = threading.Event(), []
        threading.Thread(target=lambda: ran.append(go.wait())).start()
        go.set()
        while not ran:
            with contextlib.suppress(stile.InvalidArgument):
                peer.put_pages(too_short, at, offsets, offsets, 1)
        """
    )


@pytest.mark.parametrize(
    "wait", ["region.wait_until(0, 1)", "added.wait()", "asyncio.run(region.until(0, 1))"]
)
def test_ctrl_c_ends_a_wait_and_harms_nothing(wait):
    output = run_program(
        f"""
        import asyncio, os, signal, threading, stile
        signal.signal(signal.SIGINT, signal.default_int_handler)
        node = stile.Node()
        region = node.register(bytearray(8))
        node.inject(stile.Fault.STALL)
        added = node.connect(node.address).add(region.handle.at(0), 1)
        try:
            threading.Timer(0.1, os.kill, (os.getpid(), signal.SIGINT)).start()
            {wait}
        except KeyboardInterrupt:
            node.clear_faults()
            added.wait()
            print(region.counter(0))
        """
    )
    assert output == "1\n"


def test_revoking_wakes_a_thread_that_waits(pair):
    with ThreadPoolExecutor(1) as thread:
        waiting = thread.submit(pair.region.wait_until, 0, 1, PATIENCE_S)
        pair.region.revoke()
        assert isinstance(waiting.exception(), stile.Closed)


# A further I/O thread would bring a descriptor of its own.
@pytest.mark.parametrize("pair", [stile.Config(io_threads=1)], indirect=True, ids=["one thread"])
def test_many_tasks_await_operations_and_counters_and_leave_no_descriptor(pair):
    async def main():
        counters = [await begun(pair.region.until(0, value)) for value in range(1, 501)]
        values = await asyncio.gather(*(pair.peer.fetch_add(pair.at(0), 1) for _ in range(500)))
        assert sorted(values) == list(range(500))
        seen = await asyncio.gather(*counters)
        assert all(value > index for index, value in enumerate(seen))

    before = eventfds()
    run(main())
    assert eventfds() <= before


@pytest.mark.parametrize("pair", [stile.Config(io_threads=1)], indirect=True, ids=["one thread"])
def test_tasks_that_await_many_endpoints_share_one_descriptor(pair):
    async def main():
        pair.origin.inject(Fault.STALL)
        before = eventfds()
        tasks = [await begun(pair.origin.connect(pair.target.address).ping()) for _ in range(20)]
        assert eventfds() <= before + 1
        pair.origin.clear_faults()
        await asyncio.gather(*tasks)

    run(main())


def test_a_task_is_woken_when_another_call_takes_its_completion(pair):
    async def main():
        pair.origin.inject(Fault.STALL)
        added = pair.peer.fetch_add(pair.at(0), 1)
        task = await begun(added)
        pair.origin.clear_faults()
        added.wait()  # Blocks the loop, and takes the completion from under it.
        assert await task == 0

    run(main())


def test_loops_in_several_threads_share_an_endpoint_and_a_region(pair):
    async def main():
        for _ in range(200):
            await pair.peer.add(pair.at(0), 1)
        return await pair.region.until(0, 800)

    with ThreadPoolExecutor(4) as threads:
        assert list(threads.map(run, [main() for _ in range(4)])) == [800] * 4


def test_cancelling_one_task_leaves_the_operation_and_its_other_waiters(pair):
    async def main():
        pair.origin.inject(Fault.STALL)
        added = pair.peer.add(pair.at(0), 1)
        cancelled, other = await begun(added), await begun(added)
        cancelled.cancel()
        await asyncio.wait([cancelled])
        pair.origin.clear_faults()
        assert await other == 0
        assert pair.region.counter(0) == 1

    run(main())


def test_tasks_that_wait_for_what_is_stuck_are_not_asked_whenever_another_is_woken(pair):
    async def main(other):
        pair.target.inject(Fault.STALL)
        stuck = [await begun(pair.peer.add(pair.at(0), 1)) for _ in range(500)]
        inbox = pair.origin.register(bytearray(8))
        stuck += [await begun(inbox.until(0, value)) for value in range(1, 501)]
        sound, before = pair.origin.connect(other.address), done.call_count + counter.call_count
        for _ in range(20):
            await sound.ping()
        assert done.call_count + counter.call_count - before < len(stuck)
        for task in stuck:
            task.cancel()
        await asyncio.gather(*stuck, return_exceptions=True)
        pair.peer.close()

    def counted(kind, method):
        return mock.patch.object(kind, method, autospec=True, side_effect=getattr(kind, method))

    with counted(stile.Operation, "done") as done, counted(stile.Region, "counter") as counter:
        with stile.Node() as other:
            run(main(other))


def test_a_task_is_woken_though_one_that_waits_for_more_began_before_it(pair):
    async def main():
        far, near = [await begun(pair.region.until(0, value)) for value in (2, 1)]
        await pair.peer.add(pair.at(0), 1)
        assert await near == 1 and not far.done()

        pair.origin.inject(Fault.STALL, direction=stile.Direction.SENT, after_bytes=30_000)
        first = pair.peer.add(pair.at(0), 1)
        pair.peer.fence()
        tasks = [asyncio.ensure_future(it) for it in (pair.peer.put(big, pair.at(8)), first)]
        assert await tasks[1] == 0 and await far == 2
        pair.origin.clear_faults()
        await tasks[0]

    big = bytes(3 << 20)
    run(main())


def test_tasks_hear_of_errors_and_of_closing(pair):
    async def main():
        with pytest.raises(stile.Misaligned):
            await pair.peer.add(pair.at(1), 1)
        await pair.peer.reset()
        pair.origin.inject(Fault.STALL)
        operation = await begun(pair.peer.add(pair.at(0), 1))
        counter = await begun(pair.region.until(0, 1))
        pair.origin.close()
        pair.target.close()
        with pytest.raises(stile.Cancelled):
            await operation
        with pytest.raises(stile.Closed):
            await counter

    run(main())


def test_a_task_sees_an_add_that_comes_through_another_node_on_the_same_memory(pair):
    async def main(other):
        task = await begun(other.register(pair.memory).until(0, 1))
        await asyncio.sleep(0.1)  # A watch looks once as it begins.
        await pair.peer.add(pair.at(0), 1)
        assert await task == 1

    with stile.Node() as other:
        run(main(other))


def test_a_waiting_task_does_not_spin(pair):
    async def main():
        task = await begun(pair.region.until(0, 2))
        await pair.peer.add(pair.at(0), 1)
        before_s = time.thread_time()
        await asyncio.wait([task], timeout=0.5)
        assert time.thread_time() - before_s < 0.1

    run(main())
