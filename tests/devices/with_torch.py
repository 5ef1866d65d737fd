"""PyTorch's tensors between two processes: by Stile, and by `tensor.cpu()` with a socket.

It times each, and then a matrix product that runs beside each in the sender. Every byte is checked.
With no GPU it runs on the CPU, where its figures mean nothing.
"""

import functools
import multiprocessing
import socket
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection

import stile
import torch
from stile.mooncake import TransferEngine
from stile.nixl import nixl_agent

ON_GPU = torch.cuda.is_available()
DEVICE = "cuda" if ON_GPU else "cpu"
POOL_BYTES, BLOCK_BYTES, PAGE_BYTES = (1024 if ON_GPU else 32) << 20, 2 << 20, 32 << 10
SIDE, PRODUCTS = (8192, 500) if ON_GPU else (256, 50)
ROUNDS, TIMEOUT_S = 3, 60


def finish() -> None:
    if ON_GPU:
        torch.cuda.current_stream().synchronize()


def contents(seed: int) -> torch.Tensor:
    return torch.arange(POOL_BYTES // 8, device=DEVICE) * 0x1E3779B97F4A7C15 + seed


def order(page_bytes: int, seed: int) -> torch.Tensor:
    return torch.randperm(POOL_BYTES // page_bytes, generator=torch.Generator().manual_seed(seed))


def in_blocks(indices: torch.Tensor, page_bytes: int) -> tuple[torch.Tensor, ...]:
    return indices.to(DEVICE).split(BLOCK_BYTES // page_bytes)


def receive(sender: Connection, address: tuple[str, int]) -> None:
    pool, block = contents(0), torch.empty(BLOCK_BYTES // 8, dtype=torch.int64)
    with stile.Node() as node, socket.create_connection(address) as stream:
        sender.send((str(node.address), str(node.register(pool).handle)))
        for step, page_bytes, seed in iter(sender.recv, None):
            pages, places, right = pool.view(-1, page_bytes // 8), order(page_bytes, -seed), True
            if step == "check":
                sent = contents(seed).view_as(pages)[order(page_bytes, seed)]
                right = torch.equal(pages[places], sent)
            else:
                for some in in_blocks(places, page_bytes):
                    stream.recv_into(block.numpy(), BLOCK_BYTES, socket.MSG_WAITALL)
                    pages[some] = block.to(DEVICE).view(len(some), -1)
            finish()
            sender.send(right)


class Sender:
    def __init__(self, node: stile.Node, receiver: Connection, stream: socket.socket):
        self._node, self._receiver, self._stream = node, receiver, stream
        self._address, handle = receiver.recv()
        self._handle, self._seed = stile.RegionHandle.parse(handle), 0

    def by_stile(self, page_bytes: int) -> None:
        here = stile.PagePool(self._pool, page_bytes)[order(page_bytes, self._seed).numpy()]
        there = stile.PagePool(self._handle, page_bytes)[order(page_bytes, -self._seed).numpy()]
        self._node.push(self._address, [(here, there)]).wait(TIMEOUT_S)

    def by_cpu_and_socket(self, page_bytes: int) -> None:
        self._receiver.send(("receive", page_bytes, self._seed))
        for some in in_blocks(order(page_bytes, self._seed), page_bytes):
            self._stream.sendall(self._pool.view(-1, page_bytes // 8)[some].cpu().numpy())
        self._receiver.recv()

    def checked(self, measure: Callable[[Callable], str], way: Callable, page_bytes: int) -> str:
        self._seed += 1
        self._pool = contents(self._seed)
        finish()
        figure = measure(functools.partial(way, page_bytes))
        self._receiver.send(("check", page_bytes, self._seed))
        assert self._receiver.recv(), "the receiver has wrong bytes"
        return figure


def rate(send: Callable[[], None]) -> str:
    began = time.perf_counter()
    send()
    return f"{POOL_BYTES / (time.perf_counter() - began) / 1e9:.2f} GB/s"


def time_products(matrix: torch.Tensor) -> float:
    finish()
    began = time.perf_counter()
    for _ in range(PRODUCTS):
        torch.mm(matrix, matrix)
    finish()
    return time.perf_counter() - began


def cost_to_a_product(send: Callable[[], None]) -> str:
    matrix = torch.randn(SIDE, SIDE, device=DEVICE, dtype=torch.bfloat16)
    stop = threading.Event()

    def keep_sending() -> str:
        first = rate(send)
        while not stop.is_set():
            send()
        return first

    before_s = time_products(matrix)
    with ThreadPoolExecutor(1) as thread:
        sending = thread.submit(keep_sending)
        try:
            beside_s = time_products(matrix)
        finally:
            stop.set()
    alone_s = (before_s + time_products(matrix)) / 2
    return f"{sending.result()}, and the product takes {beside_s / alone_s:.3f} times as long"


def check_the_engines() -> None:
    source, target = contents(1), contents(2)
    engine, places = TransferEngine(), (source.data_ptr(), target.data_ptr())
    assert engine.initialize("127.0.0.1", "P2PHANDSHAKE", "tcp", "") == 0
    assert engine.batch_register_memory(places, [POOL_BYTES] * 2) == 0
    source += 2
    engine.transfer_write_on_cuda(f"127.0.0.1:{engine.get_rpc_port()}", *places, POOL_BYTES)
    assert torch.equal(target, contents(3))
    source += 1
    with nixl_agent("agent") as agent:
        sides = [agent.register_memory(each).trim() for each in (target, source)]
        finish()
        agent.transfer(handle := agent.initialize_xfer("READ", *sides, "agent"))
        while agent.check_xfer_state(handle) == "PROC":
            time.sleep(0.001)
    assert torch.equal(target, contents(4))
    print("Mooncake's and NIXL's calls have moved the right bytes")


def main() -> None:
    print("On", torch.cuda.get_device_name() if ON_GPU else "the CPU")
    (ours, theirs), server = multiprocessing.Pipe(), socket.create_server(("127.0.0.1", 0))
    process = multiprocessing.get_context("spawn").Process
    (child := process(target=receive, args=(theirs, server.getsockname()), daemon=True)).start()
    theirs.close()
    server.settimeout(TIMEOUT_S)
    with stile.Node() as node, server, server.accept()[0] as stream:
        sender = Sender(node, ours, stream)
        ways = sender.by_stile, sender.by_cpu_and_socket
        for way in ways:
            sender.checked(cost_to_a_product, way, BLOCK_BYTES)  # To warm up.
        for measure in (rate, cost_to_a_product):
            for page_bytes in (BLOCK_BYTES, PAGE_BYTES):
                for way in ways * ROUNDS:
                    figure = sender.checked(measure, way, page_bytes)
                    print(f"{page_bytes >> 10:5} KiB  {way.__name__:18} {figure}", flush=True)
        ours.send(None)
    child.join()
    check_the_engines()


if __name__ == "__main__":
    main()
