"""Running out of memory, and of descriptors."""

from support import PATIENCE_S, run_program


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
