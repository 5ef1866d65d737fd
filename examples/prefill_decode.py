"""A prefill process hands paged KV blocks to a decode process.

The first request arrives whole although a lane dies under it. The second is cancelled when it is
half sent, and the third gets the very same pages: `revoke` is what makes that safe.

    PYTHONPATH=build/python /usr/bin/python3 examples/prefill_decode.py
"""

import multiprocessing
import time
from dataclasses import dataclass

import numpy as np
import stile

LAYERS, PAGES, PAGES_PER_REQUEST = 8, 64, 16
PAGE_SHAPE = (2, 16, 8, 128)  # Keys and values, tokens, heads, dimensions.
PAGE_BYTES = int(np.prod(PAGE_SHAPE)) * np.dtype(np.float16).itemsize
PATIENCE_S = 60
FINISHES, IS_CANCELLED, REUSES_PAGES = 1, 2, 3


@dataclass
class Request:
    """What decode tells prefill, over whatever channel the two already have."""

    number: int
    pages: list[int]
    cache: stile.RegionHandle
    layers_done: stile.RegionHandle


def new_cache():
    return np.zeros((LAYERS, PAGES, *PAGE_SHAPE), np.float16)


def attention(number, layer):
    """Stands in for the model: the pages of one layer of one request."""
    draw = np.random.default_rng([number, layer])
    return draw.random((PAGES_PER_REQUEST, *PAGE_SHAPE), np.float32).astype(np.float16)


# Prefill.


def send(peer, cache, request):
    """Issues each layer as soon as it is computed. The last add speaks for all of it."""
    own_pages = np.arange(PAGES_PER_REQUEST)
    for layer in range(LAYERS):
        cache[layer, own_pages] = attention(request.number, layer)
        peer.put_pages(
            cache[layer],
            request.cache.at(layer * PAGES * PAGE_BYTES),
            own_pages * PAGE_BYTES,
            np.array(request.pages) * PAGE_BYTES,
            PAGE_BYTES,
        )
        peer.fence()
        done = peer.add(request.layers_done.at(0), 1)
    return done


def prefill(decode_host_port, channel):
    cache = new_cache()
    with stile.Node() as node:
        peer = node.connect(node.resolve(decode_host_port))

        # Lane 0 stops in the middle of a page, and then dies for good.
        node.inject(stile.Fault.STALL, lane=0, after_bytes=PAGE_BYTES // 2)
        done = send(peer, cache, channel.recv())
        node.inject(stile.Fault.KILL, lane=0)
        done.wait(PATIENCE_S)
        reissued_bytes = node.snapshot().counters["reissued_bytes"]
        print(f"prefill: a lane died, and {reissued_bytes} bytes were sent again")

        # The network holds most of this request back, until decode has given its pages away.
        node.inject(stile.Fault.STALL, direction=stile.Direction.SENT, after_bytes=PAGE_BYTES * 3)
        done = send(peer, cache, channel.recv())
        channel.send("it is on its way")
        request = channel.recv()
        node.clear_faults()
        try:
            done.wait(PATIENCE_S)
        except stile.BadKey as refusal:  # Had it come sooner, send() would have raised it.
            print(f"prefill: the cancelled request was refused: {refusal.code}")
            peer.reset()

        channel.send("the late bytes have come and gone")
        channel.recv()
        send(peer, cache, request).wait(PATIENCE_S)


# Decode.


class Admission:
    """One request's right to write. Registering is cheap, so each gets keys of its own."""

    def __init__(self, node, cache, number, pages):
        self.cache = cache
        self.access = node.register(cache, stile.Rights.WRITE)
        self.layers_done = node.register(np.zeros(1, np.uint64), stile.Rights.ATOMIC)
        self.request = Request(number, pages, self.access.handle, self.layers_done.handle)

    def receive(self):
        for layer in range(LAYERS):
            self.layers_done.wait_until(0, layer + 1, PATIENCE_S)
            expected = attention(self.request.number, layer)
            if not np.array_equal(self.cache[layer, self.request.pages], expected):
                raise SystemExit(f"layer {layer} of request {self.request.number} is wrong")
        self.end()

    def end(self):
        """After this, no byte of the request lands, wherever in the network it is."""
        self.access.revoke()
        self.layers_done.revoke()


def decode(node, channel):
    cache = new_cache()
    free_pages = np.random.default_rng(0).permutation(PAGES).tolist()

    first = Admission(node, cache, FINISHES, free_pages[:PAGES_PER_REQUEST])
    channel.send(first.request)
    first.receive()

    pages = free_pages[-PAGES_PER_REQUEST:]
    second = Admission(node, cache, IS_CANCELLED, pages)
    channel.send(second.request)
    channel.recv()
    while not cache[0, pages].any():  # Its user hangs up just as it begins to arrive.
        time.sleep(0.001)
    second.end()

    cache[:, pages] = 0
    third = Admission(node, cache, REUSES_PAGES, pages)
    channel.send(third.request)
    channel.recv()  # Only so that this example can show that they did no harm.
    if cache[:, pages].any():
        raise SystemExit("the cancelled request wrote to pages that were no longer its own")
    channel.send("go on")
    third.receive()


def main():
    context = multiprocessing.get_context("spawn")
    ours, theirs = context.Pipe()
    with stile.Node() as node:
        other = context.Process(target=prefill, args=(node.address.lanes[0], theirs), daemon=True)
        other.start()
        theirs.close()
        decode(node, ours)
        other.join()
    if other.exitcode != 0:
        raise SystemExit("prefill failed")
    print("decode: every page was right")


if __name__ == "__main__":
    main()
