"""Wrong types, closed objects, fork and exit: an exception or a clean exit, never a crash."""

import contextlib
import gc
import inspect
import itertools
import weakref
from unittest import mock

import pytest
import stile
from support import MIB, private_host, run_program, unheard

# Leaves 64 MiB of puts and gets under way between two nodes.
BUSY = """
        import asyncio, os, sys, threading, stile
        origin, target = stile.Node(), stile.Node()
        region = target.register(bytearray(32 << 20))
        at = region.handle.at
        peer = origin.connect(target.address)
        peer.add(at(0), 0).wait()
        peer.put(bytearray(16 << 20), at(16 << 20))
        peer.put(bytearray(16 << 20), at(16 << 20))
        last = peer.get(bytearray(32 << 20), at(0))
"""


def test_no_method_crashes_on_arguments_of_the_wrong_type(pair):
    junk = [None, -1, 2**64, float("nan"), "\0", "\ud800", b"", [None], object(), pair.at(0)]
    closing = ("close", "revoke", "drain")
    for subject in (pair.origin, pair.peer, pair.region, pair.region.handle, stile.Config):
        for name in (name for name in dir(subject) if name[0] != "_" and name not in closing):
            method = getattr(subject, name)
            if not inspect.isroutine(method) or inspect.iscoroutinefunction(method):
                continue
            parameters = inspect.signature(method).parameters.values()
            count = sum(p.default is p.empty and p.kind != p.VAR_KEYWORD for p in parameters)
            for arguments in itertools.product(junk, repeat=min(count, 3)):
                with contextlib.suppress(TypeError, ValueError, stile.Error):
                    method(*arguments, *arguments[: count - len(arguments)])
    pair.peer.reset()
    assert pair.peer.fetch_add(pair.at(8), 1).wait() == 0


@pytest.mark.parametrize(
    "call, words",
    [
        (lambda pair: pair.peer.put(b"x", 0), "expected RemoteAddress, not int"),
        (lambda pair: pair.peer.put(b"x", pair.region.handle), "not RegionHandle"),
        (lambda pair: pair.peer.add(pair.at(0), 1.5), "float"),
        (lambda pair: pair.origin.connect(pair.target), "expected Address, not Node"),
        (lambda pair: pair.origin.register(bytearray(1), 7), "expected Rights, not int"),
        (lambda pair: stile.Node({"io_threads": 1}), "expected Config, not dict"),
        (lambda pair: stile.Node(stile.Config(lanes=["127.0.0.1:0"])), "expected Lane, not str"),
    ],
)
def test_a_wrong_type_is_named(pair, call, words):
    with pytest.raises(TypeError, match=words):
        call(pair)


def test_everything_from_a_closed_node_says_so(pair):
    finished = pair.peer.fetch_add(pair.at(0), 1)
    finished.wait()
    for _ in range(2):
        pair.origin.close()
        pair.target.close()
        pair.peer.close()
        pair.region.revoke()
    for call in (
        lambda: pair.origin.connect(pair.target.address),
        lambda: pair.origin.register(bytearray(1)),
        lambda: pair.origin.publish("a", "b"),
        lambda: pair.origin.lookup(pair.target.address, "a"),
        lambda: pair.origin.inject(stile.Fault.KILL),
        pair.origin.snapshot,
        lambda: pair.peer.put(b"x", pair.at(0)),
        lambda: pair.peer.get(bytearray(1), pair.at(0)),
        lambda: pair.peer.add(pair.at(0), 1),
        pair.peer.flush,
        pair.peer.reset,
        lambda: pair.region.counter(0),
        lambda: pair.region.wait_until(0, 1),
    ):
        with pytest.raises(stile.Closed):
            call()
    assert pair.origin.closed and finished.wait() == 0


def test_an_operation_keeps_its_endpoint_and_node_and_then_lets_them_go(pair):
    node = stile.Node()
    alive = weakref.ref(node)
    written = node.connect(pair.target.address).put(b"x" * MIB, pair.at(0))
    del node
    gc.collect()
    written.wait()
    del written
    assert alive() is None


@pytest.mark.parametrize("how", ["wait", "with", "registry"])
def test_an_error_keeps_nothing_of_its_caller_alive(pair, how):
    def fail():
        own = set()
        with contextlib.suppress(stile.Error), pair.peer:
            failing = pair.peer.put(b"x", pair.at(1 << 40))
            if how == "wait":
                failing.wait()
            elif how == "registry":
                stile.Registry(["127.0.0.1:1"]).wait_for("nobody", 0)
        return weakref.ref(own)

    gc.disable()
    try:
        assert fail()() is None
    finally:
        gc.enable()


def test_a_name_that_is_claimed_while_its_node_closes_is_given_up(etcd):
    registry, node = stile.Registry([etcd]), stile.Node()

    def too_late(*arguments):
        node.close()  # As another thread might.
        return stile.NameClaim(*arguments)

    with mock.patch("stile._registry.NameClaim", too_late), pytest.raises(stile.Closed):
        registry.claim(node, "brief")
    assert registry.list() == {}


def test_a_service_that_starts_while_its_node_closes_does_not_keep_the_node():
    node, start = stile.Node(stile.Config.on_host(private_host())), stile._core.LaneWatch
    config = stile.Config.on_host(node.address.lanes[0])

    def too_late(*arguments):
        watch = start(*arguments)
        node.close()  # As another thread might.
        return watch

    with mock.patch("stile._core.LaneWatch", too_late), pytest.raises(stile.Closed):
        stile.LaneWatch(node)
    stile.Node(config).close()  # Its port is free.


@pytest.mark.parametrize(
    "ending, stderr",
    [
        ("pass", ""),
        ("origin.inject(stile.Fault.STALL); peer.ping()", unheard("peer_failed")),
        # The work races with the end of its target.
        (
            "del origin, target, region, peer, last; import gc; gc.collect()",
            f"({unheard('(bad_key|peer_failed)')})?",
        ),
        ("import atexit; atexit._clear()", ""),
    ],
)
def test_the_interpreter_exits_cleanly_with_work_in_flight(ending, stderr):
    run_program(f"{BUSY}\n        {ending}", stderr)


@pytest.mark.parametrize("closed_at_exit", [True, False])
def test_the_interpreter_exits_cleanly_under_daemon_threads(closed_at_exit):
    # The slow destructor keeps the interpreter exiting while their waits come to an end.
    run_program(
        f"""{BUSY}
        import atexit, contextlib, time

        def repeat(work):
            with contextlib.suppress(stile.Error):
                while True:
                    work()

        for work in (
            lambda: region.wait_until(0, 1),
            lambda: asyncio.run(region.until(0, 1)),
            lambda: peer.put(bytearray(1 << 20), at(8)).wait(),
            lambda: origin.published(target.address),
        ):
            threading.Thread(target=repeat, args=(work,), daemon=True).start()
        last.wait()

        class Slow:
            def __del__(self, sleep=time.sleep):
                sleep(0.2)

        sys.modules["slow"] = Slow()
        {closed_at_exit} or atexit._clear()
        """
    )


@pytest.mark.parametrize("call", ["peer.ping()", "peer.error", "Cycle(), peer.ping()"])
def test_the_interpreter_exits_cleanly_under_daemon_threads_that_are_getting_errors(call):
    for _ in range(3):
        run_program(
            f"""
            import gc, sys, threading, time, stile
            node = stile.Node()
            peer = node.connect(node.address)
            peer.close()
            all_have_started, rounds = False, 0

            class Cycle:  # Its finalizer gives up the GIL, wherever the collector runs it.
                def __init__(self):
                    if all_have_started:  # Or start() may wait while its thread collects them.
                        self.itself = self

                def __del__(self, sleep=time.sleep, us=threading.get_ident):
                    if us() != self.main:  # It would never get through the daemons' garbage.
                        sleep(0.001)

            Cycle.main = threading.get_ident()

            def repeat():
                global rounds
                while True:
                    rounds += all_have_started
                    try:
                        {call}
                    except stile.Error:
                        pass

            class Slow:
                def __del__(self, sleep=time.sleep):
                    sleep(0.05)

            sys.modules["slow"] = Slow()
            gc.set_threshold(7)
            for _ in range(8):
                threading.Thread(target=repeat, daemon=True).start()
            all_have_started = True
            while rounds < 100:
                time.sleep(0.001)
            """
        )


def test_a_forked_child_is_told_can_start_afresh_and_leaves_the_parent_unharmed(tmp_path):
    output = run_program(
        f"""{BUSY}
        shared = stile.SharedRegion.create("{tmp_path}/shared", 4096)
        control = stile.ControlServer(target, "{tmp_path}/control")
        if os.fork() == 0:
            for call in (last.wait, last.done, peer.flush, peer.fence, origin.snapshot,
                         lambda: region.counter(0), lambda: target.register(bytearray(1))):
                try:
                    call()
                except stile.Closed as error:
                    assert "forked" in str(error)
                else:
                    sys.exit("no exception")
            with stile.Node() as own:
                own.connect(target.address).add(at(0), 5).wait()
            shared.close()
            origin.close()
            sys.exit()
        assert os.wait()[1] == 0
        last.wait()
        print(peer.fetch_add(at(0), 1).wait(), sorted(os.listdir("{tmp_path}")))
        """
    )
    assert output == "5 ['control', 'shared']\n"


def test_an_exit_ends_though_a_daemon_starts_a_node_for_each_that_is_closed():
    output = run_program(
        """
        import contextlib, queue, threading, stile
        wanted, nodes = queue.SimpleQueue(), []

        class Hydra(stile.Node):
            def close(self):
                super().close()
                if threading.current_thread() is threading.main_thread() and len(nodes) < 20:
                    print("closed")
                    wanted.put(tried := threading.Event())
                    tried.wait()

        def start_nodes():
            while tried := wanted.get():
                with contextlib.suppress(stile.Closed):
                    nodes.append(Hydra())
                tried.set()

        nodes.append(Hydra())
        threading.Thread(target=start_nodes, daemon=True).start()
        """
    )
    assert output == "closed\n"


def test_what_owns_something_is_its_own_copy_and_cannot_be_pickled(tmp_path):
    run_program(
        f"""
        import copy, pickle, pytest, stile
        node, shared = stile.Node(), stile.SharedRegion.create("{tmp_path}/region", 4096)
        peer = node.connect(node.address)
        owners = [node, shared, peer, peer.ping(), node.register(shared), stile.LaneWatch(node)]
        for owner in [*owners, stile.Registry(["127.0.0.1:1"])]:
            for protocol in range(pickle.HIGHEST_PROTOCOL + 1):
                pytest.raises(TypeError, pickle.dumps, owner, protocol)
            pytest.raises(TypeError, copy.deepcopy, owner)
            assert copy.copy(owner) is owner
        """
    )
