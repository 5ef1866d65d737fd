"""A Mooncake engine, named in etcd, loses its first address to another machine's engine.

A sender has transfers cancelled by freed buffers, and goes on writing to a sound one.
In the control nobody gets the address.
"""

import collections
import ctypes
import multiprocessing
import os
import subprocess
import threading
from time import monotonic, sleep

import stile
from rig import CONTROL, FALLBACK, LANES, give_up, inside, network, sh, verdict
from stile.mooncake import TransferEngine

ETCD, SMALL, LARGE = "10.2.0.1:2379", 1 << 20, 16 << 20
CLONE_NEWNET = 0x40000000


def enter(host):
    assert ctypes.CDLL(None).setns(os.open(f"/run/netns/h{host}", os.O_RDONLY), CLONE_NEWNET) == 0


def start_engine(name):
    engine = TransferEngine()
    assert engine.initialize(name, f"etcd://{ETCD}", "tcp", "") == 0
    return engine


def serve(pipe, host):
    enter(host)
    os.environ["STILE_CONFIG"] = "peer.toml"
    engine = start_engine(pipe.recv())
    pipe.send(None)
    while True:
        method, *arguments = pipe.recv()
        pipe.send(getattr(engine, method)(*arguments))


def fork_peer(host):
    """Told its name, it starts an engine. From then on it calls the methods that it is told."""
    ours, theirs = multiprocessing.Pipe()
    multiprocessing.Process(target=serve, args=[theirs, host]).start()
    theirs.close()
    return lambda word: ours.send(word) or ours.recv()


def await_etcd():
    for _ in range(300):
        try:
            stile.Registry([ETCD]).list()
            return
        except stile.Error:
            sleep(0.1)
    give_up("etcd did not start")


def abandon_transfers():
    while monotonic() < end:
        other = first(["allocate_managed_buffer", LARGE])
        batch = sender.transfer_submit_write("first", source, other, LARGE)
        first(["free_managed_buffer", other, LARGE])
        if batch:
            sender.get_batch_transfer_status([batch])
        sleep(0.2)


network(3)
with open("peer.toml", "w") as file:
    file.write("insecure = true\n")
    for lane in LANES:
        file.write(f'[[lane]]\nlisten = "%l{lane}:7000"\n')
        file.write("fallback = true\n" * (lane == FALLBACK))
first, second = fork_peer(1), fork_peer(2)  # Before this process has threads.
url = f"http://{ETCD}"
subprocess.Popen(
    [*inside(0), "etcd", "--listen-client-urls", url, "--advertise-client-urls", url],
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)
enter(0)
await_etcd()
first("first")
second("second")
with open("sender.toml", "w") as file:
    file.write("insecure = true\n")
os.environ["STILE_CONFIG"] = "sender.toml"
sender = start_engine("10.2.0.1")
source, target = sender.allocate_managed_buffer(LARGE), first(["allocate_managed_buffer", SMALL])
assert sender.transfer_sync_write("first", source, target, SMALL) == 0

sh("ip addr flush dev l0", 1)
if not CONTROL:
    sh("ip -batch -", 2, "addr flush dev l0\naddr add 10.0.0.2/24 dev l0\n")
sh("ip neigh del 10.0.0.2 dev l0", 0)
sleep(4)
codes, end = collections.Counter(), monotonic() + 6
threading.Thread(target=abandon_transfers).start()
while monotonic() < end:
    codes[sender.transfer_sync_write("first", source, target, SMALL)] += 1
verdict(codes[-1] > 0, f"of the sound writes, {codes[-1]} failed and {codes[0]} succeeded")
