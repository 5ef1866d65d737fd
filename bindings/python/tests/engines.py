"""Mooncake engines for the tests, in this process and in others."""

import contextlib
import ctypes
import os
import socket
import threading
import time
import types
from unittest import mock

import numpy as np
from stile import Fault, _core
from stile.mooncake import TransferEngine
from stile.mooncake._running import TUNING
from support import MIB, noise

SIZE = 32 * MIB
PAGE = 4096
SHORT_LEASE_S = 4


def outstanding(node):
    endpoints = node.snapshot().endpoints
    return sum(it.queued_operations + it.unacknowledged_operations for it in endpoints)


class Worker:
    """An engine and a pool of memory, which it leaves to the test to register."""

    lease_s = 10  # The default.
    http_look_every_s = 0.2  # A fifth of the default, and so are the leases that go by it.
    waits = False  # For a predecessor. That would end the races that tests set up for a new engine.

    def __init__(self, name="127.0.0.1", metadata_server="P2PHANDSHAKE"):
        self.engine = TransferEngine()
        with contextlib.ExitStack() as patches:
            patches.enter_context(mock.patch.dict(TUNING, name_lease_s=self.lease_s))
            patches.enter_context(mock.patch.dict(TUNING, http_look_every_s=self.http_look_every_s))
            if metadata_server != "P2PHANDSHAKE" and not self.waits:
                patches.enter_context(mock.patch.object(_core.Engine, "outlast_predecessor"))
            assert self.engine.initialize(name, metadata_server, "rdma", "") == 0
        host, _, given_port = name.partition(":")
        self.own_name = f"{host}:{self.engine.get_rpc_port()}"
        # One that is given a port is called by that, as by peers that have it in their settings.
        bare_name = f"{host}:{self.engine.get_rpc_port() % 100_000}"
        self.name = bare_name if given_port else self.own_name
        self.pool = np.zeros(SIZE, np.uint8)
        self.base = self.pool.ctypes.data
        self.node = self.engine._running().node  # For faults and counters.

    def describe(self):
        return self.name, self.base

    def call(self, method, *arguments):
        return getattr(self.engine, method)(*arguments)

    def read(self, offset=0, size=SIZE):
        return self.pool[offset : offset + size].tobytes()

    def add_engine(self):
        """Gives the name of a second one, on another port, which has all of the pool too."""
        self.second = TransferEngine()
        with mock.patch.dict(os.environ, STILE_CONFIG=""):
            assert self.second.initialize("127.0.0.1", "P2PHANDSHAKE", "rdma", "") == 0
        assert self.second.register_memory(self.base, SIZE) == 0
        return f"127.0.0.1:{self.second.get_rpc_port()}"

    def publish_pool(self):
        self.region = self.node.register(self.pool)
        self.node.publish("pool", self.region.handle)

    def inject(self, fault, lane):
        self.node.inject(fault, lane=lane)

    def ignore(self, peer):
        self.node.inject(Fault.DROP, peer=peer)

    def register_pages(self, count):
        return {self.engine.register_memory(self.base + PAGE * at, PAGE) for at in range(count)}

    def start_churning(self):
        def churn():
            while True:
                assert self.engine.register_memory(self.base + SIZE - PAGE, PAGE) == 0
                assert self.engine.unregister_memory(self.base + SIZE - PAGE) == 0

        threading.Thread(target=churn, daemon=True).start()


class Relay:
    """One client's own way to a server, until it is cut. From then on it is silent."""

    def __init__(self, server, delay_s=0):
        self._delay_s, self._refuses = delay_s, False
        host, _, port = server.rpartition(":")
        self._server, self._is_cut = (host, int(port)), False
        self._sockets = [socket.create_server(("127.0.0.1", 0))]
        self.address = f"127.0.0.1:{self._sockets[0].getsockname()[1]}"
        threading.Thread(target=self._accept, daemon=True).start()

    def cut(self):
        self._is_cut = True

    def delay(self, each_way_s):
        self._delay_s = each_way_s

    def refuse(self, refuses=True):
        """It hangs up on whoever comes or speaks."""
        self._refuses = refuses

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for each in self._sockets:
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)
            each.close()

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                client = self._sockets[0].accept()[0]
                if self._refuses:
                    client.close()
                    continue
                ends = client, socket.create_connection(self._server)
                self._sockets += ends
                for way in (ends, ends[::-1]):
                    threading.Thread(target=self._pass, args=way, daemon=True).start()

    def _pass(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                time.sleep(self._delay_s)
                if self._refuses:
                    source.shutdown(socket.SHUT_RDWR)
                elif not self._is_cut:
                    self._carry(data, sink)

    def _carry(self, data, sink):
        sink.sendall(data)


class HoldingRelay(Relay):
    """It keeps back what has the mark, and all behind it, and refuses newcomers meanwhile."""

    def __init__(self, server, mark):
        self._mark, self.holds, self.delivers = mark, False, threading.Event()
        super().__init__(server)

    def _pass(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if self._mark in data:
                    self.refuse()
                    self.holds = True
                    self.delivers.wait()
                sink.sendall(data)


class HalfRelay(Relay):
    """Once `armed`, it refuses everything from the first read of a key on."""

    def __init__(self, server):
        self.armed, self.has_refused = False, threading.Event()
        super().__init__(server)

    def _pass(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if self._refuses or (self.armed and b"/v3/kv/range" in data):
                    self.refuse()
                    source.shutdown(socket.SHUT_RDWR)
                    self.has_refused.set()
                else:
                    sink.sendall(data)


class Patient(Worker):
    """It waits out a predecessor, as every engine does outside these tests."""

    waits = True


class Brief(Worker):
    """Its name lease is short, as that of its peers must then be."""

    lease_s = SHORT_LEASE_S


class BriefSuccessor(Brief, Patient):
    pass


class Far:
    """A Worker in another process."""

    def __init__(self, spawn, *arguments, kind=Worker):
        self.process = spawn(kind, *arguments)
        self.name, self.base = self.process.describe()
        self.read = self.process.read

    def register(self, offset=0, size=SIZE):
        assert self.process.call("register_memory", self.base + offset, size) == 0
        return self

    def unregister(self, offset=0):
        assert self.process.call("unregister_memory", self.base + offset) == 0


class Near(Worker):
    """A Worker in this process, with all of its pool registered and full of noise."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.pool[:] = noise(SIZE)
        assert self.engine.register_memory(self.base, SIZE) == 0

    def write(self, far, offset=0, size=PAGE):
        one = far.name, self.base + offset, far.base + offset, size
        return self.engine.transfer_sync_write(*one)

    def submit(self, far, offset=0, size=PAGE):
        one = far.name, self.base + offset, far.base + offset, size
        batch_id = self.engine.transfer_submit_write(*one)
        assert batch_id > 0
        return batch_id

    def status(self, *batch_ids):
        return self.engine.get_batch_transfer_status(batch_ids)


class Watched(Near):
    """The test may replace any of its `stand_ins`, which src/mooncake/tuning.hpp describes."""

    def __init__(self, *arguments):
        self.stand_ins = now = types.SimpleNamespace(
            read_clock=time.clock_gettime, before_question=tuple, after_answer=lambda *_: None
        )
        calls = {name: lambda *given, it=name: getattr(now, it)(*given) for name in vars(now)}
        with mock.patch.dict(TUNING, calls):
            super().__init__(*arguments)

    def standing_in(self, **calls):
        return mock.patch.multiple(self.stand_ins, **calls)


class BriefNear(Brief, Near):
    pass


class BriefWatched(Brief, Watched):
    pass


@contextlib.contextmanager
def no_new_threads():
    """Unless it says otherwise, a new thread of this process wants more stack than there is."""
    libc, usual, huge = ctypes.CDLL(None), *((ctypes.c_long * 32)() for _ in range(2))
    assert libc.pthread_getattr_default_np(usual) == libc.pthread_attr_init(huge) == 0
    assert libc.pthread_attr_setstacksize(huge, ctypes.c_size_t(1 << 60)) == 0
    assert libc.pthread_setattr_default_np(huge) == 0
    try:
        yield
    finally:
        libc.pthread_setattr_default_np(usual)
