"""A first write to a peer whose name is about to expire. In the control it has 3 s to spare."""

import contextlib
import multiprocessing
import socket
import subprocess
import threading
from time import monotonic, sleep

import stile
from rig import CONTROL, give_up, verdict
from stile.mooncake import TransferEngine

NAME, BYTES, ETCD, RELAY = "127.0.0.2", 4096, ("127.0.0.1", 2379), ("127.0.0.1", 2381)
is_cut = threading.Event()


def start_engine(name, etcd):
    engine = TransferEngine()
    assert engine.initialize(name, "etcd://%s:%d" % etcd, "tcp", "") == 0
    return engine, engine.allocate_managed_buffer(BYTES)


def serve(pipe):
    _engine, buffer = start_engine(NAME, pipe.recv())
    pipe.send(buffer)
    pipe.recv()


def start_etcd():
    etcd = subprocess.Popen(["etcd"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    for _ in range(600):
        with contextlib.suppress(stile.Error):
            stile.Registry(["%s:%d" % ETCD]).list()
            return etcd
        sleep(0.05)
    give_up("etcd did not start")


def carry(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            if not is_cut.is_set():
                sink.sendall(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def relay(listener):
    while True:
        with contextlib.suppress(OSError):
            ends = listener.accept()[0], socket.create_connection(ETCD)
            for way in (ends, ends[::-1]):
                threading.Thread(target=carry, args=way, daemon=True).start()


ours, theirs = multiprocessing.Pipe()
multiprocessing.Process(target=serve, args=[theirs]).start()
etcd = start_etcd()
threading.Thread(target=relay, args=[socket.create_server(RELAY)], daemon=True).start()
ours.send(RELAY)
sender, source = start_engine("127.0.0.1", ETCD)
target = ours.recv()
is_cut.set()
sleep(6 if CONTROL else 8.7)  # A lease lasts ten seconds, and was renewed in the last one.
if NAME not in stile.Registry(["%s:%d" % ETCD]).list():
    give_up("the name expired before the write")
began_at = monotonic()
code = sender.transfer_sync_write(NAME, source, target, BYTES)
verdict(code != 0, f"the write gave {code} after {monotonic() - began_at:.2f} s")
