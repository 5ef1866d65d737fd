"""Node.offer() and Node.fetch(). tests/weights has the fleet's behaviour."""

import array
import asyncio
import ctypes
import gc
import os
import subprocess
import sys
import weakref
from collections.abc import Iterator
from typing import Any

import numpy as np
import pytest
import stile
from support import MIB, PATIENCE_S, ROOT, eventually, noise, run_program

Model = dict[str, Any]


def model(seed: int) -> Model:
    sizes = {"embedding": 3 * MIB + 1, "bias": 3, "empty": 0, "näme": 70_000}
    return {name: noise(size, seed + size) for name, size in sizes.items()}


def same(ours: Model, theirs: Model) -> bool:
    return all(np.array_equal(ours[name], theirs[name]) for name in theirs)


@pytest.fixture
def seed() -> Iterator[stile.Node]:
    with stile.Node() as node:
        yield node


@pytest.fixture
def worker() -> Iterator[stile.Node]:
    with stile.Node() as node:
        yield node


def test_a_fetch_fills_its_tensors_and_shows_progress(seed: stile.Node, worker: stile.Node) -> None:
    into = dict(reversed(model(1).items()))
    fetch = worker.fetch("policy", seed.address, into=into, version=7)
    total_bytes = sum(tensor.nbytes for tensor in into.values())
    assert fetch.progress == (0, total_bytes, None) and not fetch.done()
    with pytest.raises(stile.Timeout, match=f"0 of {total_bytes} bytes"):
        fetch.wait(0)
    seed.offer("policy", {name: bytes(tensor) for name, tensor in model(2).items()}, version=7)
    fetch.wait(PATIENCE_S)
    assert same(into, model(2))
    assert fetch.progress == (total_bytes, total_bytes, seed.address) and not fetch.closed


def test_a_fetch_can_be_awaited(seed: stile.Node, worker: stile.Node) -> None:
    async def main() -> None:
        fetch = worker.fetch("policy", [str(seed.address)], into=into, version=1)
        asyncio.get_running_loop().call_soon(lambda: seed.offer("policy", model(2), version=1))
        await fetch

    into = model(1)
    asyncio.run(asyncio.wait_for(main(), PATIENCE_S))
    assert same(into, model(2))


def test_dropped_handles_serve_until_the_next_version_frees_their_tensors(
    seed: stile.Node, worker: stile.Node
) -> None:
    into = model(1)
    alive = weakref.ref(into["embedding"])
    with seed.offer("policy", model(2), version=1):
        worker.fetch("policy", [seed.address], into=into, version=1).wait(PATIENCE_S)
    del into
    gc.collect()
    seed.fetch("policy", [worker.address], into=(late := model(3)), version=1).wait(PATIENCE_S)
    assert same(late, model(2)) and alive() is not None
    worker.offer("policy", model(4), version=2)
    assert alive() is None


@pytest.mark.parametrize("end", ["cancel", "close", "node"])
def test_a_fetch_that_is_ended_lets_go(seed: stile.Node, worker: stile.Node, end: str) -> None:
    buffer = bytearray(8)
    fetch = worker.fetch("policy", [seed.address], into={"a": buffer}, version=1)
    with pytest.raises(BufferError):
        buffer.clear()
    worker.close() if end == "node" else getattr(fetch, end)()
    buffer.clear()
    with pytest.raises(stile.Cancelled):
        fetch.wait(0)


@pytest.mark.parametrize("end", ["with", "drop", "failure", "waited", "cancel", "next"])
def test_a_failure_that_nobody_has_seen_is_logged(
    seed: stile.Node, caplog: pytest.LogCaptureFixture, end: str
) -> None:
    node = stile.Node()
    timeout = 0.01 if end in ("failure", "waited") else PATIENCE_S
    fetch = node.fetch("policy", seed.address, into=model(1), version=1, timeout=timeout)
    if end == "cancel":
        fetch.cancel()
    elif end == "next":
        node.offer("policy", model(1), version=2)
    elif end == "waited":
        with pytest.raises(stile.NotFound):
            fetch.wait(PATIENCE_S)
    elif end == "failure":
        assert fetch._core.wait(PATIENCE_S)
    del fetch
    if end != "drop":
        with node:
            pass
    del node
    gc.collect()
    lines = [line for line in caplog.messages if "'policy', version 1> failed" in line]
    assert len(lines) == (end in ("with", "drop", "failure"))


def test_unlike_tensors_and_absent_versions_are_named(seed: stile.Node, worker: stile.Node) -> None:
    seed.offer("policy", model(2), version=1)
    into = model(1) | {"bias": noise(4)}
    with pytest.raises(stile.InvalidArgument, match="'bias' has 3 bytes, not 4"):
        worker.fetch("policy", [seed.address], into=into, version=1).wait(PATIENCE_S)
    with pytest.raises(stile.NotFound, match="version 2 of weights 'policy'"):
        worker.fetch("policy", [seed.address], into=into, version=2, timeout=0.1).wait(PATIENCE_S)
    assert same(into, model(1) | {"bias": noise(4)})


@pytest.mark.parametrize(
    "into, refusal",
    [
        (np.zeros((2, 3), np.int32), r"is float32\[2, 3\], not int32\[2, 3\]"),
        (np.zeros((3, 2), np.float32), r"not float32\[3, 2\]"),
        (np.zeros((2, 3), ">f4"), r"not >f4\[2, 3\]"),
        (np.zeros((2, 12), np.uint8), r"not uint8\[2, 12\]"),
        (array.array("f", bytes(24)), r"not float32\[6\]"),
        (np.zeros((2, 3), np.float32), None),
        (memoryview(np.zeros((2, 3), np.float32)), None),
        ((ctypes.c_float * 3 * 2)(), None),
        (np.zeros(24, np.uint8), None),
        (bytearray(24), None),
    ],
)
def test_types_and_shapes_must_match_but_for_plain_bytes(
    seed: stile.Node, worker: stile.Node, into: Any, refusal: str | None
) -> None:
    offered = np.arange(6, dtype=np.float32).reshape(2, 3)
    seed.offer("policy", {"w": offered}, version=1)
    fetch = worker.fetch("policy", seed.address, into={"w": into}, version=1)
    if refusal is None:
        fetch.wait(PATIENCE_S)
    else:
        with pytest.raises(stile.InvalidArgument, match=refusal):
            fetch.wait(PATIENCE_S)
    assert memoryview(into).tobytes() == (bytes(24) if refusal else offered.tobytes())


@pytest.mark.parametrize(
    "change, error",
    [
        ({"into": [bytearray(1)]}, TypeError),
        ({"into": {1: bytearray(1)}}, TypeError),
        ({"into": {"a": 1}}, TypeError),
        ({"into": {"a": b"read-only"}}, stile.InvalidArgument),
        ({"into": {"a": np.zeros((4, 4)).T}}, stile.InvalidArgument),
        ({"into": {"a" * 1025: bytearray(1)}}, stile.InvalidArgument),
        ({"name": ""}, stile.InvalidArgument),
        ({"name": "a" * 256}, stile.InvalidArgument),
        ({"seeds": []}, stile.InvalidArgument),
        ({"seeds": ["nowhere"]}, stile.InvalidArgument),
        ({"version": -1}, stile.InvalidArgument),
        ({"version": 1 << 64}, stile.InvalidArgument),
        ({"version": 1.5}, TypeError),
        ({"timeout": 0}, stile.InvalidArgument),
        ({"timeout": float("nan")}, stile.InvalidArgument),
    ],
)
def test_a_refused_call_changes_nothing(
    seed: stile.Node, change: dict[str, Any], error: type[Exception]
) -> None:
    offer = seed.offer("policy", model(1), version=1)
    usual = {"name": "policy", "seeds": [seed.address], "into": model(2), "version": 2}
    with pytest.raises(error):
        seed.fetch(**(usual | change))
    assert not offer.closed


def test_a_forked_child_and_a_closed_node_refuse() -> None:
    run_program(
        """
        import contextlib, os, stile, warnings
        warnings.simplefilter("ignore", DeprecationWarning)
        def refuses(call):
            with contextlib.suppress(stile.Closed):
                call()
                os._exit(1)
        node = stile.Node()
        fetch = node.fetch("policy", node.address, into={"a": bytearray(1)}, version=1)
        if (child := os.fork()) == 0:
            refuses(fetch.wait)
            refuses(lambda: node.offer("other", {}, version=1))
            fetch.close()
            node.close()
            os._exit(0)
        assert os.waitpid(child, 0)[1] == 0 and not fetch.done()
        node.close()
        refuses(lambda: node.offer("other", {}, version=1))
        stile.Node().offer("dropped", {"a": b"1"}, version=1)
        (left_open := stile.Node()).fetch("policy", node.address, into={}, version=1)
        """,
        stderr=r"(<stile.Fetch .* nobody waited for it: its node was closed first\n){2}",
    )


def test_the_example_survives_a_dead_worker() -> None:
    output = subprocess.check_output([sys.executable, ROOT / "examples/send_weights.py"], text=True)
    assert "version 2: 7 workers have all" in output


def test_the_benchmark_runs_and_checks_its_bytes() -> None:
    flags = "--mbit 0 --mib 4 --rounds 1 --receivers 3 --via fetch direct".split()
    command = [sys.executable, os.fspath(ROOT / "bench/python_weights.py"), *flags]
    assert subprocess.check_output(command, text=True).count("wrong=0") == 2


def test_the_code_in_the_document_runs() -> None:
    page = (ROOT / "docs/weights.md").read_text()
    assert run_program(page.split("```python\n")[1].split("```")[0]) == ""


def test_a_worker_follows_its_relay_to_a_new_offer_before_that_has_it_all(isolated: bool) -> None:
    if not isolated:
        return
    subprocess.check_call("tc qdisc add dev lo root tbf rate 40mbit burst 256k limit 1m".split())
    relays, workers = np.zeros((2, 96 * MIB), np.uint8)
    with stile.Node() as trainer, stile.Node() as relay, stile.Node() as worker:
        offer = trainer.offer("policy", {"all": np.full_like(relays, 1)}, version=1)
        relay.fetch("policy", trainer.address, into={"all": relays}, version=1)
        behind = worker.fetch("policy", relay.address, into={"all": workers}, version=1)
        eventually(lambda: (workers[:1] == 1).all())
        offer.close()
        trainer.offer("policy", {"all": np.full_like(relays, 2)}, version=1)
        eventually(lambda: (workers[:1] == 2).all())
        assert not relays[-1:].any()
        subprocess.check_call("tc qdisc del dev lo root".split())
        behind.wait(PATIENCE_S)
        assert (workers == 2).all()
