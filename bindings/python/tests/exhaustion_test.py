"""Running out of memory, and of descriptors."""

from pathlib import Path

import pytest
import stile
from engines import Brief, Far
from support import PATIENCE_S, private_host, run_program


def test_every_operation_has_its_own_result_after_a_call_has_run_out_of_memory(pair):
    output = run_program(
        f"""
        import itertools, os, resource, stile
        peer = stile.Node(stile.Config(io_threads=1)).connect("{pair.target.address}")
        word = stile.RemoteAddress({pair.at(0).key}, 0)
        offsets, (_, hard) = [0] * 500_000, resource.getrlimit(resource.RLIMIT_AS)
        peer.ping().wait()
        for ticket in itertools.count():  # With ever more memory to spare, until it is enough.
            with open("/proc/self/statm") as sizes:
                used = int(sizes.read().split()[0]) * resource.getpagesize()
            resource.setrlimit(resource.RLIMIT_AS, (used + (ticket + 1 << 22), hard))
            try:
                peer.put_pages(bytes(8), word + 8, offsets, offsets, 8)
                break
            except MemoryError:
                pass
            finally:
                resource.setrlimit(resource.RLIMIT_AS, (hard, hard))
            first = peer.fetch_add(word, 1)
            peer.flush()
            if first.wait({PATIENCE_S}) != ticket:
                os._exit(1)
        peer.reset().wait({PATIENCE_S})
        print(ticket)
        """
    )
    assert int(output) == pair.region.counter(0) > 0


def test_a_task_awaits_its_operation_though_there_is_no_descriptor_left():
    run_program(
        """
        import asyncio, resource, stile
        node = stile.Node()
        peer = node.connect(node.address)
        word = node.register(bytearray(8)).handle.at(0)

        async def main():
            peer.add(word, 7).wait()
            limits = resource.getrlimit(resource.RLIMIT_NOFILE)
            node.inject(stile.Fault.STALL, seconds=0.05)
            resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
            asyncio.get_running_loop().call_soon(resource.setrlimit, resource.RLIMIT_NOFILE, limits)
            assert await peer.fetch_add(word, 1) == 7

        asyncio.run(main())
        """
    )


ASK_ETCD = "stile.Registry(['127.0.0.1:1']).list()"
# Once another library has used the C++ runtime's thread-local storage, that stays dynamic.
USE_THE_RUNTIME = "import ctypes; getattr(ctypes.CDLL('libstdc++.so.6'), '__cxa_get_globals')()"


@pytest.mark.parametrize("first", ["", USE_THE_RUNTIME], ids=["plain", "after another library"])
@pytest.mark.parametrize("start", ["stile.Node()", "peer.add(word, 1).wait(0.02)", ASK_ETCD])
def test_the_process_lives_if_memory_ends_just_as_an_io_thread_starts(first, start):
    run_program(
        f"""
        {first}
        import contextlib, os, resource, stile
        page, stack = resource.getpagesize(), resource.getrlimit(resource.RLIMIT_STACK)[0]
        stack = 2 << 20 if stack == resource.RLIM_INFINITY else stack

        def start_with(spare_bytes):
            node = stile.Node(stile.Config(io_threads=3))
            peer, word = node.connect(node.address), node.register(bytearray(8)).handle.at(0)
            with open("/proc/self/statm") as sizes:
                used = int(sizes.read().split()[0]) * page
            resource.setrlimit(resource.RLIMIT_AS, (used + spare_bytes,) * 2)
            with contextlib.suppress(MemoryError, stile.Error):
                {start}
            os._exit(0)

        for beyond in range(0, 5 << 20, 1 << 20):  # Whatever is set aside, within reason.
            for pages in range(12):
                if os.fork() == 0:
                    start_with(stack + beyond + pages * page)
                assert os.wait()[1] == 0
        """
    )


@pytest.mark.parametrize("first", ["", USE_THE_RUNTIME], ids=["plain", "late"])
def test_a_threads_first_error_is_raised_though_there_is_no_memory_left(first):
    run_program(
        f"""
        {first}
        import contextlib, ctypes, os, resource, threading, stile
        malloc = ctypes.CDLL(None).malloc
        malloc.restype = ctypes.c_void_p

        def fail():
            resource.setrlimit(resource.RLIMIT_AS, (0, 0))
            for size in range(1 << 10, 0, -8):
                with contextlib.suppress(MemoryError):
                    while malloc(size):
                        pass
            try:
                stile.Address("no address")
            except (MemoryError, stile.InvalidArgument):
                os._exit(0)

        threading.Thread(target=fail).start()
        """
    )


@pytest.mark.parametrize(
    "call",
    [
        "stile.Node().close()",
        "node.register(bytearray(8)).revoke()",
        "node.connect(node.address).put_pages(bytes(8), word, [0], [0], 8).wait()",
        "node.connect(node.address).get(bytearray(80), word).wait()",
        "peer.fetch_add(word, 1).wait(), peer.reset().wait()",
        "engine.transfer_sync_write(name, buffer, buffer, 8)",
        "engine.get_batch_transfer_status([engine.transfer_submit_write(name, buffer, buffer, 8)])",
        "engine.transfer_sync_read(name, buffer, 8, 8)",
    ],
)
def test_whichever_allocation_of_a_call_fails_the_process_lives(call, monkeypatch):
    monkeypatch.setenv("LD_PRELOAD", str(Path(stile.__file__).parents[2] / "libstile-shortage.so"))
    output = run_program(
        f"""
        import contextlib, ctypes, itertools, logging, sys, stile, stile.mooncake
        logging.disable()
        sys.unraisablehook = id  # A finalizer may meet the failure, and is run again.
        fail_allocation = ctypes.PyDLL(None).fail_allocation
        node = stile.Node()
        word = node.register(bytearray(8)).handle.at(0)
        for nth in itertools.count(1):
            peer, engine = node.connect(node.address), stile.mooncake.TransferEngine()
            engine.initialize("127.0.0.1", "P2PHANDSHAKE", "tcp", "")
            name, buffer = f"127.0.0.1:{{engine.get_rpc_port()}}", engine.allocate_managed_buffer(8)
            with contextlib.suppress(MemoryError, stile.Error):
                fail_allocation(nth)
                {call}
            if fail_allocation(0):
                break
        print(nth)
        """
    )
    assert int(output) > 10


def test_a_registry_that_can_start_no_thread_raises_one_of_our_errors():
    run_program(
        """
        import pytest, resource, stile
        registry = stile.Registry(["127.0.0.1:1"])
        with open("/proc/self/statm") as sizes:
            used = int(sizes.read().split()[0]) * resource.getpagesize()
        resource.setrlimit(resource.RLIMIT_AS, (used + (1 << 20), resource.RLIM_INFINITY))
        with pytest.raises(stile.SystemFailure, match="cannot start a thread"):
            registry.list()
        """
    )


def test_a_sender_with_no_descriptor_left_to_ask_etcd_does_not_outstay_its_lease(spawn, etcd):
    name = private_host()
    far = Far(spawn, name, etcd, kind=Brief).register()
    output = run_program(
        f"""
        import contextlib, logging, resource, socket, time, stile.mooncake
        logging.disable()
        stile.mooncake._running.TUNING["name_lease_s"] = {Brief.lease_s}
        engine = stile.mooncake.TransferEngine()
        engine.initialize("127.0.0.1", "{etcd}", "tcp", "")
        one = "{name}", engine.allocate_managed_buffer(8), {far.base}, 8
        print(engine.transfer_sync_write(*one))
        limits = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
        for descriptor in range(3, 1024):  # It loses the connections that it has to etcd.
            with contextlib.suppress(OSError), contextlib.ExitStack() as borrowed:
                connection = socket.socket(fileno=descriptor)
                borrowed.callback(connection.detach)
                if ":".join(map(str, connection.getpeername())) == "{etcd}":
                    connection.shutdown(socket.SHUT_RDWR)
        time.sleep({Brief.lease_s})
        print(engine.transfer_sync_write(*one))
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
        print(engine.transfer_sync_write(*one))
        """
    )
    assert output.split() == ["0", "-1", "0"]


@pytest.mark.parametrize("limit", ["RLIMIT_AS", "RLIMIT_DATA"])
def test_freed_managed_buffers_leave_a_limited_process_its_room(limit: str) -> None:
    source = f"""
        import ctypes, mmap, resource, stile.mooncake
        stile.mooncake._running.TUNING["most_resting_bytes"] = 4 << 30
        engine, size = stile.mooncake.TransferEngine(), 32 << 20
        assert engine.initialize("127.0.0.1", "P2PHANDSHAKE", "tcp", "") == 0
        with open("/proc/self/statm") as sizes:
            used = int(sizes.read().split()[0]) * resource.getpagesize()
        resource.setrlimit(resource.{limit}, (used + (1 << 30),) * 2)
        starts = []
        for _ in range(400):
            starts.append(start := engine.allocate_managed_buffer(size))
            last = ctypes.c_char.from_address(start + size - 1)
            assert last.value == bytes(1) and start not in starts[-128:-1]
            last.value = b"x"
            assert engine.free_managed_buffer(start, size) == 0
            mmap.mmap(-1, 512 << 20, mmap.MAP_PRIVATE).close()
        assert len(set(starts)) < 140
    """
    run_program(source)
