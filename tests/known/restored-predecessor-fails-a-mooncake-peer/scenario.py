"""Etcd is restored from a backup that has a living Mooncake peer's dead predecessor.

In the control the backup is from after the peer's restart.
"""

import multiprocessing
import shutil
import signal
import subprocess
from time import monotonic, sleep

import stile
from rig import CONTROL, give_up, verdict
from stile.mooncake import TransferEngine

NAME, ETCD, BYTES = "127.0.0.2", "127.0.0.1:2379", 4096


def start_etcd(folder):
    server = subprocess.Popen(["etcd", "--data-dir", folder], stderr=subprocess.DEVNULL)
    for _ in range(300):
        try:
            stile.Registry([ETCD]).list()
            return server
        except stile.Error:
            sleep(0.1)
    give_up("etcd did not start")


def back_up():
    sleep(0.5)  # Etcd commits in batches.
    server.send_signal(signal.SIGSTOP)
    shutil.copytree("data", "backup")
    server.send_signal(signal.SIGCONT)


def start_engine(name):
    engine = TransferEngine()
    assert engine.initialize(name, f"etcd://{ETCD}", "tcp", "") == 0
    return engine, engine.allocate_managed_buffer(BYTES)


def serve(pipe):
    _engine, buffer = start_engine(pipe.recv())
    pipe.send(buffer)
    pipe.recv()


def fork_peer():
    """Told its name, it starts an engine, and answers with the address of its buffer."""
    ours, theirs = multiprocessing.Pipe()
    process = multiprocessing.Process(target=serve, args=[theirs])
    process.start()
    theirs.close()
    return process, lambda name: ours.send(name) or ours.recv()


(predecessor, start_predecessor), (_, start_peer) = fork_peer(), fork_peer()  # Before any thread.
server = start_etcd("data")
start_predecessor(NAME)
if not CONTROL:
    back_up()
predecessor.kill()
target = start_peer(NAME)
if CONTROL:
    back_up()
sender, source = start_engine("127.0.0.1")
assert sender.transfer_sync_write(NAME, source, target, BYTES) == 0

server.kill()
server.wait()
server = start_etcd("backup")
failed, end = 0, monotonic() + 10
while monotonic() < end:
    failed += sender.transfer_sync_write(NAME, source, target, BYTES) != 0
    sleep(0.02)
verdict(failed > 0, f"{failed} writes to a living peer gave -1")
