"""A Mooncake peer and its sender are cut off from etcd. A successor takes the peer's name.

In the control the peer alone is cut off.
"""

import ctypes
import multiprocessing
import subprocess
from time import monotonic, sleep

import stile
from rig import CONTROL, give_up, sh, verdict
from stile.mooncake import TransferEngine

NAME, CACHE, BYTES = "127.0.0.2", 0x200000000, 4096
ETCD, OLD_PEERS_ETCD = "127.0.0.1:2379", "127.0.0.1:2381"


def until(condition):
    end = monotonic() + 30
    while monotonic() < end:
        try:
            if condition():
                return
        except stile.Error:
            pass
        sleep(0.1)
    give_up("etcd did not start, or the lease did not end")


def start_engine(name, etcd):
    """Every process has its cache at the same address."""
    engine = TransferEngine()
    assert engine.initialize(name, f"etcd://{etcd}", "tcp", "") == 0
    private_fixed_anonymous = 0x32
    at, size, offset = ctypes.c_void_p(CACHE), ctypes.c_size_t(BYTES), ctypes.c_long(0)
    ctypes.CDLL(None).mmap(at, size, 3, private_fixed_anonymous, -1, offset)
    assert engine.register_memory(CACHE, BYTES) == 0
    return engine


def serve(pipe):
    _engine = start_engine(NAME, pipe.recv())
    while True:
        pipe.send(ctypes.string_at(CACHE, BYTES).count(7))
        pipe.recv()


def fork_peer():
    """Told its etcd, it starts an engine. Told anything, it answers how many sevens it has."""
    ours, theirs = multiprocessing.Pipe()
    multiprocessing.Process(target=serve, args=[theirs]).start()
    theirs.close()
    return lambda word=None: ours.send(word) or ours.recv()


old, new = fork_peer(), fork_peer()  # Before this process has threads.
urls = f"http://{ETCD},http://{OLD_PEERS_ETCD}"
subprocess.Popen(
    ["etcd", "--listen-client-urls", urls, "--advertise-client-urls", urls],
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)
registry = stile.Registry([ETCD])
until(lambda: not registry.list())
old(OLD_PEERS_ETCD)
sender = start_engine("127.0.0.1", ETCD if CONTROL else OLD_PEERS_ETCD)
assert sender.transfer_sync_write(NAME, CACHE, CACHE, BYTES) == 0

chain = "chain c { type filter hook input priority 0; tcp dport 2381 drop; };"
sh("nft -f -", stdin=f"table ip cut {{ {chain} }}\n")
until(lambda: NAME not in registry.list())
new(ETCD)
ctypes.memset(CACHE, 7, BYTES)
code = sender.transfer_sync_write(NAME, CACHE, CACHE, BYTES)
verdict(
    code == 0 and new() != BYTES,
    f"a write to the name gave {code}; its holder got {new()} bytes, and the ousted process {old()}",
)
