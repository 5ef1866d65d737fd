"""An OpenMP runtime that binds the main thread as it loads, as under `import torch`."""

import os

from support import run_program


def test_a_node_uses_the_cores_that_the_process_had_before_and_no_others(monkeypatch):
    cores = sorted(os.sched_getaffinity(0))[-2:]
    monkeypatch.setenv("OMP_PROC_BIND", "true")
    run_program(f"""
        import ctypes, os, pathlib, stile
        os.sched_setaffinity(0, {cores})
        with stile.Node() as node:
            threads = node.snapshot().io_threads
        ctypes.CDLL("libgomp.so.1")
        assert os.sched_getaffinity(0) == {{{cores[0]}}}

        with stile.Node() as node:
            node.connect(node.address).add(node.register(bytearray(8)).handle.at(0), 1).wait()
            assert node.snapshot().io_threads == threads
            tasks = pathlib.Path("/proc/self/task").iterdir()
            ours = [int(each.name) for each in tasks if "stile-io" in (each / "comm").read_text()]
            assert set().union(*map(os.sched_getaffinity, ours)) == set({cores})
        stile.Node(stile.Config(lanes=[stile.Lane("127.0.0.1:0", cores="{cores[-1]}")])).close()
        assert os.sched_getaffinity(0) == {{{cores[0]}}}
    """)
