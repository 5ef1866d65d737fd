"""`stile-bench pair --op handoff` from Python, under the same rules (docs/internals/pair.md).

Two processes; each block is a batch of 32 puts of 64 KiB, a fence and an add; both sides rotate
through a ring; the first and last word of every piece are new in each block, and are checked when
the counter announces it; a slot is reused only after the receiver has said that it is checked.

    PYTHONPATH=build/python /usr/bin/python3 bench/python_pair.py --depth 8
"""

import argparse
import collections
import contextlib
import mmap
import multiprocessing
import random
import time

import numpy as np
import stile

PIECE_BYTES, PIECES = 64 << 10, 32
BLOCK_BYTES = PIECES * PIECE_BYTES
PIECE_WORDS = PIECE_BYTES // 8
PIECE_OFFSETS = list(range(0, BLOCK_BYTES, PIECE_BYTES))
WARM_UP_S = 0.3
HANG_S = 20


class Ring:
    """Slots for blocks and then the counter, in huge pages that are already faulted in."""

    def __init__(self, options):
        self.slots = max((options.ring_mib << 20) // BLOCK_BYTES, 2 * options.depth)
        self.counter_offset = self.slots * BLOCK_BYTES
        mapping = mmap.mmap(-1, self.counter_offset + 2 * BLOCK_BYTES, flags=mmap.MAP_PRIVATE)
        with contextlib.suppress(OSError):
            mapping.madvise(mmap.MADV_HUGEPAGE)
        whole = np.frombuffer(mapping, np.uint8)
        self.memory = whole[-whole.ctypes.data % BLOCK_BYTES :][: self.counter_offset + 8]
        self.memory[:] = 0
        self.blocks = self.memory[:-8].view(np.uint64).reshape(self.slots, PIECES, PIECE_WORDS)
        self._stamps = self.blocks[:, :, :: PIECE_WORDS - 1]
        draw = np.random.default_rng(options.seed)
        self._salt = draw.integers(1 << 63, size=(PIECES, 2), dtype=np.uint64)

    def stamp(self, block):
        np.add(self._salt, block, out=self._stamps[block % self.slots])

    def is_whole(self, block):
        return self._stamps[block % self.slots].tobytes() == (self._salt + block).tobytes()


def receive(options, sender):
    ring = Ring(options)
    checked = reported = wrong = 0
    with stile.Node(options.config) as node:
        region = node.register(ring.memory)
        sender.send((node.address, region.handle))
        ending = False
        while not ending:
            try:
                counter = region.wait_until(ring.counter_offset, checked + 1, timeout=0.05)
            except stile.Timeout:
                ending = sender.poll()
                counter = region.counter(ring.counter_offset)
            # Newest first, since that is the one whose pieces might still be landing.
            wrong += sum(not ring.is_whole(block) for block in reversed(range(checked, counter)))
            checked = counter
            if checked - reported > ring.slots // 4:
                sender.send((reported := checked, None))
        sender.send((checked, wrong))


class Sender:
    def __init__(self, options, node, receiver):
        self.ring = Ring(options)
        # Stamps leave most of a block alone, and that part should not be zeros.
        self.ring.blocks[:] = np.random.default_rng().integers(1 << 63, size=(PIECES, PIECE_WORDS))
        self.depth = options.depth
        self.receiver = receiver
        address, self.inbox = receiver.recv()
        self.peer = node.connect(address)
        self.issued = self.checked = 0

    def run_for(self, seconds):
        """Keeps the pipe full for so long, then drains it. Returns handoffs a second."""
        outstanding = collections.deque()
        first, start = self.issued, time.perf_counter()
        while time.perf_counter() < start + seconds:
            outstanding.append(self.hand_off())
            if len(outstanding) == self.depth:
                outstanding.popleft().wait(HANG_S)
        self.peer.flush().wait(HANG_S)
        return (self.issued - first) / (time.perf_counter() - start)

    def hand_off(self):
        ring, block = self.ring, self.issued
        while block >= self.checked + ring.slots:
            self.checked, _ = self.hear()
        ring.stamp(block)
        slot = block % ring.slots
        to = self.inbox.at(slot * BLOCK_BYTES)
        self.peer.put_pages(ring.blocks[slot], to, PIECE_OFFSETS, PIECE_OFFSETS, PIECE_BYTES)
        self.peer.fence()
        self.issued += 1
        return self.peer.add(self.inbox.at(ring.counter_offset), 1)

    def count_wrong(self):
        """Torn blocks, and the final error of the counter."""
        self.receiver.send("end")
        wrong = None
        while wrong is None:
            self.checked, wrong = self.hear()
        return wrong + abs(self.checked - self.issued)

    def hear(self):
        if not self.receiver.poll(HANG_S):
            raise SystemExit(f"the receiver has said nothing since block {self.checked}")
        return self.receiver.recv()


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--depth", type=int, default=8, help="handoffs outstanding")
    parser.add_argument("--seconds", type=float, default=3)
    parser.add_argument("--ring-mib", type=int, default=256)
    parser.set_defaults(seed=random.getrandbits(64))
    parser.add_argument("--key", metavar="FILE", help="the cluster key (default: a new one)")
    options = parser.parse_args()
    key = stile.ClusterKey.load(options.key) if options.key else stile.ClusterKey.generate()
    options.config = stile.Config(key=key)

    context = multiprocessing.get_context("spawn")
    ours, theirs = context.Pipe()
    receiver = context.Process(target=receive, args=(options, theirs), daemon=True)
    receiver.start()
    theirs.close()
    with stile.Node(options.config) as node:
        sender = Sender(options, node, ours)
        sender.run_for(WARM_UP_S)
        per_s = sender.run_for(options.seconds)
        wrong = sender.count_wrong()
    receiver.join()
    print(f"op=handoff via=python depth={options.depth} per_s={per_s:.0f} wrong={wrong}")
    raise SystemExit(wrong != 0)


if __name__ == "__main__":
    main()
