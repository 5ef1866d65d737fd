"""Puts, gets, atomics, fences and their errors."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import stile
from stile import AtomicOp, Fault
from support import MIB, PATIENCE_S, eventually, noise, private_host

BLOCK = 2 * MIB


class Receiver:
    """Checks each block at the moment when the counter announces it."""

    def __init__(self, blocks):
        self.node = stile.Node(stile.Config.on_host(private_host()))  # It may be killed.
        self.memory = np.zeros(blocks * BLOCK + 8, np.uint8)
        self.region = self.node.register(self.memory)
        self.node.publish("inbox", self.region.handle)
        self.verdict = ThreadPoolExecutor(1).submit(self.count_whole, blocks)

    def count_whole(self, blocks):
        expected = [noise(BLOCK, block) for block in range(blocks)]
        whole = 0
        for block in range(blocks):
            self.region.wait_until(blocks * BLOCK, block + 1, PATIENCE_S)
            whole += np.array_equal(self.memory[block * BLOCK :][:BLOCK], expected[block])
        return whole

    def first_lane(self):
        return self.node.address.lanes[0]

    def result(self):
        return self.verdict.result(), self.region.counter(len(self.memory) - 8)


def test_a_get_returns_what_a_put_wrote(pair):
    block, copy = noise(BLOCK), bytearray(BLOCK)
    pair.peer.put(block, pair.at(5))
    pair.peer.fence()
    assert pair.peer.get(copy, pair.at(0) + 5).wait() == 0
    assert copy == block.tobytes() == pair.memory[5 : BLOCK + 5].tobytes()


def test_batches_move_each_piece_to_its_own_place(pair):
    pair.peer.put_batch([(b"ab", pair.at(4)), (b"", pair.at(0)), (b"c", pair.at(1))]).wait()
    first, second = bytearray(2), bytearray(3)
    pair.peer.get_batch([(first, pair.at(0)), (second, pair.at(3))]).wait()
    assert (first, second) == (b"\0c", b"\0ab")
    assert pair.peer.put_batch([]).wait() == pair.peer.get_batch([]).wait() == 0


def test_pages_take_lists_or_arrays_and_one_size_or_many(pair):
    pair.peer.put_pages(b"aabbcc", pair.at(10), np.array([4, 0]), range(0, 4, 2), 2).wait()
    assert pair.memory[10:14].tobytes() == b"ccaa"
    into = bytearray(5)
    pair.peer.get_pages(into, pair.at(10), [0, 4], [1, 0], np.array([3, 1])).wait()
    assert into == b"caa\0c"


@pytest.mark.parametrize(
    "local, remote, sizes",
    [([0, 7], [0, 8], 2), ([0, 2**64 - 1], [0, 8], 2), ([0], [0, 8], 2), ([0], [2**64 - 1], 1)],
)
def test_a_batch_with_one_bad_piece_issues_nothing(pair, local, remote, sizes):
    with pytest.raises(stile.InvalidArgument):
        pair.peer.put_pages(b"x" * 8, pair.at(1), local, remote, sizes)
    pair.peer.flush().wait()
    assert not pair.memory.any()


def test_atomics_yield_the_old_word(pair):
    word, peer = pair.at(8), pair.peer
    assert peer.add(word, 7).wait() == 0
    assert peer.fetch_add(word, -2).wait() == 7
    assert peer.swap(word, 2**64 - 1).wait() == 5
    assert peer.compare_swap(word, 3, 4).wait() == 2**64 - 1
    assert peer.compare_swap(word, -1, 0b1100).wait() == 2**64 - 1
    assert peer.atomic(AtomicOp.AND, word, 0b0110, fetch=True).wait() == 0b1100
    assert peer.atomic(AtomicOp.OR, word, 0b0101, fetch=True).wait() == 0b0100
    assert peer.atomic(AtomicOp.XOR, word, 0b0011, fetch=True).wait() == 0b0101
    assert peer.atomic(AtomicOp.ADD, word, -7, bits=32, fetch=True).wait() == 0b0110
    assert pair.region.counter(8) == 2**32 - 1
    with pytest.raises(stile.InvalidArgument, match="32 bits"):
        peer.atomic(AtomicOp.ADD, word, 2**32, bits=32)


def test_threads_that_share_an_endpoint_each_get_their_own_results(pair):
    with ThreadPoolExecutor(8) as threads:
        values = threads.map(lambda _: pair.peer.fetch_add(pair.at(0), 1).wait(), range(2000))
        assert sorted(values) == list(range(2000))


@pytest.mark.parametrize("release", [False, True])
def test_another_process_sees_whole_blocks_while_lanes_stall_and_die(spawn, release):
    blocks = 65
    receiver = spawn(Receiver, blocks)
    with stile.Node() as node:
        peer = node.connect(node.resolve(receiver.first_lane()))
        inbox = stile.RegionHandle.parse(node.lookup(peer.peer, "inbox"))

        def hand_off(block):
            peer.put(noise(BLOCK, block), inbox.at(block * BLOCK))
            if not release:
                peer.fence()
            return peer.add(inbox.at(blocks * BLOCK), 1, release=release)

        # Brief faults may all miss on a slow machine, so the first block dies in mid-frame.
        node.inject(Fault.STALL, after_bytes=1000)
        done = hand_off(0)
        eventually(lambda: any(lane.sent_bytes for lane in node.snapshot().endpoints[0].lanes))
        node.inject(Fault.KILL, seconds=0)
        eventually(lambda: node.snapshot().counters["reissued_bytes"])
        node.clear_faults()
        done.wait(PATIENCE_S)

        for block in range(1, 25):
            node.inject(Fault.STALL, lane=block % 3, seconds=0.02, after_bytes=100_000)
            done = hand_off(block)
            node.inject(Fault.KILL, lane=(block + 1) % 3, seconds=0)
            done.wait(PATIENCE_S)

        # Those faults overlap, and the one lane that they leave keeps order by itself. These
        # come one at a time, so that an add which is not held back overtakes its block.
        def every_lane_is_up():
            peer.get(bytearray(BLOCK), inbox.at(0)).wait(PATIENCE_S)
            return all(lane.state == "up" for lane in node.snapshot().endpoints[0].lanes[:3])

        for block in range(25, blocks):
            node.clear_faults()
            eventually(every_lane_is_up)
            node.inject(Fault.STALL, lane=block % 3, after_bytes=1000)
            hand_off(block).wait(PATIENCE_S)
    assert receiver.result() == (blocks, blocks)


def test_each_rejection_has_its_own_exception_and_sticks_until_reset(pair):
    read_only = pair.target.register(b"constant", stile.Rights.READ)
    cases = {
        stile.BadKey: lambda: pair.peer.put(b"x", stile.RemoteAddress(12345, 0)),
        stile.OutOfBounds: lambda: pair.peer.get(bytearray(2), pair.at(4 * MIB - 1)),
        stile.Misaligned: lambda: pair.peer.add(pair.at(4), 1),
        stile.AccessDenied: lambda: pair.peer.put(b"x", read_only.handle.at(0)),
    }
    for kind, issue in cases.items():
        with pytest.raises(kind, match=pair.target.address.lanes[0]):
            issue().wait()
        with pytest.raises(kind):
            pair.peer.get_batch([(bytearray(1), pair.at(0))])
        assert isinstance(pair.peer.error, stile.Rejected)
        pair.peer.reset().wait()
        assert pair.peer.error is None


def test_an_add_behind_a_failed_put_raises_that_failure_even_after_a_reset(pair):
    pair.origin.inject(Fault.STALL)
    pair.peer.put(b"x", pair.at(4 * MIB))
    pair.peer.fence()
    announced = pair.peer.add(pair.at(0), 1)
    pair.origin.clear_faults()
    with pytest.raises(stile.OutOfBounds):
        announced.wait()
    pair.peer.reset().wait()
    with pytest.raises(stile.OutOfBounds):
        announced.wait()
    assert pair.region.counter(0) == 0


def test_what_may_have_overtaken_a_refused_operation_does_not_say_that_it_was_refused(pair):
    for _ in range(2):
        pair.origin.inject(Fault.STALL)
        refused = pair.peer.put(b"x", pair.at(4 * MIB))
        beside = pair.peer.add(pair.at(0), 1)
        released = pair.peer.add(pair.at(8), 1, release=True)
        pair.peer.fence()
        fenced, flushed = pair.peer.add(pair.at(8), 1), pair.peer.flush()
        pair.origin.clear_faults()
        for operation in (beside, flushed):
            with pytest.raises(stile.Cancelled, match="out_of_bounds"):
                operation.wait()
        for operation in (refused, released, fenced):
            with pytest.raises(stile.OutOfBounds):
                operation.wait()
        pair.peer.reset().wait()
    assert pair.region.counter(8) == 0
    with pytest.raises(stile.Cancelled, match="out_of_bounds"), pair.peer:
        pair.origin.inject(Fault.STALL)
        pair.peer.put(b"x", pair.at(4 * MIB))
        pair.peer.add(pair.at(0), 1)
        pair.origin.clear_faults()


def test_reset_and_close_cancel_what_is_outstanding(pair):
    pair.origin.inject(Fault.STALL)
    before_reset = pair.peer.put(b"x", pair.at(0))
    pair.peer.reset()
    before_close = pair.peer.get_batch([(bytearray(1), pair.at(at)) for at in range(3)])
    pair.peer.close()
    for operation in (before_reset, before_close):
        assert operation.done()
        with pytest.raises(stile.Cancelled):
            operation.wait()


def test_a_full_queue_refuses_a_whole_batch_and_is_no_failure(pair):
    with stile.Node(stile.Config(queue_depth=4)) as node:
        peer = node.connect(pair.target.address)
        pieces = [(bytearray(b"x"), pair.at(at)) for at in range(5)]
        node.inject(Fault.STALL)
        accepted = peer.put_batch(pieces[:2])
        longer = peer.get_batch([(bytearray(1), pair.at(at)) for at in range(8, 13)])
        for issue in (peer.put_batch, peer.get_batch):
            with pytest.raises(stile.TryAgain):
                issue(pieces[2:])
            with pytest.raises(stile.TryAgain):  # One at a time may be longer than the queue.
                issue(pieces)
        node.clear_faults()
        accepted.wait()
        longer.wait()
        assert pair.memory[:5].tobytes() == b"xx\0\0\0"
        assert all(buffer == b"x" for buffer, _ in pieces)
        peer.get_batch(pieces[1:]).wait()


def test_200_000_pages_are_an_ordinary_call_though_lanes_break(pair):
    count, page = 200_000, 16
    source, read_back = noise(count * page), np.zeros(count * page, np.uint8)
    here = np.arange(count) * page
    there = np.random.default_rng(1).permutation(here)
    pair.origin.inject(Fault.STALL, after_bytes=100_000)
    pair.peer.put_pages(source, pair.at(0), here, there, page)
    pair.peer.fence()
    announced = pair.peer.add(pair.at(count * page), 1)
    eventually(lambda: pair.memory.any())
    pair.origin.clear_faults()
    pair.origin.inject(Fault.KILL, lane=0)
    announced.wait()
    assert np.array_equal(pair.memory.reshape(-1, page)[there // page].ravel(), source)

    pair.origin.inject(Fault.DROP, lane=1, after_bytes=100_000)
    pair.peer.get_pages(read_back, pair.at(0), here, there, page).wait()
    assert np.array_equal(read_back, source)


def test_a_dead_peer_is_an_exception(spawn):
    receiver = spawn(Receiver, 1)
    with stile.Node() as node:
        peer = node.connect(node.resolve(receiver.first_lane()))
        inbox = stile.RegionHandle.parse(node.lookup(peer.peer, "inbox"))
        receiver.kill()
        with pytest.raises(stile.PeerFailed):
            peer.put(b"x", inbox.at(0)).wait()
