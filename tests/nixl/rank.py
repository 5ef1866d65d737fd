"""One process with an agent and a pool of pages, on a host of its own."""

import ctypes
import importlib
import json
import multiprocessing
import os
import time
from argparse import Namespace
from collections.abc import Callable
from multiprocessing.connection import Connection
from typing import Any

import numpy as np
from driver.network import CLONE_NEWNET, CLONE_NEWNS, FABRIC, FALLBACK, LANES, PORT, host, run

PATIENCE_S = 120
POOL_BYTES = 512 << 20


class Rank:
    def __init__(self, node: int, backend: str, options: Namespace):
        with open(f"/run/netns/host{node}") as namespace:
            assert ctypes.CDLL(None).setns(namespace.fileno(), CLONE_NEWNET) == 0
        assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0
        run("mount", "-t", "sysfs", "cards", "/sys")  # UCX looks for them there.
        text = 'key_file = "cluster.key"\n'
        for lane in LANES:
            text += f'[[lane]]\nlisten = "{host(node, lane)}:{PORT}"\n'
            text += f"fallback = {json.dumps(lane == FALLBACK)}\n"
        (config := options.scratch / f"{node}.toml").write_text(text)
        cards = ",".join(f"lane{lane}" for lane in FABRIC)
        os.environ.update(STILE_CONFIG=str(config), UCX_TLS="tcp", UCX_NET_DEVICES=cards)
        os.environ.update(UCX_MAX_RMA_RAILS="3", UCX_MIN_RMA_CHUNK_SIZE="64k")
        os.environ.update(UCX_TCP_TX_SEG_SIZE="256k", UCX_TCP_RX_SEG_SIZE="256k")

        nixl = importlib.import_module(options.module)
        self._agent = nixl.nixl_agent(f"rank{node}", nixl.nixl_agent_config(backends=[backend]))
        size = options.page_kib << 10
        self._pool = np.full((POOL_BYTES // size, size // 8), 0, np.int64)
        base = self._pool.ctypes.data
        self._registered = self._agent.register_memory([(base, POOL_BYTES, 0, "")], "DRAM")
        self._pages = [(base + at, size, 0) for at in range(0, POOL_BYTES, size)]
        self._here = self._agent.prep_xfer_dlist("", self._pages, "DRAM")
        self._handles = []

    def card(self) -> tuple:
        return self._agent.get_agent_metadata(), self._pages

    def meet(self, metadata: bytes, pages: list) -> None:
        self._peer = self._agent.add_remote_agent(metadata)
        self._there = self._agent.prep_xfer_dlist(self._peer, pages, "DRAM")

    def forget(self) -> None:
        self._agent.release_dlist_handle(self._there)
        self._agent.remove_remote_agent(self._peer)

    def deregister(self) -> None:
        self._agent.deregister_memory(self._registered)

    def _pattern(self, stamp: int, pages: np.ndarray) -> np.ndarray:
        """Each word names its request and its place."""
        words = len(pages) * self._pool.shape[1]
        return np.arange(stamp << 32, (stamp << 32) + words).reshape(len(pages), -1)

    def fill(self, requests: dict[int, np.ndarray]) -> None:
        for stamp, pages in requests.items():
            self._pool[pages] = self._pattern(stamp, pages)

    def holds(self, requests: dict[int, np.ndarray]) -> bool:
        return all((self._pool[at] == self._pattern(s, at)).all() for s, at in requests.items())

    def is_blank(self) -> bool:
        return not self._pool.any() and not self._agent.get_new_notifs()

    def start(self, operation: str, here: dict, there: dict) -> None:
        for stamp, pages in here.items():
            sides = self._here, pages, self._there, there[stamp]
            self._handles.append(self._agent.make_prepped_xfer(operation, *sides, b"%d" % stamp))
            self._agent.transfer(self._handles[-1])

    def finish(self) -> None:
        while self._handles:
            handle = self._handles.pop()
            try:
                while (state := self._agent.check_xfer_state(handle)) == "PROC":
                    time.sleep(0.0002)
                assert state == "DONE"
            finally:
                self._agent.release_xfer_handle(handle)

    def move(self, operation: str, here: dict, there: dict) -> float:
        """Gives the seconds that it took, preparing included."""
        began = time.perf_counter()
        self.start(operation, here, there)
        self.finish()
        return time.perf_counter() - began

    def abandon(self) -> None:
        """Before NIXL could cancel, releasing did that."""
        if hasattr(self._agent, "cancel_xfer_handle"):
            self._agent.cancel_xfer_handle(self._handles[0])
            self.finish()
        else:
            self._agent.release_xfer_handle(self._handles.pop())

    def tell(self, notes: list[bytes]) -> None:
        for note in notes:
            self._agent.send_notif(self._peer, note)

    def hear(self, count: int) -> list[bytes]:
        while len(self._agent.update_notifs().get("rank0", [])) < count:
            time.sleep(0.001)
        return self._agent.notifs.pop("rank0")


class Refused(Exception):
    """The rank's call raised one of NIXL's errors."""


class Remote:
    """A Rank's methods are called through this."""

    def __init__(self, *arguments: object):
        context = multiprocessing.get_context("spawn")
        self._pipe, theirs = context.Pipe()
        self.process = context.Process(target=_serve, args=(theirs, arguments), daemon=True)
        self.process.start()
        theirs.close()

    def __getattr__(self, method: str) -> Callable[..., Any]:
        def call(*arguments: object) -> Any:
            self._pipe.send((method, arguments))
            assert self._pipe.poll(PATIENCE_S), f"{method} hangs"
            if isinstance(answer := self._pipe.recv(), Refused):
                raise answer
            return answer

        return call

    def close(self) -> None:
        self._pipe.send(None)
        self.process.join(PATIENCE_S)
        assert self.process.exitcode == 0


def _serve(pipe: Connection, arguments: tuple) -> None:
    rank = Rank(*arguments)
    for method, given in iter(pipe.recv, None):
        try:
            pipe.send(getattr(rank, method)(*given))
        except Exception as error:
            if not type(error).__name__.startswith("nixl"):
                raise
            pipe.send(Refused(type(error).__name__))
