"""A driver that pauses for longer than an endpoint waits. On the stand-in of tests/cuda."""

import threading
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
import pytest
from cuda_test import SOUND, STALLED, STAND_IN, CudaArray, Gpu, engines_for
from stile import _core, nixl
from support import MIB, eventually, noise

pytestmark = pytest.mark.skipif(not STAND_IN, reason="STILE_STAND_IN_CUDA names no driver")


@pytest.fixture(autouse=True)
def long_deadlines(monkeypatch: pytest.MonkeyPatch) -> None:
    for name in ("MC_TRANSFER_TIMEOUT", "STILE_NIXL_DEADLINE_S"):
        monkeypatch.setenv(name, "60")


@pytest.fixture
def gpu() -> Iterator[Gpu]:
    yield (made := Gpu())
    made.set_health(SOUND)


def through_a_pause(gpu: Gpu, call: Callable[[], Any]) -> Any:
    """The device goes on only a while after a copy has been given up."""

    def resume() -> None:
        eventually(lambda: _core.device_has_hung(gpu.ordinal))
        threading.Event().wait(0.3)
        gpu.set_health(SOUND)

    gpu.set_health(STALLED)
    (thread := threading.Thread(target=resume)).start()
    try:
        return call()
    finally:
        thread.join()


def arrays_on(gpu: Gpu) -> tuple[CudaArray, CudaArray]:
    return CudaArray(gpu, noise(MIB)), CudaArray(gpu, np.zeros(MIB))


def test_a_push_keeps_its_deadline(gpu: Gpu, pair: Any) -> None:
    here, there = arrays_on(gpu)
    with pair.target.register(there) as region:
        pages = [(here, region.handle.at(0))]
        through_a_pause(
            gpu, lambda: pair.origin.push(pair.target.address, pages, deadline=60).wait(60)
        )
    assert there.read() == noise(MIB).tobytes()


@pytest.mark.parametrize("paused_end", [0, 1])
def test_mooncake_keeps_its_timeout(paused_end: int) -> None:
    gpus = Gpu(), Gpu()
    arrays = []
    for each, values in zip(gpus, (noise(MIB), np.zeros(MIB))):
        each.call("cuCtxSetCurrent", each.new("cuDevicePrimaryCtxRetain", each.ordinal))
        arrays.append(CudaArray(each, values))
    engines, peer = engines_for(arrays)
    write = peer, arrays[0].address, arrays[1].address, MIB
    assert through_a_pause(gpus[paused_end], lambda: engines[0].transfer_sync_write(*write)) == 0
    assert arrays[1].read() == noise(MIB).tobytes()
    assert engines[1].unregister_memory(arrays[1].address) == 0


def test_mooncakes_call_on_a_stream_may_begin_in_the_pause(gpu: Gpu) -> None:
    here, there = arrays = arrays_on(gpu)
    (engine, _), peer = engines_for(arrays)

    def write_twice() -> None:
        engine.transfer_submit_write(peer, here.address, there.address, 8)
        eventually(lambda: _core.device_has_hung(gpu.ordinal))
        engine.transfer_write_on_cuda(peer, here.address, there.address, MIB, gpu.cuda_stream)

    through_a_pause(gpu, write_twice)
    assert there.read() == noise(MIB).tobytes()


@pytest.mark.parametrize("operation", ["READ", "WRITE"])
def test_nixl_keeps_its_deadline(gpu: Gpu, operation: str) -> None:
    source, destination = arrays_on(gpu)
    arrays = (source, destination) if operation == "WRITE" else (destination, source)
    ours, theirs = agents = nixl.nixl_agent("ours"), nixl.nixl_agent("theirs")
    for agent, array in zip(agents, arrays):
        agent.register_memory([(array.address, MIB, gpu.ordinal, "")], "VRAM")
    ours.add_remote_agent(theirs.get_agent_metadata())
    sides = [ours.get_xfer_descs([(each.address, MIB, gpu.ordinal)], "VRAM") for each in arrays]
    handle = ours.initialize_xfer(operation, *sides, "theirs", b"moved")

    def transfer() -> None:
        ours.transfer(handle)
        eventually(lambda: ours.check_xfer_state(handle) == "DONE")

    through_a_pause(gpu, transfer)
    eventually(lambda: theirs.check_remote_xfer_done("ours", b"moved"))
    assert destination.read() == noise(MIB).tobytes()
    for agent in agents:
        agent.close()
