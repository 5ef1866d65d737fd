import math
import os
import shutil
import subprocess
import sys
import types

import numpy as np
import pytest
import stile
from agents import Rank
from engines import Far, Near, Watched
from stile.mooncake import _batches
from support import MIB, Remote, eventually, ip, private_host

# Many tests relay or cut lanes on loopback, and count on the payload being there. CTest runs some
# files a second time with movers.
os.environ.setdefault("STILE_MOVERS", "0")


def pytest_collection_modifyitems(items):
    """With STILE_TEST_SHARD=2/3, it runs the second of every three tests."""
    number, count = map(int, os.environ.get("STILE_TEST_SHARD", "1/1").split("/"))
    items[:] = items[number - 1 :: count]


@pytest.fixture(autouse=True)
def shortest_mooncake_timeout(monkeypatch):
    """Many wait for a silent peer's verdict. mooncake_outage_timed_test.py has the default."""
    monkeypatch.setenv("MC_TRANSFER_TIMEOUT", "2")


@pytest.fixture(autouse=True)
def mooncake_submits_in_the_caller(monkeypatch):
    """As with a prompt peer, however busy the machine. mooncake_deferred_test.py has the rest."""
    monkeypatch.setattr(_batches, "_PROMPT_S", math.inf)


@pytest.fixture
def pair(request):
    """Two nodes, 4 MiB registered at the target, and an endpoint from the origin to it."""
    config = getattr(request, "param", stile.Config())
    with stile.Node(config) as origin, stile.Node(config) as target:
        memory = np.zeros(4 * MIB, np.uint8)
        region = target.register(memory)
        yield types.SimpleNamespace(
            origin=origin,
            target=target,
            memory=memory,
            region=region,
            at=region.handle.at,
            peer=origin.connect(target.address),
        )


@pytest.fixture
def isolated(request):
    """False outside the namespace, once the test has been run inside it."""
    if os.environ.get("STILE_TEST_ISOLATED"):
        ip("link set lo up")
        return True
    unshare = ["unshare", "-nmu" if os.geteuid() == 0 else "-rnmu"]
    if subprocess.run([*unshare, "true"], check=False).returncode != 0:
        pytest.skip("this needs root, or user namespaces")
    test = f"{request.path}::{request.node.name}"
    subprocess.run(
        [*unshare, sys.executable, "-m", "pytest", "-q", "-p", "no:cacheprovider", test],
        env={**os.environ, "STILE_TEST_ISOLATED": "1", "STILE_TEST_SHARD": "1/1"},
        check=True,
    )
    return False


@pytest.fixture
def spawn():
    """Makes Remotes, and ends them after the test."""
    started = []

    def start(kind, *arguments):
        started.append(Remote(kind, *arguments))
        return started[-1]

    yield start
    for remote in started:
        remote.kill()


@pytest.fixture
def rank():
    """Makes NIXL ranks, and closes them after the test."""
    made = []
    yield lambda *arguments, **options: made.append(Rank(*arguments, **options)) or made[-1]
    for each in made:
        each.agent.close()


@pytest.fixture
def ranks(rank):
    """A sender with noise in its pages, which has met a receiver with zeros."""
    sender, receiver = rank("sender", seed=1), rank("receiver")
    sender.meet(receiver)
    return sender, receiver


@pytest.fixture
def watched():
    return Watched()


@pytest.fixture
def near():
    worker = Near()
    yield worker
    worker.node.close()


@pytest.fixture
def far(spawn):
    return Far(spawn)


@pytest.fixture
def etcd(etcd_server):
    """The "host:port" of a real etcd."""
    return etcd_server.address


class EtcdServer:
    def __init__(self, folder):
        with stile.Node(stile.Config.on_host(private_host())) as finder_of_ports:
            self.address, self._peers = finder_of_ports.address.lanes[:2]
        self._folder = folder
        self.process = None

    def start(self, folder=None):
        clients, peers = f"http://{self.address}", f"http://{self._peers}"
        command = ["etcd", "--data-dir", folder or self._folder]
        command += ["--initial-cluster", f"default={peers}"]
        command += ["--listen-client-urls", clients, "--advertise-client-urls", clients]
        command += ["--listen-peer-urls", peers, "--initial-advertise-peer-urls", peers]

        def answers():
            try:
                return stile.Registry([clients]).list() is not None
            except stile.SystemFailure:
                return False

        self.process = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        eventually(answers)

    def stop(self):
        if self.process is not None:
            self.process.kill()
            self.process.wait()

    def back_up(self):
        self.stop()
        backup = shutil.copytree(self._folder, self._folder.with_name("backup"))
        self.start()
        return backup

    def restore(self, backup):
        self.stop()
        self.start(backup)


@pytest.fixture
def etcd_server(tmp_path):
    server = EtcdServer(tmp_path / "etcd")
    try:
        server.start()
        yield server
    finally:
        server.stop()
