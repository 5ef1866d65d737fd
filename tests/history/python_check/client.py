"""One node: a Mooncake engine and a plain Node, each an origin and a target for every other node.

It works until the first SIGTERM, then finishes what it has issued, and goes on serving its peers
until the second. At SIGUSR1 it exits at once, and each origin leaves a last burst outstanding.
"""

import argparse
import contextlib
import ctypes
import itertools
import json
import logging
import os
import random
import signal
import threading
import time
from pathlib import Path

import stile
from stile.mooncake import TransferEngine

from .gaps import gaps
from .origin import EngineOrigin, PlainOrigin
from .target import EngineTarget, PlainTarget
from .window import KINDS

ENGINE_PORT = 7001
PR_SET_PDEATHSIG = 1
SIGNALS = {signal.SIGTERM, signal.SIGUSR1}


class Client:
    def __init__(self, options):
        self.options = options
        self.draining = threading.Event()
        self.dismissed = False
        self._serials = itertools.count(1)
        flags = os.O_WRONLY | os.O_CREAT | os.O_APPEND
        self._history = os.open(options.directory / f"life-{options.life}.jsonl", flags, 0o644)
        self.node = stile.Node(stile.Config.load(self._settings(None)))
        os.environ["STILE_CONFIG"] = str(self._settings(ENGINE_PORT))
        os.environ["MC_TRANSFER_TIMEOUT"] = "2"  # As for an endpoint, so one rule judges both.
        self.engine = TransferEngine()
        name = self.engine_name(options.node)
        assert self.engine.initialize(name, "P2PHANDSHAKE", "rdma", "") == 0
        assert self.engine.get_rpc_port() % 100_000 == ENGINE_PORT
        self.record("listening")

    def _settings(self, port):
        lines = ["insecure = true", "io_threads = 2"]
        for lane in self.options.addresses[self.options.node].split(","):
            host, own_port = lane.removeprefix("+").split(":")
            lines += ["[[lane]]", f'listen = "{host}:{port or own_port}"']
            lines += ["fallback = true"] * lane.startswith("+")
        file = self.options.directory / f"{self.options.life}-{port}.toml"
        file.write_text("\n".join(lines))
        return file

    def engine_name(self, node):
        return f"{self.options.addresses[node].partition(':')[0]}:{ENGINE_PORT}"

    def record(self, is_a, **fields):
        fields = {"is_a": is_a, "at_ns": time.monotonic_ns(), **fields}
        os.write(self._history, json.dumps(fields, separators=(",", ":")).encode() + b"\n")
        return fields["at_ns"]

    def unique(self):
        return next(self._serials) << 10 | self.options.life

    def dice(self, *salt):
        return random.Random(repr((self.options.seed, self.options.life, salt)))

    def file(self, target, origin, kind):
        return self.options.directory / f"{target}-{origin}-{kind}.window"

    def watch_for_gaps(self, stop):
        for since_ns in gaps(stop):
            self.record("gap", since_ns=since_ns)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("--node", "--life", "--seed"):
        parser.add_argument(name, type=int, required=True)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--slowdown", type=float, default=1)
    parser.add_argument("--control", action="store_true")
    parser.add_argument("addresses", nargs="+")
    return parser.parse_args()


def start(functions, stop):
    threads = [threading.Thread(target=function, args=(stop,)) for function in functions]
    for thread in threads:
        thread.start()
    return threads


def set_on_signal(client, *events):
    for event in events:
        client.dismissed = client.dismissed or signal.sigwait(SIGNALS) == signal.SIGUSR1
        event.set()


def keep_failing(endpoint):
    """A daemon thread, which is getting errors as the interpreter exits."""
    endpoint.close()
    threading.main_thread().join()
    while True:
        with contextlib.suppress(stile.Closed):
            endpoint.ping()
        time.sleep(0.001)


def main():
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)  # The load ends with the driver.
    signal.pthread_sigmask(signal.SIG_BLOCK, SIGNALS)
    logging.basicConfig(format="%(relativeCreated)d ms: %(message)s")
    client, closing = Client(parse_arguments()), threading.Event()
    peers = set(range(len(client.options.addresses))) - {client.options.node}
    pairs = list(itertools.product(peers, KINDS))

    def workers(plain, engine):
        return [(plain if kind == "plain" else engine)(client, to, kind).run for to, kind in pairs]

    start([client.watch_for_gaps, *workers(PlainTarget, EngineTarget)], closing)
    threading.Thread(target=set_on_signal, args=(client, client.draining, closing)).start()
    closed = client.node.connect(client.node.address)
    threading.Thread(target=keep_failing, args=(closed,), daemon=True).start()

    # Signal handlers run only in the main thread, so that is an origin: of either kind, by turns.
    others = workers(PlainOrigin, EngineOrigin)
    own = others.pop(-(client.options.life % 2))
    origins = start(others, client.draining)
    own(client.draining)
    if client.dismissed:
        return
    for thread in origins:
        thread.join()
    print("drained", flush=True)
    # The main thread ends here, and the others go on serving.


if __name__ == "__main__":
    main()
