"""Work that was accepted goes on or is reported, whatever becomes of its endpoint and its node."""

import asyncio
import gc
import textwrap
import weakref
from unittest import mock

import numpy as np
import pytest
import stile
from support import (
    MIB,
    PATIENCE_S,
    at_every_step,
    eventually,
    interrupt,
    noise,
    run_program,
    unheard,
)

COUNTER = 2 * MIB
NOWHERE = stile.RemoteAddress(12345, 0)


def hand_off(peer, at, block=None):
    peer.put(noise(MIB) if block is None else block, at(0))
    peer.fence()
    return peer.add(at(COUNTER), 1)


def assert_delivered(pair):
    assert pair.region.wait_until(COUNTER, 1, PATIENCE_S) == 1
    assert np.array_equal(pair.memory[:MIB], noise(MIB))


def stall_briefly(node):
    """So that work is still outstanding when the next few lines run."""
    node.inject(stile.Fault.STALL, seconds=0.2)


@pytest.mark.parametrize("in_a_cycle", [False, True])
def test_a_dropped_endpoint_delivers_and_then_lets_everything_go(pair, caplog, in_a_cycle):
    def send():
        node, block = stile.Node(), noise(MIB).copy()
        peer = node.connect(pair.target.address)
        if in_a_cycle:
            node.peer = peer
        hand_off(peer, pair.at, block)
        return weakref.ref(block)

    pair.target.inject(stile.Fault.STALL)
    block = send()
    gc.collect()
    assert block() is not None
    pair.target.clear_faults()
    assert_delivered(pair)
    eventually(lambda: block() is None)

    def node_is_gone():
        gc.collect()
        return not any(isinstance(it, stile.Node) and not it.closed for it in others())

    def others():
        return (it for it in gc.get_objects() if it is not pair.origin and it is not pair.target)

    eventually(node_is_gone)
    assert not caplog.records


def test_many_dropped_endpoints_all_deliver_though_one_is_stuck(pair):
    with stile.Node() as stuck:
        stuck.inject(stile.Fault.STALL)
        pair.origin.connect(stuck.address).ping()
        for _ in range(100):
            pair.origin.connect(pair.target.address).add(pair.at(COUNTER), 1)
        assert pair.region.wait_until(COUNTER, 100, PATIENCE_S) == 100
        stuck.clear_faults()
        eventually(lambda: len(pair.origin.snapshot().endpoints) == 1)


def test_work_that_a_finalizer_issues_on_an_endpoint_in_the_same_garbage_goes_on(pair):
    class Farewell:
        def __del__(self):
            hand_off(self.peer, pair.at)

    peer = pair.origin.connect(pair.target.address)  # The older is finalized first.
    farewell = Farewell()
    farewell.peer, farewell.itself = peer, farewell
    pair.target.inject(stile.Fault.STALL)
    del peer, farewell
    gc.collect()
    gc.collect()
    pair.target.clear_faults()
    assert_delivered(pair)


@pytest.mark.parametrize("fails_first", [False, True])
def test_a_failure_that_nobody_can_see_any_more_is_logged_once(pair, caplog, fails_first):
    peer = pair.origin.connect(pair.target.address)
    if not fails_first:
        pair.origin.inject(stile.Fault.STALL)
    failing = peer.put(b"x", NOWHERE)
    if fails_first:
        eventually(failing.done)
    assert not caplog.records
    del peer, failing
    pair.origin.clear_faults()
    eventually(lambda: len(pair.origin.snapshot().endpoints) == 1)
    (record,) = caplog.records
    assert (record.name, record.levelname) == ("stile", "ERROR")
    assert f"1 operation(s) to {pair.target.address.lanes[0]}" in record.message
    assert "bad_key" in record.message


async def awaiting(operation):
    await operation


@pytest.mark.parametrize(
    "see",
    [
        lambda peer, failed: failed.wait(),
        lambda peer, failed: asyncio.run(awaiting(failed)),
        lambda peer, failed: peer.ping(),
        lambda peer, failed: peer.error,
        lambda peer, failed: peer.reset().wait(),
    ],
)
def test_a_failure_that_was_seen_or_reset_is_not_logged(pair, caplog, see):
    failed = pair.peer.put(b"x", NOWHERE)
    eventually(failed.done)
    try:
        see(pair.peer, failed)
    except stile.BadKey:
        pass
    pair.peer.close()
    assert not caplog.records


def test_seeing_an_old_failure_does_not_hide_one_after_a_reset(pair, caplog):
    old = pair.peer.put(b"x", NOWHERE)
    eventually(old.done)
    pair.peer.reset()
    eventually(pair.peer.put(b"x", pair.at(1 << 40)).done)
    with pytest.raises(stile.BadKey):
        old.wait()
    pair.peer.close()
    assert "out_of_bounds" in caplog.text


def test_closing_an_endpoint_cancels_and_has_nothing_to_report(pair, caplog):
    pair.origin.inject(stile.Fault.STALL)
    hand_off(pair.peer, pair.at)
    pair.peer.close()
    pair.origin.close()
    assert pair.region.counter(COUNTER) == 0 and not caplog.records


@pytest.mark.parametrize("dropped", [False, True])
def test_closing_a_node_reports_the_work_that_it_cancels(pair, caplog, dropped):
    pair.origin.inject(stile.Fault.STALL)
    hand_off(pair.origin.connect(pair.target.address) if dropped else pair.peer, pair.at)
    pair.origin.close()
    eventually(lambda: caplog.records)
    assert "2 operation(s)" in caplog.text and "cancelled" in caplog.text


def test_what_a_closed_node_cancelled_is_logged_only_when_its_operation_goes_unseen(pair, caplog):
    pair.origin.inject(stile.Fault.STALL)
    held = hand_off(pair.origin.connect(pair.target.address), pair.at)
    pair.origin.close()
    assert not caplog.records
    del held
    assert "cancelled" in caplog.text


def test_closing_an_endpoint_reports_what_its_node_has_cancelled(pair, caplog):
    pair.origin.inject(stile.Fault.STALL)
    held = hand_off(pair.peer, pair.at)
    pair.origin.close()
    pair.peer.close()
    assert held.done() and "cancelled" in caplog.text


def test_the_end_of_an_endpoints_block_waits_for_its_work(pair):
    with pair.origin.connect(pair.target.address) as peer:
        stall_briefly(pair.origin)
        hand_off(peer, pair.at)
    assert pair.region.counter(COUNTER) == 1
    with pytest.raises(stile.Closed):
        peer.ping()


def test_the_end_of_an_endpoints_block_raises_a_failure_that_was_not_seen(pair, caplog):
    with pytest.raises(stile.BadKey), pair.origin.connect(pair.target.address) as peer:
        peer.put(b"x", NOWHERE)
    with pair.origin.connect(pair.target.address) as peer, pytest.raises(stile.BadKey):
        peer.put(b"x", NOWHERE).wait()
    assert not caplog.records


def test_the_end_of_an_endpoints_block_raises_a_failure_that_was_only_logged(pair, caplog):
    pair.origin.inject(stile.Fault.STALL)
    with pytest.raises(stile.Cancelled), pair.peer:
        hand_off(pair.peer, pair.at)
        pair.origin.close()  # As another thread might.
    assert len(caplog.records) == 1


def test_the_end_of_an_endpoints_block_raises_after_the_main_thread_has_ended(pair):
    output = run_program(
        f"""
        import threading, stile
        issued = threading.Event()

        def send():
            try:
                with stile.Node().connect("{pair.target.address}") as peer:
                    peer.put(b"x", stile.RemoteAddress({NOWHERE.key}, 0))
                    issued.set()
                    threading.main_thread().join()
            except stile.BadKey:
                print("raised")

        threading.Thread(target=send).start()
        issued.wait()
        """
    )
    assert output == "raised\n"


def test_the_end_of_a_nodes_block_waits_for_its_work(pair):
    with stile.Node() as node:
        stall_briefly(node)
        hand_off(node.connect(pair.target.address), pair.at)
    assert pair.region.counter(COUNTER) == 1 and node.closed


def test_an_exception_that_ends_a_block_cancels_and_reports(pair, caplog):
    pair.origin.inject(stile.Fault.STALL)
    with pytest.raises(KeyError), pair.origin.connect(pair.target.address) as peer:
        hand_off(peer, pair.at)
        raise KeyError
    assert "cancelled" in caplog.text


def sender(pair, to, lazily=False):
    return f"""
        import atexit
        last_of_all = []
        atexit.register(lambda: [call() and None for call in last_of_all])
        import multiprocessing, os, threading, warnings
        if {not lazily}:
            import stile

        def in_a_childs_last_thread(call):
            def last():
                threading.main_thread().join()
                call()

            start = lambda: threading.Thread(target=last).start()
            multiprocessing.get_context("fork").Process(target=start).start()

        def beside_a_daemon(call):
            threading.Thread(target=lambda: threading.Event().wait(), daemon=True).start()
            return call

        def in_a_threads_child(call):
            def fork():
                if child := os.fork():
                    (limit := threading.Timer({PATIENCE_S}, os.kill, (child, 9))).start()
                    status = os.waitpid(child, 0)[1]
                    limit.cancel()
                    assert status == 0
                else:
                    call()

            warnings.simplefilter("ignore", DeprecationWarning)  # Of a fork among threads.
            (thread := threading.Thread(target=fork)).start()
            thread.join()

        def send():
            import stile
            node = stile.Node()
            node.inject(stile.Fault.STALL, seconds=0.2)
            peer = node.connect("{pair.target.address}")
            peer.put(bytes(1 << 20), stile.RemoteAddress({to.key}, 0))
            peer.fence()
            peer.add(stile.RemoteAddress({to.key}, {COUNTER}), 1)
            return peer
        """


ENDINGS = [
    "send()",
    "kept = send()",
    "atexit.register(send)",
    "last_of_all.append(send)",
    "last_of_all.append(lambda: globals().update(kept=send()))",
    "last_of_all.append(beside_a_daemon(lambda: globals().update(kept=send())))",
    "send(); os.execv('/bin/true', ['true'])",
    "kept = send(); os.execlpe('true', 'true', os.environ)",
    "in_a_threads_child(lambda: globals().update(kept=send()))",
    "(child := multiprocessing.get_context('fork').Process(target=send)).start(); child.join()",
    "in_a_childs_last_thread(send)",
    "in_a_childs_last_thread(lambda: globals().update(kept=send()))",
]


@pytest.mark.parametrize("ending", ENDINGS)
def test_a_process_that_ends_delivers_first(pair, ending):
    run_program(f"{sender(pair, pair.at(0))}\n        {ending}")
    assert pair.region.counter(COUNTER) == 1


@pytest.mark.parametrize("ending", ENDINGS)
def test_a_process_that_ends_reports_what_it_could_not_deliver(pair, ending):
    run_program(f"{sender(pair, NOWHERE)}\n        {ending}", stderr=unheard("bad_key"))


def test_a_threads_child_ends_though_its_parent_is_a_child_of_multiprocessing(pair):
    run_program(
        f"""{sender(pair, pair.at(0))}
        keep = lambda: globals().update(kept=send())
        child = multiprocessing.get_context("fork").Process(target=in_a_threads_child, args=[keep])
        child.start()
        """
    )
    assert pair.region.counter(COUNTER) == 1


def test_a_threads_child_keeps_its_node_for_a_thread_that_threading_did_not_start(pair):
    run_program(
        f"""{sender(pair, pair.at(0))}
        import _thread, time

        def use(peer):
            time.sleep(0.5)
            peer.add(stile.RemoteAddress({pair.at(0).key}, {COUNTER}), 1)

        in_a_threads_child(lambda: _thread.start_new_thread(use, (send(),)))
        """
    )
    assert pair.region.counter(COUNTER) == 2


def test_a_child_delivers_though_only_its_last_thread_imports_the_package(pair):
    run_program(f"{sender(pair, pair.at(0), lazily=True)}\n        {ENDINGS[-1]}")
    assert pair.region.counter(COUNTER) == 1


def test_a_process_delivers_though_only_its_last_exit_handler_imports_the_package(pair):
    ending = "last_of_all.append(beside_a_daemon(lambda: globals().update(kept=send())))"
    run_program(f"{sender(pair, pair.at(0), lazily=True)}\n        {ending}")
    assert pair.region.counter(COUNTER) == 1


def test_a_process_goes_on_after_an_exec_that_fails_or_after_clearing_its_exit_handlers(pair):
    run_program(
        f"""{sender(pair, pair.at(0))}
        import contextlib
        peer = send()
        with contextlib.suppress(FileNotFoundError):
            os.execv("/nowhere", ["nothing"])
        atexit._clear()
        peer.ping().wait()
        send()
        """
    )
    assert pair.region.counter(COUNTER) == 2


def test_a_signal_handler_may_exec_though_it_has_interrupted_logging(pair):
    run_program(
        f"""{sender(pair, NOWHERE)}
        import logging, signal, time
        logging.getLogger().addHandler(handler := logging.StreamHandler())
        signal.signal(signal.SIGHUP, lambda *_: os.execv("/bin/true", ["true"]))
        with handler.lock:
            (node := stile.Node()).inject(stile.Fault.STALL)
            node.connect("{pair.target.address}").add(stile.RemoteAddress({NOWHERE.key}, 0), 1)
            node.clear_faults()
            while not stile._work._sweeping.locked():
                time.sleep(0.01)
            time.sleep(0.2)
            signal.raise_signal(signal.SIGHUP)
        """,
        stderr=unheard("bad_key"),
    )


def test_a_finalizer_may_exec_after_the_package_is_torn_down():
    source = """
        import os, stile

        class Restart:
            def __del__(self, execv=os.execv):
                execv("/bin/echo", ["echo", "restarted"])

        os.restart = Restart()
        """
    assert run_program(source) == "restarted\n"


def test_a_forked_child_that_execs_leaves_its_parents_work_alone(pair):
    run_program(
        f"""{sender(pair, pair.at(0))}
        warnings.simplefilter("ignore", DeprecationWarning)  # Of a fork among threads.
        kept = send()
        assert os.spawnv(os.P_WAIT, "/bin/true", ["true"]) == 0
        """
    )
    assert pair.region.counter(COUNTER) == 1


def test_the_end_of_a_pools_block_waits_for_its_workers_work(pair):
    pair.target.inject(stile.Fault.STALL)
    run_program(
        f"""{sender(pair, pair.at(0))}
        def task():
            send()

        with multiprocessing.get_context("fork").Pool(1) as pool:
            pool.apply(task)
        """,
        stderr=unheard("peer_failed"),
    )


@pytest.mark.parametrize("method", ["fork", "spawn", "forkserver"])
def test_a_forked_or_spawned_pools_work_arrives_before_its_results(pair, tmp_path, method):
    program = tmp_path / "program.py"
    program.write_text(
        textwrap.dedent(
            f"""
            import multiprocessing, stile

            node = stile.Node() if __name__ != "__main__" else None

            def task(_):
                origin = node if node and not node.closed else stile.Node()
                origin.inject(stile.Fault.STALL, seconds=0.2)
                counter = stile.RemoteAddress({pair.at(0).key}, {COUNTER})
                origin.connect("{pair.target.address}").add(counter, 1)

            if __name__ == "__main__":
                with multiprocessing.get_context("{method}").Pool(2) as pool:
                    pool.map(task, range(4))
            """
        )
    )
    run_program(f"import runpy; runpy.run_path('{program}', run_name='__main__')")
    assert pair.region.counter(COUNTER) == 4


def test_a_forked_child_tends_its_own_orphans_and_not_its_parents(pair):
    run_program(
        f"""{sender(pair, pair.at(0))}
        import os, sys, time, warnings, weakref
        warnings.simplefilter("ignore", DeprecationWarning)  # Of a fork among threads.
        send()
        if os.fork() == 0:
            node = stile.Node()
            node.inject(stile.Fault.STALL, seconds=0.2)
            node.connect("{pair.target.address}").ping()
            while node.snapshot().endpoints:
                time.sleep(0.001)
            sys.exit()
        assert os.wait()[1] == 0
        """
    )
    assert pair.region.counter(COUNTER) == 1


# Pytest would keep what a finalizer raises, and with it the object.
forgetting_what_finalizers_raise = mock.patch("sys.unraisablehook", lambda _: None)


@forgetting_what_finalizers_raise
def test_wherever_dropping_an_endpoint_is_interrupted_its_work_goes_on_and_it_is_freed(pair):
    endpoints, held = len(pair.origin.snapshot().endpoints), []

    def hand_off_slowly():
        pair.origin.inject(stile.Fault.STALL)
        held.append(pair.origin.connect(pair.target.address))
        hand_off(held[0], pair.at, bytes(8))

    hand_off_slowly()
    for count, _ in enumerate(at_every_step(held.clear, interrupt), 1):
        pair.origin.clear_faults()
        assert pair.region.wait_until(COUNTER, count, PATIENCE_S) == count
        eventually(lambda: len(pair.origin.snapshot().endpoints) == endpoints)
        hand_off_slowly()
    pair.origin.clear_faults()
    held.pop().flush().wait()


@forgetting_what_finalizers_raise
def test_wherever_dropping_an_endpoint_is_interrupted_its_failure_is_logged(pair, caplog):
    held = []

    def fail():
        caplog.clear()
        held.append(pair.origin.connect(pair.target.address))
        eventually(held[0].add(NOWHERE, 1).done)

    fail()
    for _ in at_every_step(held.clear, interrupt):
        assert "nobody waited" in caplog.text
        fail()
    held.clear()
