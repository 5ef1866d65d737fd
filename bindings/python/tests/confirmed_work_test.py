"""What was confirmed is received, and what was accepted is finished or reported."""

import asyncio
import gc
import os
import select
from collections.abc import Iterator

import pytest
import stile
from stile.mooncake.engine import TransferEngine
from stile.nixl import nixl_agent
from support import PATIENCE_S, at_every_step, interrupt, run_program


@pytest.fixture
def node() -> Iterator[stile.Node]:
    made = stile.Node()
    yield made
    made.close()


def test_every_flush_that_waits_for_a_block_hears_of_its_failure(node: stile.Node) -> None:
    async def flush_twice() -> list[BaseException | None]:
        flushes = [asyncio.create_task(outbox.flush_async()) for _ in range(2)]
        await asyncio.sleep(0)
        node.clear_faults()
        return await asyncio.gather(*flushes, return_exceptions=True)

    with stile.Node() as peer:
        node.inject(stile.Fault.STALL)
        outbox = stile.Outbox(node, peer.address, deadline=PATIENCE_S)
        outbox.send(b"block")
        assert [type(each) for each in asyncio.run(flush_twice())] == [stile.NotFound] * 2
        outbox.flush()


def test_a_forked_childs_flush_raises() -> None:
    source = """
        import os, stile, warnings
        warnings.simplefilter("ignore")
        node = stile.Node()
        outbox = stile.Outbox(node, node.address)
        if os.fork() == 0:
            try:
                outbox.flush()
            except stile.Closed:
                print("closed", flush=True)
            os._exit(0)
        os.wait()
    """
    assert "closed" in run_program(source)


def test_a_finalizers_block_arrives(node: stile.Node) -> None:
    class Owner:
        def __init__(self, outbox: stile.Outbox):
            self.outbox, self.cycle = outbox, self

        def __del__(self) -> None:
            self.outbox.send(b"last", id=7)

    inbox = stile.Inbox(node, 2, 8)
    Owner(stile.Outbox(node, node.address, deadline=PATIENCE_S))
    gc.collect()
    assert inbox.receive(PATIENCE_S).id == 7


def test_an_interrupted_receive_loses_no_block(node: stile.Node) -> None:
    inbox, outbox = stile.Inbox(node, 2, 8), stile.Outbox(node, node.address, deadline=PATIENCE_S)
    got: list[stile.Block] = []
    outbox.send(b"block").wait()
    for _ in at_every_step(lambda: got.append(inbox.receive()), interrupt):
        (got.pop() if got else inbox.receive(0)).release()
        assert inbox.poll() is None
        outbox.send(b"block").wait()


def test_an_interrupted_receive_loses_no_notification(node: stile.Node) -> None:
    peer, queue = node.connect(node.address), node.notifications
    got: list[stile.Notification] = []
    peer.notify(b"note").wait()
    for _ in at_every_step(lambda: got.append(queue.receive()), interrupt):
        assert len(got) + queue.waiting == 1
        assert (got.pop() if got else queue.receive(0)).data == b"note"
        peer.notify(b"note").wait()


def test_a_notification_that_was_put_back_makes_the_descriptor_readable(node: stile.Node) -> None:
    peer, queue = node.connect(node.address), node.notifications
    got: list[stile.Notification] = []
    watched = [queue.fileno()]
    peer.notify(b"note").wait()
    for _ in at_every_step(lambda: got.append(queue.receive()), interrupt):
        if not got:
            assert select.select(watched, [], [], 0)[0]
            queue.receive(0)
        assert not select.select(watched, [], [], 0)[0]
        got.clear()
        peer.notify(b"note").wait()


def test_an_interrupted_get_notifies_loses_none(node: stile.Node) -> None:
    engine = TransferEngine()
    assert engine.initialize("127.0.0.1", "P2PHANDSHAKE", "tcp", "") == 0
    peer = node.connect(f"127.0.0.1:{engine.get_rpc_port()}")
    got: list[object] = []
    peer.notify(bytes(8)).wait()
    for _ in at_every_step(lambda: got.extend(engine.get_notifies()), interrupt):
        assert len(got) + len(engine.get_notifies()) == 1
        got.clear()
        peer.notify(bytes(8)).wait()


def test_a_relay_frees_its_slots(node: stile.Node) -> None:
    with stile.Node() as sink:
        inbox, last = stile.Inbox(node, 1, 8), stile.Inbox(sink, 16, 8)
        source = stile.Outbox(sink, node.address, deadline=PATIENCE_S)
        with stile.Outbox(node, sink.address, deadline=PATIENCE_S) as onward:
            for _ in range(8):
                source.send(b"block")
                with inbox.receive(PATIENCE_S) as block:
                    onward.send(block.data)
        assert last.status().ready == 8


def test_views_of_dropped_blocks_are_named(node: stile.Node) -> None:
    inbox = stile.Inbox(node, 1, 8)
    stile.Outbox(node, node.address, deadline=PATIENCE_S).send(b"block")
    view = inbox.receive(PATIENCE_S).data[1:]
    with pytest.raises(stile.InvalidArgument, match="views"):
        inbox.receive(PATIENCE_S)
    assert view == b"lock"


def test_an_inbox_keeps_its_node() -> None:
    inbox = stile.Inbox(stile.Node(), 1, 8)
    gc.collect()
    assert inbox.poll() is None
    inbox.close()


def test_tasks_that_await_notifications_share_a_descriptor(node: stile.Node) -> None:
    async def descriptors_with(count: int) -> int:
        tasks = [asyncio.create_task(node.notifications.receive_async()) for _ in range(count)]
        await asyncio.sleep(0)
        assert not any(task.done() for task in tasks)
        return len(os.listdir("/proc/self/fd"))

    assert asyncio.run(descriptors_with(1)) + 50 > asyncio.run(descriptors_with(200))


@pytest.mark.parametrize(
    "work",
    [
        "box = stile.Outbox(node, peer.address, deadline=600); box.send(b'1'); box.send(b'2')",
        "end = node.connect(peer.address); [end.notify(bytes(4096)) for _ in range(3000)]",
        "all = [node.push(peer.address, [], notify=bytes(4096)) for _ in range(3000)]",
    ],
)
def test_an_exit_cancels_work_that_stays_held(work: str) -> None:
    source = f"""
        import stile
        stile._work._LONGEST_STANDSTILL_S = 1
        node, peer = stile.Node(), stile.Node()
        inbox = stile.Inbox(peer, 1, 8)
        {work}
    """
    dropped = r"(.*an inbox is \w+ with 1 confirmed .*\n){2}" if "Outbox" in work else ""
    run_program(source, stderr=r"(the process is ending, .*\n)+(.* cancelled: .*\n)?" + dropped)


def test_an_exit_cancels_a_mooncake_transfer_that_stays_held() -> None:
    source = """
        import stile, threading, time
        from stile.mooncake import TransferEngine, TransferNotify
        stile._work._LONGEST_STANDSTILL_S = 1
        stile.mooncake._running.log.disabled = True  # A daemon thread must not write at exit.
        engines = near, far = TransferEngine(), TransferEngine()
        assert not any(each.initialize("127.0.0.1", "P2PHANDSHAKE", "", "") for each in engines)
        buffers = [each.allocate_managed_buffer(8) for each in engines]
        name, note = f"127.0.0.1:{far.get_rpc_port()}", TransferNotify("", "x" * 4000)
        def send():
            while near.transfer_sync(name, *buffers, 8, 1, note) == 0:
                pass
        threading.Thread(target=send, daemon=True).start()
        while not near._running().node.snapshot().transfers["held"]:
            time.sleep(0.01)
    """
    run_program(source, stderr=r"the process is ending, so it cancels a transfer .*\n")


def test_a_daemon_threads_puts_do_not_prolong_an_exit() -> None:
    source = """
        import contextlib, stile, threading
        stile._work._LONGEST_STANDSTILL_S = 1
        node, peer = stile.Node(), stile.Node()
        end, other = node.connect(peer.address), node.connect(peer.address)
        held = [end.notify(bytes(4096)) for _ in range(3000)]
        region, block = peer.register(bytearray(1 << 20)), bytes(1 << 20)
        def put():
            with contextlib.suppress(stile.Error):
                window = [other.put(block, region.handle.at(0)) for _ in range(64)]
                while True:
                    window.pop(0).wait()
                    window.append(other.put(block, region.handle.at(0)))
        threading.Thread(target=put, daemon=True).start()
    """
    run_program(source, stderr=r"the process is ending, .*\n(.* cancelled: .*\n)+")


@pytest.mark.parametrize(
    "work, count, take",
    [
        (
            "stile.Outbox(node, peer.address, deadline=600).send(b'1')",
            100,
            "inbox.receive().release() if taken < 99 else threading.Event().wait()",
        ),
        (
            "node.push(peer.address, [], notify=bytes(4096), deadline=600)",
            6000,
            "peer.notifications.receive()",
        ),
    ],
)
def test_an_exit_waits_for_work_that_awaits_its_turn(work: str, count: int, take: str) -> None:
    # The exit's clock moves only as the receiver takes, so a busy machine makes no standstill.
    source = f"""
        import stile, threading, time, types
        node, peer, taken = stile.Node(), stile.Node(), 0
        inbox = stile.Inbox(peer, 1, 8)
        clock = lambda: taken * 60 / {count}
        stile._work.time = types.SimpleNamespace(monotonic=clock, sleep=time.sleep)
        def receive():
            global taken
            while not stile._work.is_exiting():
                time.sleep(0.01)
            try:
                while True:
                    {take}
                    taken += 1
                    time.sleep(0 if taken * 50 % {count} else 0.1)
            except stile.Closed:
                pass
        all = [{work} for _ in range({count})]
        threading.Thread(target=receive, daemon=True).start()
    """
    # The exit goes on once the last block has landed, so to take that one would be a race.
    last_block = "an inbox is closed with 1 confirmed blocks in it; .*\n"
    run_program(source, stderr=last_block if "Outbox" in work else "")


def test_work_that_is_never_held_counts_as_its_peers_progress() -> None:
    source = """
        import stile, types
        def advances(*marks):
            work = types.SimpleNamespace(end_waiter=lambda: bool, standstill=iter(marks).__next__)
            watch = stile._work._Watch(work)
            return [watch.has_advanced(0) for _ in marks]
        assert advances(None, None, None) == [False, True, True]
        assert not any(advances(7, None, 7, None, 7))
    """
    run_program(source)


def test_the_end_of_a_pools_task_cancels_nothing_that_is_held() -> None:
    source = """
        import multiprocessing, stile, time
        stile._work._LONGEST_STANDSTILL_S = 0.1
        def send(address):
            global box
            box = stile.Outbox(stile.Node(), address)
            for number in range(3):
                box.send(b"block", number)
        with multiprocessing.get_context("fork").Pool(1) as pool, stile.Node() as node:
            inbox = stile.Inbox(node, 1, 8)
            result = pool.apply_async(send, [str(node.address)])
            for number in range(3):
                with inbox.receive(20) as block:
                    assert block.id == number
                    time.sleep(2 if number == 0 else 0)
            result.get(20)
    """
    run_program(source)


def test_an_interrupted_exit_of_a_child_reports_its_work() -> None:
    source = """
        import multiprocessing, os, signal, stile, threading, time
        def interrupt():
            while not stile._work.is_exiting():
                time.sleep(0.01)
            time.sleep(0.5)
            os.kill(os.getpid(), signal.SIGUSR1)
        def work():
            global outbox
            signal.signal(signal.SIGUSR1, signal.default_int_handler)
            node = stile.Node()
            node.inject(stile.Fault.STALL)
            outbox = stile.Outbox(node, node.address, deadline=600)
            outbox.send(b"block")
            threading.Thread(target=interrupt, daemon=True).start()
        (child := multiprocessing.get_context("fork").Process(target=work)).start()
        child.join()
    """
    run_program(source, stderr=r"(?s)1 block\(s\) to \S+ failed, .*")


def test_a_child_that_clears_exit_handlers_waits_for_the_work_of_its_own() -> None:
    source = """
        import atexit, os, stile, threading
        if os.fork() == 0:  # The calls that multiprocessing makes from Python 3.13 on.
            atexit._clear()
            node = stile.Node()
            node.inject(stile.Fault.STALL)
            peer = node.connect(node.address)
            atexit.register(peer.notify, b"goodbye")
            threading._shutdown()
            atexit._run_exitfuncs()
            os._exit(0)
        os.wait()
    """
    run_program(source, stderr=r"1 operation\(s\) to \S+ failed, .*\n")


def test_a_nixl_notification_leaves_before_an_exec() -> None:
    receiver = nixl_agent("receiver")
    source = f"""
        import os, stile
        from stile.nixl import nixl_agent
        agent = nixl_agent("sender")
        agent.add_remote_agent({receiver.get_agent_metadata()!r})
        agent.node.inject(stile.Fault.STALL, seconds=0.1)
        agent.send_notif("receiver", b"last")
        os.execv("/bin/true", ["true"])
    """
    with receiver:
        run_program(source)
        assert receiver.get_new_notifs() == {"sender": [b"last"]}
