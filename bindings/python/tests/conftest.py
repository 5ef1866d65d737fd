import subprocess
import types

import numpy as np
import pytest
import stile
from engines import Far, Near
from support import MIB, Remote, eventually, private_host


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


@pytest.fixture
def etcd_server(tmp_path):
    host = private_host()
    with stile.Node(stile.Config.on_host(host)) as finder_of_ports:
        clients, peers = (f"http://{lane}" for lane in finder_of_ports.address.lanes[:2])
    command = ["etcd", "--data-dir", tmp_path / "etcd", "--initial-cluster", f"default={peers}"]
    command += ["--listen-client-urls", clients, "--advertise-client-urls", clients]
    command += ["--listen-peer-urls", peers, "--initial-advertise-peer-urls", peers]

    def answers():
        try:
            return stile.Registry([clients]).list() == {}
        except stile.SystemFailure:
            return False

    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as server:
        try:
            eventually(answers)
            yield types.SimpleNamespace(address=clients.removeprefix("http://"), process=server)
        finally:
            server.kill()
