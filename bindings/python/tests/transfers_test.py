"""Transfers from Python: pages by index, outcomes, buffers, and a peer in another process."""

import array
import asyncio
import collections
import contextlib
import gc
import random
import weakref

import numpy as np
import pytest
import stile
from support import MIB, PATIENCE_S, at_every_step, eventually, interrupt, noise
from support import private_host, run_program

PAGE = 4096
HOUR_S = 3600


def test_pages_go_to_a_grant_and_come_back(pair):
    grant = pair.region.grant([(PAGE, PAGE), (2 * PAGE, PAGE), (9 * PAGE, 3)])
    block, back = noise(2 * PAGE), bytearray(2 * PAGE)
    pages = [(block, grant.handle.at(PAGE)), (b"end", grant.handle.at(9 * PAGE))]
    transfer = pair.origin.push(pair.target.address, pages, notify=b"7")
    note = pair.target.notifications.receive(timeout=PATIENCE_S)
    assert (note.sender, note.data) == (pair.origin.address, b"7")
    assert bytes(pair.memory[9 * PAGE:][:4]) == b"end\0"
    transfer.wait(PATIENCE_S)
    assert (transfer.state, transfer.landed_bytes) == (stile.TransferState.DONE, 2 * PAGE + 3)

    theirs = stile.PagePool(grant.handle, PAGE)
    outside = pair.origin.pull(pair.target.address, [(bytearray(PAGE), theirs[3])], notify=b"no")
    pair.origin.pull(pair.target.address, [(back, theirs[1, 2])], notify=bytearray(b"8")).wait()
    assert back == bytes(block)
    with pytest.raises(stile.OutOfBounds):
        outside.wait(PATIENCE_S)
    grant.revoke()
    with pytest.raises(stile.BadKey):
        pair.origin.push(pair.target.address, pages, notify=b"no").wait(PATIENCE_S)
    assert [note.data for note in iter(pair.target.notifications.poll, None)] == [b"8"]


@pytest.mark.parametrize(
    "indices",
    [
        [100, 60, 20],
        range(100, 0, -40),
        array.array("H", [100, 60, 20]),
        [np.int8(100), np.uint64(60), 20],
        np.array([20, 0, 60, 0, 100], np.int16)[::-2],
        *(np.array([100, 60, 20], kind) for kind in ("i1", "u1", "i4", ">i4", "u4", "i8", "u8")),
    ],
    ids=repr,
)
def test_indices_may_be_of_any_integer_type(pair, indices):
    source = noise(3 * PAGE)
    pages = stile.PagePool(pair.region.handle, PAGE)[indices]
    pair.origin.push(pair.target.address, [(source, pages)]).wait(PATIENCE_S)
    expected = np.zeros_like(pair.memory).reshape(-1, PAGE)
    expected[[100, 60, 20]] = source.reshape(3, PAGE)
    assert np.array_equal(pair.memory, expected.ravel())


def test_some_heads_of_each_token_go_to_a_peer_that_has_more(pair):
    ours = noise(2 * 10 * 16 * 2 * 64).reshape(2, 10, 16, 2, 64)  # Layer, page, token, head.
    theirs = pair.memory.reshape(2, -1, 16, 8, 64)
    pages = []
    for layer in range(2):
        start, count = layer * theirs[0].nbytes, theirs.shape[1]
        pool = stile.PagePool(pair.region.handle, 16 * 8 * 64, offset_bytes=start, count=count)
        heads = pool.sliced(offset_bytes=4 * 64, size_bytes=2 * 64, stride_bytes=8 * 64, count=16)
        permuted = stile.PagePool(ours[layer].transpose(0, 2, 1, 3), ours[0, 0].nbytes)
        assert (len(heads), len(permuted)) == (count, 10)
        pages.append((permuted[[9, 0]], heads[[3, 200]]))
    pair.origin.push(pair.target.address, pages).wait(PATIENCE_S)
    expected = np.zeros_like(theirs)
    expected[:, [3, 200], :, 4:6] = ours[:, [9, 0]]
    assert np.array_equal(theirs, expected)


def test_thousands_of_buffers_of_mixed_kinds_each_go_to_their_own_place(pair):
    source = noise(3000 * 7).reshape(-1, 7)
    kinds = [bytes, bytearray, memoryview, np.copy, np.asarray]
    buffers = [kinds[at % len(kinds)](page) for at, page in enumerate(source)]
    buffers[1500] = array.array("B", source[1500])
    places = (pair.region.handle.at(8 * at) for at in range(len(source)))
    pair.origin.push(pair.target.address, zip(buffers, places)).wait(PATIENCE_S)
    assert np.array_equal(pair.memory[: 8 * len(source)].reshape(-1, 8)[:, :7], source)
    for buffer in buffers[1 :: len(kinds)]:
        buffer.clear()  # None is still borrowed.


def test_what_makes_no_sense_is_refused_and_holds_no_buffer(pair):
    pool, peer = stile.PagePool(pair.region.handle, MIB), pair.target.address
    for indices in ([4], [-1], [1 << 64], np.array([1 << 32], "u8"), np.int8(-128)):
        with pytest.raises(stile.InvalidArgument, match="pool"):
            pool[indices]
    for indices in ([0.0], np.zeros(1), np.ones(4, bool), [True], np.zeros((2, 2), int), "1", None):
        with pytest.raises(TypeError):
            pool[indices]
    for layout in ({"count": 5}, {"stride_bytes": 1}, {"offset_bytes": -1}, {"count": 0}):
        with pytest.raises(stile.InvalidArgument):
            stile.PagePool(pair.region.handle, MIB, **layout)

    buffer = bytearray(MIB)
    good = buffer, pair.at(0)
    for pages, options in (
        ([good, (buffer, pool[0, 1])], {}),
        ([good, (pool[0], pool[1])], {}),
        ([good, (bytes(MIB), pool[0])], {}),
        ([good, (stile.PagePool(bytes(MIB), MIB)[0], pool[0])], {}),
        ([good], {"notify": bytes(4097)}),
        *(([good], {"deadline": seconds}) for seconds in (1.9, -1, float("nan"))),
    ):
        with pytest.raises(stile.InvalidArgument) as refusal:
            pair.origin.pull(peer, pages, **options)
        buffer.append(buffer.pop())  # BufferError, if the traceback held it.
        assert f"{pair.region.handle.key:x}" not in str(refusal.value)
    assert pair.origin.snapshot().counters["operations"] == 0


def test_tasks_await_transfers_and_one_that_is_cancelled_fails_alone(pair):
    source, peer = noise(MIB), pair.target.address

    async def main():
        pair.origin.inject(stile.Fault.STALL)
        started = [
            pair.origin.push(peer, [(source, pair.at(at * MIB))], notify=b"%d" % at, deadline=60)
            for at in range(3)
        ]
        with pytest.raises(stile.Timeout):
            started[0].wait(0)
        started[1].cancel()
        asyncio.get_running_loop().call_later(0.01, pair.origin.clear_faults)
        return await asyncio.gather(*started, return_exceptions=True)

    first, second, third = asyncio.run(asyncio.wait_for(main(), PATIENCE_S))
    assert first is None and isinstance(second, stile.Cancelled) and third is None
    assert {note.data for note in iter(pair.target.notifications.poll, None)} == {b"0", b"2"}


def test_a_dropped_transfer_keeps_its_buffers_for_just_as_long_as_it_runs(pair):
    pair.origin.inject(stile.Fault.STALL)
    whole, paged = noise(MIB, 1), noise(MIB, 2)
    alive = weakref.ref(whole), weakref.ref(paged)
    pages = [(whole, pair.at(0)), (stile.PagePool(paged, PAGE)[range(256)], pair.at(MIB))]
    pair.origin.push(pair.target.address, pages, deadline=float("inf"))
    del whole, paged, pages
    gc.collect()
    assert all(each() is not None for each in alive)
    pair.origin.clear_faults()
    eventually(lambda: all(each() is None for each in alive))
    assert bytes(pair.memory[:2 * MIB]) == bytes(noise(MIB, 1)) + bytes(noise(MIB, 2))


def test_an_interrupted_push_starts_whole_or_not_at_all(pair):
    pair.origin.inject(stile.Fault.STALL)
    calls = []

    def push():
        calls.append(number := len(calls))
        pages = [(bytearray(b"%08d" % number), pair.at(8 * number))]
        started.append(pair.origin.push(peer, pages, notify=b"%d" % number, deadline=HOUR_S))

    started, peer = [], pair.target.address
    collections.deque(at_every_step(push, interrupt, returns_too=True), 0)
    with pair.origin:
        pair.origin.clear_faults()
    announced = {int(note.data) for note in iter(pair.target.notifications.poll, None)}
    assert len(started) < len(announced) < len(calls)
    expected = b"".join(b"%08d" % each if each in announced else bytes(8) for each in calls)
    assert bytes(pair.memory[:len(expected)]) == expected


def test_closing_the_node_ends_its_transfers_and_frees_their_buffers(pair):
    pair.origin.inject(stile.Fault.STALL)
    buffer = bytearray(8)
    transfer = pair.origin.pull(pair.target.address, [(buffer, pair.at(0))], deadline=HOUR_S)
    pair.origin.close()
    buffer.clear()
    with pytest.raises(stile.Cancelled):
        transfer.wait(0)
    with pytest.raises(stile.Closed):
        pair.origin.push(pair.target.address, [])


def test_the_exit_finishes_transfers_and_logs_a_failure_that_nobody_saw(pair):
    program = f"""
        import stile
        node, peer = stile.Node(), "{pair.target.address}"
        handle = stile.RegionHandle.parse("{pair.region.handle}")
        node.inject(stile.Fault.STALL, seconds=0.3)
        node.push(peer, [(b"x" * {MIB}, handle.at(0))], notify=b"dropped", deadline=60)
        kept = node.push(peer, [(b"x", handle.at({4 * MIB}))], notify=b"refused", deadline=60)
    """
    line = r"1 transfer\(s\) to \S+ failed, and nobody waited for them: out_of_bounds: .*\n"
    run_program(program, stderr=line)
    assert [note.data for note in iter(pair.target.notifications.poll, None)] == [b"dropped"]
    assert bytes(pair.memory[:MIB]) == b"x" * MIB


def test_a_forked_child_leaves_its_parents_transfers_alone(pair):
    run_program(f"""
        import os, sys, stile
        node = stile.Node()
        node.inject(stile.Fault.STALL)
        transfer = node.push("{pair.target.address}", [], notify=b"once", deadline=60)
        if os.fork() == 0:
            try:
                transfer.wait()
            except stile.Closed:
                sys.exit(0)
            sys.exit(1)
        assert os.wait()[1] == 0
        node.clear_faults()
        transfer.wait()
    """)
    assert [note.data for note in iter(pair.target.notifications.poll, None)] == [b"once"]


class Decoder:
    """Checks each request as it is announced, and then wipes its pages: a late copy would show."""

    REQUESTS, PAGES_EACH = 48, 256

    def __init__(self, lanes):
        self.node = stile.Node(stile.Config(lanes=[stile.Lane(each) for each in lanes]))
        self.cache = np.zeros((self.REQUESTS * self.PAGES_EACH, PAGE), np.uint8)
        self.region = self.node.register(self.cache)

    def offer(self):
        return self.node.address, self.region.handle

    @classmethod
    def pages_of(cls, request):
        return np.arange(cls.PAGES_EACH, dtype=np.int16) * cls.REQUESTS + request

    def consume(self, count):
        whole = []
        for _ in range(count):
            request = int(self.node.notifications.receive(timeout=PATIENCE_S).data)
            pages = self.pages_of(request)
            if np.array_equal(self.cache[pages].ravel(), noise(len(pages) * PAGE, request)):
                whole.append(request)
            self.cache[pages] = 0
        return whole

    def is_blank(self):
        return not self.cache.any() and self.node.notifications.poll() is None


def send_requests(node, offer, requests):
    address, handle = offer
    pool, size = stile.PagePool(handle, PAGE), Decoder.PAGES_EACH * PAGE
    pages = {each: [(noise(size, each), pool[Decoder.pages_of(each)])] for each in requests}
    return [node.push(address, pages[each], notify=b"%d" % each, deadline=HOUR_S) for each in pages]


def test_each_request_arrives_whole_and_once_through_faults_and_pauses(spawn):
    decoder, draw = spawn(Decoder, [f"{private_host()}:0"] * 3), random.Random(1)
    offer, consumed = decoder.offer(), []
    with stile.Node() as node:
        for first, outage in ((0, None), (16, "stopped"), (32, "unheard")):
            started = []
            for request in range(first, first + 8):
                started += send_requests(node, offer, [request])
                node.inject(draw.choice(list(stile.Fault)), lane=draw.randrange(2), seconds=0.02)
            started += send_requests(node, offer, range(first + 8, first + 15))
            if outage == "stopped":
                decoder.freeze()
            elif outage == "unheard":
                node.inject(stile.Fault.STALL, direction=stile.Direction.RECEIVED)
            started += send_requests(node, offer, [first + 15])
            if outage:
                with contextlib.suppress(stile.Timeout):
                    started[-1].wait(5 if outage == "stopped" else 0)
                eventually(lambda last=started[-1]: last.state is stile.TransferState.RETRYING)
            decoder.thaw()
            node.clear_faults()
            consumed += decoder.consume(len(started))
            for transfer in started:
                transfer.wait(PATIENCE_S)
    assert sorted(consumed) == list(range(Decoder.REQUESTS))
    assert decoder.is_blank()


def test_a_restarted_peer_gets_nothing_of_its_predecessors(spawn):
    old = spawn(Decoder, [f"{private_host()}:0"] * 3)
    offer = old.offer()
    with stile.Node() as node:
        send_requests(node, offer, [0])[0].wait(PATIENCE_S)
        old.freeze()
        lost = send_requests(node, offer, [1])
        lost.append(node.push(offer[0], [], notify=b"2", deadline=HOUR_S))
        old.kill()
        new = spawn(Decoder, offer[0].lanes)
        send_requests(node, new.offer(), [3])[0].wait(PATIENCE_S)
        for transfer in lost:
            with pytest.raises(stile.PeerRestarted):
                transfer.wait(PATIENCE_S)
    assert new.consume(1) == [3] and new.is_blank()
