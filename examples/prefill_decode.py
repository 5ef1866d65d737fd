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


def new_cache():
    return np.zeros((LAYERS, PAGES, *PAGE_SHAPE), np.float16)


def attention(number, layer):
    """Stands in for the model: the pages of one layer of one request."""
    draw = np.random.default_rng([number, layer])
    return draw.random((PAGES_PER_REQUEST, *PAGE_SHAPE), np.float32).astype(np.float16)


# Prefill.


def send(node, peer, cache, request):
    """Starts a transfer for each layer as soon as it is computed."""
    own_pages, transfers = np.arange(PAGES_PER_REQUEST), []
    for layer in range(LAYERS):
        cache[layer, own_pages] = attention(request.number, layer)
        ours = stile.PagePool(cache[layer], PAGE_BYTES)
        theirs = stile.PagePool(request.cache, PAGE_BYTES, offset_bytes=layer * cache[0].nbytes)
        pages = [(ours[own_pages], theirs[request.pages])]
        transfers.append(node.push(peer, pages, notify=bytes([request.number, layer])))
    return transfers


def outcomes(transfers):
    for transfer in transfers:
        try:
            transfer.wait(PATIENCE_S)
            yield "ok"
        except stile.BadKey as refusal:
            yield refusal.code


def prefill(decode_host_port, channel):
    cache = new_cache()
    with stile.Node() as node:
        peer = node.resolve(decode_host_port)

        # Lane 0 stops in the middle of a page, and then dies for good.
        node.inject(stile.Fault.STALL, lane=0, after_bytes=PAGE_BYTES // 2)
        layers = send(node, peer, cache, channel.recv())
        node.inject(stile.Fault.KILL, lane=0)
        print("prefill: the first request says", *set(outcomes(layers)))
        reissued_bytes = node.snapshot().counters["reissued_bytes"]
        print(f"prefill: a lane died, and {reissued_bytes} bytes were sent again")

        # The network holds most of this request back, until decode has given its pages away.
        node.inject(stile.Fault.STALL, direction=stile.Direction.SENT, after_bytes=PAGE_BYTES * 3)
        layers = send(node, peer, cache, channel.recv())
        channel.send("it is on its way")
        request = channel.recv()
        node.clear_faults()
        print("prefill: the cancelled request was refused:", *set(outcomes(layers)) - {"ok"})

        channel.send("the late bytes have come and gone")
        channel.recv()
        layers = send(node, peer, cache, request)
        print("prefill: the third request says", *set(outcomes(layers)))


# Decode.


class Admission:
    """One request's right to write: a key to its own pages of each layer, and to no others."""

    def __init__(self, region, cache, number, pages):
        self.cache = cache
        places = [layer * PAGES + page for layer in range(LAYERS) for page in pages]
        self.grant = region.grant([(place * PAGE_BYTES, PAGE_BYTES) for place in places])
        self.request = Request(number, pages, self.grant.handle)

    def receive(self, node):
        missing = set(range(LAYERS))
        while missing:
            number, layer = node.notifications.receive(timeout=PATIENCE_S).data
            if number != self.request.number:  # It had landed before its request was cancelled.
                continue
            missing.remove(layer)
            if not np.array_equal(self.cache[layer, self.request.pages], attention(number, layer)):
                raise SystemExit(f"layer {layer} of request {number} is wrong")
        self.end()

    def end(self):
        """After this, no byte of the request lands, wherever in the network it is."""
        self.grant.revoke()


def decode(node, channel):
    cache = new_cache()
    region = node.register(cache, stile.Rights.WRITE)
    free_pages = np.random.default_rng(0).permutation(PAGES).tolist()

    first = Admission(region, cache, FINISHES, free_pages[:PAGES_PER_REQUEST])
    channel.send(first.request)
    first.receive(node)

    pages = free_pages[-PAGES_PER_REQUEST:]
    second = Admission(region, cache, IS_CANCELLED, pages)
    channel.send(second.request)
    channel.recv()
    while not cache[0, pages].any():  # Its user hangs up just as it begins to arrive.
        time.sleep(0.001)
    second.end()

    cache[:, pages] = 0
    third = Admission(region, cache, REUSES_PAGES, pages)
    channel.send(third.request)
    channel.recv()  # Only so that this example can show that they did no harm.
    if cache[:, pages].any():
        raise SystemExit("the cancelled request wrote to pages that were no longer its own")
    channel.send("go on")
    third.receive(node)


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
