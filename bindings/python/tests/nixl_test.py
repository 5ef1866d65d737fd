"""NIXL's calls, as engines make them."""

import ctypes
import pickle
import subprocess
import sys
import weakref
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from agents import PAGE
from stile import nixl
from support import MIB, noise, run_program


@pytest.mark.parametrize("kind", [list, np.int32, np.uint8, lambda at: list(np.int64(at))])
def test_a_write_moves_just_the_pages_at_its_indices_and_then_notifies(ranks, kind):
    sender, receiver = ranks
    here, there = [5, 6, 7, 0, 63], [9, 10, 11, 40, 2]
    sender.start("WRITE", kind(here), kind(there), b"request 7")
    assert receiver.hear("sender") == [b"request 7"]
    expected = np.zeros_like(receiver.pool)
    expected[there] = sender.pool[here]
    assert (receiver.pool == expected).all()


def test_a_read_tells_the_owner_that_its_pages_are_free(ranks):
    owner, reader = ranks
    reader.meet(owner)
    handle = reader.move("READ", np.arange(64)[::-1], range(64), "done:1")
    assert (reader.pool[::-1] == owner.pool).all()
    assert not owner.agent.check_remote_xfer_done("receiver", b"1")
    assert owner.agent.check_remote_xfer_done(b"receiver", b"done")
    assert owner.agent.update_notifs() == {"receiver": []}
    telemetry = reader.agent.get_xfer_telemetry(handle)
    assert (telemetry.totalBytes, telemetry.descCount) == (64 * PAGE, 64)
    assert 0 < telemetry.postDuration <= telemetry.xferDuration


def test_descriptors_of_any_size_and_place_in_several_registrations_land(ranks):
    sender, receiver = ranks
    draw = np.random.default_rng(3)
    layers = [np.zeros(MIB, np.uint8) for _ in range(3)]
    receiver.agent.register_memory([(each.ctypes.data, MIB, 0, "") for each in layers], "cpu")
    sender.meet(receiver)
    source, expected, here, there = sender.pool.ravel(), np.zeros((3, MIB), np.uint8), [], []
    for slot in draw.permutation(3 * MIB // 512).tolist():
        (layer, at), size = divmod(slot * 512, MIB), int(draw.choice([0, 1, 64, 64, 64, 255]))
        at, start = at + int(draw.choice([0, 0, 7])), int(draw.integers(len(source) - size))
        expected[layer, at : at + size] = source[start : start + size]
        here.append((sender.base + start, size, 0))
        there.append((layers[layer].ctypes.data + at, size, 0))
    agent = sender.agent
    sides = [agent.get_xfer_descs(side, "DRAM") for side in (here, np.asfortranarray(there))]
    agent.transfer(handle := agent.initialize_xfer("WRITE", *sides, "receiver"))
    sender.finish(handle)
    receiver.agent.close()
    assert (np.stack(layers) == expected).all()


def test_a_strided_row_stands_for_many_descriptors(ranks):
    sender, receiver = ranks
    halves = np.array([[sender.base + at, 256, 0, PAGE, 32] for at in (512, 32 * PAGE + 512)])
    sender.here = sender.agent.prep_xfer_dlist("", halves, "DRAM")
    packed = np.array([[receiver.base, 256, 0, 256, 64]], np.uint64)
    sender.there = sender.agent.prep_xfer_dlist("receiver", packed, "DRAM")
    sender.move("WRITE", range(64), range(64))
    assert (receiver.pool[:4].ravel() == sender.pool[:, 512:768].ravel()).all()
    assert not receiver.pool[4:].any()


def test_a_handle_is_posted_again_with_new_bytes_and_its_latest_notification(ranks):
    sender, receiver = ranks
    handle = sender.prepare("WRITE", [1, 2], [4, 3], b"first")
    with pytest.raises(nixl.nixlNotPostedError):
        sender.agent.check_xfer_state(handle)
    notes = (b"", b"first"), (b"next", b"next"), (b"", b"next")
    for value, (given, heard) in enumerate(notes, 1):
        sender.pool[:] = value
        sender.agent.transfer(handle, given)
        sender.finish(handle)
        assert receiver.agent.get_new_notifs() == {"sender": [heard]}
        assert (receiver.pool[3:5] == value).all()


def test_an_agent_can_write_to_itself(ranks):
    alone, _ = ranks
    alone.there = alone.agent.prep_xfer_dlist("sender", alone.pages, "DRAM")
    alone.move("WRITE", [0], [1], b"copied")
    assert (alone.pool[0] == alone.pool[1]).all() and alone.hear("sender") == [b"copied"]


def test_notifications_of_any_length_arrive_once_and_in_order(ranks):
    sender, receiver = ranks
    sizes = [0, 1, MIB, *range(4050, 4100), *[9] * 2000, 70000, 0]
    notes = [noise(size, seed).tobytes() for seed, size in enumerate(sizes)]
    for note in notes:
        sender.agent.send_notif("receiver", notif_msg=note)
    assert receiver.hear("sender", len(notes)) == notes
    for note in notes[1:53]:
        sender.move("WRITE", [0], [0], note)
        assert receiver.agent.get_new_notifs() == {"sender": [note]}


def test_threads_share_an_agent(ranks):
    sender, receiver = ranks

    def send(page):
        scratch = np.zeros(8, np.uint8)
        registered = sender.agent.register_memory([(scratch.ctypes.data, 8, 0, "")], "DRAM")
        sender.meet(receiver)
        sender.move("WRITE", [page], [page], b"%d" % page * 3000).release()
        sender.agent.deregister_memory(registered)

    with ThreadPoolExecutor(8) as threads:
        list(threads.map(send, range(64)))
    assert sorted(receiver.hear("sender", 64)) == sorted(b"%d" % page * 3000 for page in range(64))
    assert (receiver.pool == sender.pool).all()


def test_descriptors_travel_without_being_unpickled(ranks):
    agent, pages = ranks[0].agent, ranks[0].pages
    descs = agent.get_xfer_descs(pages, "cuda")
    data = agent.get_serialized_descs(descs)
    for copy in (agent.deserialize_descs(data), pickle.loads(pickle.dumps(descs))):
        assert (type(copy), copy.getType(), list(copy)) == (nixl.nixlXferDList, "VRAM", pages)
    for bad in (b"", data[:7], data[:-24], data[:50] + b"?" + data[51:], pickle.dumps(print)):
        with pytest.raises(nixl.nixlMismatchError):
            agent.deserialize_descs(bad)


def test_calls_that_make_no_sense_are_refused_and_move_nothing(ranks):
    sender, receiver = ranks
    agent, end = sender.agent, receiver.base + receiver.pool.size
    short = agent.get_xfer_descs([(sender.base, 8, 0)], "DRAM")
    page = agent.get_xfer_descs(receiver.pages[:1], "DRAM")
    released = sender.prepare("WRITE", [0], [0])
    agent.release_xfer_handle(released)
    indices = [64], [-1], np.int8([-1]), [1 << 64], [0, 1], np.float32([0]), np.zeros((1, 1), int)
    refusals = {
        nixl.nixlInvalidParamError: [
            *(lambda bad=bad: sender.prepare("WRITE", [0], bad) for bad in indices),
            lambda: sender.prepare("WRITE", [0], np.array([1], ">i4")),
            lambda: sender.prepare("COPY", [0], [0]),
            lambda: sender.start("WRITE", [0], [0], bytes(MIB + 1)),
            lambda: agent.make_prepped_xfer("READ", sender.there, [0], sender.here, [0]),
            lambda: agent.make_prepped_xfer("READ", receiver.here, [0], sender.here, [0]),
            lambda: agent.initialize_xfer("WRITE", short, page, "receiver"),
            lambda: agent.get_xfer_descs([(1, 2)], "DRAM"),
            lambda: agent.prep_xfer_dlist("", sender.pages),
            lambda: agent.register_memory([(8, 8, 0, "")], "DRAM"),
            lambda: agent.send_notif("receiver", bytes(MIB + 1)),
            lambda: agent.transfer(released),
            lambda: nixl.nixl_agent("n" * 256),
        ],
        nixl.nixlNotFoundError: [
            lambda: agent.prep_xfer_dlist("receiver", [(end - 8, 9, 0)], "DRAM"),
            lambda: agent.prep_xfer_dlist("receiver", [(end - 8, 2**64 - 1, 0)], "DRAM"),
            lambda: agent.prep_xfer_dlist("", receiver.pages, "DRAM"),
            lambda: agent.send_notif("stranger", b""),
            lambda: agent.make_connection("stranger"),
            lambda: nixl.nixl_agent("storing", nixl.nixl_agent_config(backends=["GDS"])),
        ],
        nixl.nixlNotSupportedError: [lambda: agent.register_memory([(0, 8, 3, "")], "FILE")],
    }
    for error, calls in refusals.items():
        for call in calls:
            with pytest.raises(error):
                call()
    sender.move("WRITE", [], np.array([]), b"nothing")
    assert receiver.hear("sender") == [b"nothing"] and not receiver.pool.any()


def test_a_list_that_shrinks_while_it_is_read_does_no_harm(ranks):
    class Saboteur:
        def __index__(self):
            rows[0].clear()
            rows.clear()
            return 1

    rows = [[Saboteur(), 2, 3], [4, 5, 6]]
    with pytest.raises(nixl.nixlInvalidParamError):
        ranks[0].agent.get_xfer_descs(rows, "DRAM")


def test_registering_is_all_or_nothing_and_is_counted(ranks):
    sender, receiver = ranks
    agent, more = receiver.agent, ctypes.create_string_buffer(8)
    good = (ctypes.addressof(more), 8, 0, "")
    with pytest.raises(nixl.nixlInvalidParamError):
        agent.register_memory([good, (8, 8, 0, "")], "DRAM")
    assert not agent.check_remote_metadata("receiver", agent.get_xfer_descs([good], "DRAM"))
    agent.deregister_memory(agent.register_memory(receiver.registered))
    sender.move("WRITE", [0], [0])
    agent.deregister_memory(receiver.registered)
    with pytest.raises(nixl.nixlNotFoundError):
        agent.deregister_memory(receiver.registered)


def test_a_tensor_lives_for_as_long_as_it_is_registered(ranks):
    class Tensor:
        def __init__(self):
            memory = self.memory = np.zeros(4, np.int16)
            self.data_ptr, self.is_contiguous = lambda: memory.ctypes.data, lambda: True
            self.numel, self.element_size, self.get_device = lambda: 4, lambda: 2, lambda: -1

    agent, tensor = ranks[0].agent, Tensor()
    alive, described = weakref.ref(tensor), [(tensor.data_ptr(), 8, 0, b"")]
    assert list(agent.register_memory(tensor)) == described
    del tensor
    assert alive()
    agent.deregister_memory(agent.get_reg_descs(described, "DRAM"))
    assert not alive()


def test_the_folder_answers_to_both_names_in_workers_too_and_only_when_asked(monkeypatch):
    run_program("""
        import importlib.util, stile.compat, stile.mooncake, stile.nixl
        for name in "nixl", "mooncake":
            found = importlib.util.find_spec(name)
            assert not found or "stile" not in str(found.origin)
    """)
    folder = subprocess.check_output([sys.executable, "-m", "stile.compat"], text=True).strip()
    monkeypatch.setenv("PYTHONPATH", folder, prepend=":")
    run_program("""
        import multiprocessing
        check = '''if True:
            import mooncake.engine, nixl, stile.mooncake, stile.nixl
            from nixl._api import nixl_agent, nixl_agent_config, nixlBind
            from nixl._bindings import nixlBackendError, nixlXferTelemetry
            assert nixl_agent is nixl.nixl_agent is stile.nixl.nixl_agent
            assert nixlBind.nixlBackendError is stile.nixl.nixlBackendError
            assert mooncake.engine.TransferEngine is stile.mooncake.TransferEngine
            agent = nixl_agent("worker", nixl_agent_config(backends=[], num_threads=8))
            assert "UCX" in agent.get_plugin_list()
            agent.create_backend("UCX", {"num_threads": "8"})
        '''
        worker = multiprocessing.get_context("spawn").Process(target=exec, args=[check])
        worker.start()
        exec(check)
        worker.join()
        assert worker.exitcode == 0
    """)
