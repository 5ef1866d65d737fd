"""Settings, names, discovery, shared regions and what runs beside a node."""

import asyncio
import contextlib
import http.client
import json
import pickle
import signal
import subprocess
import threading
from pathlib import Path

import pytest
import stile
from stile import Config, Lane
from support import PATIENCE_S, private_host

STILE = Path(stile.__file__).parents[2] / "stile"


def test_a_lane_whose_interface_is_missing_is_down_and_not_in_the_address(pair):
    config = Config(lanes=[Lane("%no-such-card:0"), Lane("127.0.0.1:0")], insecure=True)
    with stile.Node(config) as node, node.connect(pair.target.address):
        missing, present = node.snapshot().ports
        assert (missing.up, missing.fault) == (False, "there is no interface no-such-card")
        assert present.up and node.address.lanes == (present.address,)
        assert node.snapshot().endpoints[0].lanes[0].own_lane == 1
    assert node.address.lanes == (present.address,)


def test_values_survive_text_and_pickling(pair):
    handle, address = pair.region.handle, pair.target.address
    assert stile.RegionHandle.parse(str(handle)) == handle
    assert stile.Address(str(address)) == address
    values = [handle, address, handle.at(3), Config(key=stile.ClusterKey.generate())]
    assert pickle.loads(pickle.dumps(values)) == values
    assert type(pickle.loads(pickle.dumps(stile.BadKey("why")))) is stile.BadKey
    for parse in (stile.Address, stile.RegionHandle.parse, Config.parse):
        with pytest.raises(ValueError):
            parse("nonsense")


def test_every_setting_is_read_from_toml_and_the_key_is_never_shown(tmp_path):
    key = stile.ClusterKey.generate()
    key.save(tmp_path / "key")
    (tmp_path / "node.toml").write_text(
        'key_file = "key"\ninsecure = true\nio_threads = 2\nbusy_poll_us = 5\nqueue_depth = 9\n'
        "encrypt = true\n"
        'streams = 4\nzero_copy = "never"\nmax_connections = 99\n[[lane]]\nlisten = "127.0.0.1:0"\n'
    )
    config = Config.load(tmp_path / "node.toml")
    assert config == Config(
        lanes=(Lane("127.0.0.1:0"),),
        key=stile.ClusterKey.load(tmp_path / "key"),
        insecure=True,
        encrypt=True,
        io_threads=2,
        busy_poll_us=5,
        streams=4,
        zero_copy=stile.ZeroCopy.NEVER,
        queue_depth=9,
        max_connections=99,
    )
    assert repr(key.secret) not in repr(config)
    with stile.Node(config) as node:
        assert (len(node.address.lanes), node.snapshot().io_threads) == (1, 2)


def test_a_lane_takes_cores_and_a_snapshot_counts_threads_and_streams(pair, tmp_path):
    with pytest.raises(ValueError, match="the cores of lane 0"):
        stile.Node(Config(lanes=[Lane("127.0.0.1:0", cores="some")]))
    (tmp_path / "node.toml").write_text(
        'io_threads = 3\n[[lane]]\nlisten = "127.0.0.1:0"\ncores = "0-1023"\n'
    )
    config = Config.load(tmp_path / "node.toml")
    assert config.lanes == (Lane("127.0.0.1:0", cores="0-1023"),)
    with stile.Node(config) as node:
        assert (node.snapshot().io_threads_started, node.snapshot().io_threads) == (1, 3)
        with node.connect(pair.target.address) as peer:
            peer.add(pair.at(0), 1).wait()
            lanes = node.snapshot().endpoints[0].lanes
            assert max(lane.streams for lane in lanes) == 1


def test_only_peers_with_the_key_get_in():
    keyed = Config(key=stile.ClusterKey.generate())
    with stile.Node(keyed) as node, stile.Node(keyed) as friend, stile.Node() as stranger:
        assert friend.published(node.address) == {}
        with pytest.raises(stile.PeerFailed, match="key"):
            stranger.published(node.address)


def test_a_port_in_use_is_an_os_error_and_is_free_after_close():
    with stile.Node(Config.on_host(private_host())) as node:
        same = Config.on_host(node.address.lanes[0])
        with pytest.raises(OSError, match="in use"):
            stile.Node(same)
    stile.Node(same).close()


def test_one_port_leads_to_every_lane_and_every_published_name(pair):
    pair.target.publish("inbox", pair.region.handle)
    pair.target.publish("gone", "soon")
    pair.target.publish("gone", "")
    address = pair.origin.resolve(pair.target.address.lanes[1])
    assert address == pair.target.address
    assert pair.origin.published(address) == {"inbox": str(pair.region.handle)}
    with pytest.raises(LookupError, match="gone"):
        pair.origin.lookup(address, "gone")


def test_an_endpoint_given_one_port_learns_the_other_lanes_and_outlives_that_one(pair):
    pair.peer.close()
    peer = pair.origin.connect(pair.target.address.lanes[1])
    peer.add(pair.at(0), 1).wait()
    assert pair.origin.snapshot().endpoints[0].peer == pair.target.address
    pair.target.inject(stile.Fault.DROP, lane=1)
    assert peer.fetch_add(pair.at(0), 1).wait() == 1


def test_a_snapshot_shows_endpoints_lanes_and_errors(pair):
    pair.peer.put(bytes(1000), pair.at(0)).wait()
    assert pair.target.snapshot().regions == 1
    assert pair.target.snapshot().origins[0].peer == pair.origin.address.lanes[0]
    with pytest.raises(stile.Misaligned):
        pair.peer.add(pair.at(1), 1).wait()
    snapshot = pair.origin.snapshot()
    (endpoint,) = snapshot.endpoints
    assert snapshot.counters["payload_bytes"] == 1000
    assert (endpoint.peer, type(endpoint.error)) == (pair.target.address, stile.Misaligned)
    assert [lane.fallback for lane in endpoint.lanes] == [False, False, False, True]
    assert (endpoint.held, endpoint.held_for) == ("no", 0)
    assert pair.target.snapshot().origins[0].held is False
    assert (snapshot.counters["holds"], endpoint.lanes[3].bytes_per_second) == (0, 0)


def test_a_second_mapping_of_a_shared_region_waits_for_a_peer(pair, tmp_path):
    async def handoff(reader, at):
        arrived = asyncio.ensure_future(reader.until(0, 1))
        await asyncio.sleep(0)
        pair.peer.put(b"block", at(8))
        pair.peer.add(at(0), 1, release=True)
        return await asyncio.wait_for(arrived, PATIENCE_S)

    with stile.SharedRegion.create(tmp_path / "region", 4096) as shared:
        with pair.target.register(shared) as served:
            reader = stile.SharedRegion.open(tmp_path / "region")
            assert asyncio.run(handoff(reader, served.handle.at)) == reader.wait_until(0, 1) == 1
            assert not reader.abandoned
    assert reader.abandoned
    view = reader.memory
    reader.close()
    assert view[8:13] == b"block"
    with pytest.raises(stile.Closed):
        reader.counter(0)


def test_the_stile_command_reaches_a_python_node(pair, tmp_path):
    socket = tmp_path / "control"
    stile.ControlServer(pair.target, socket)
    status = subprocess.check_output([STILE, "status", "--json", "--control-socket", socket])
    assert json.loads(status)["address"] == str(pair.target.address)
    pair.target.close()
    assert not socket.exists()


def test_prometheus_can_scrape_a_python_node(pair):
    server = stile.MetricsServer(pair.origin, 0)
    pair.peer.put(bytes(1234), pair.at(0)).wait()
    with contextlib.closing(http.client.HTTPConnection(server.address)) as connection:
        connection.request("GET", "/metrics")
        scraped = connection.getresponse().read().decode()
    for text in (scraped, stile.MetricsServer.text(pair.origin)):
        assert "stile_payload_bytes_total 1234" in text
    pair.origin.close()
    with pytest.raises(stile.Closed):
        print(server.address)


def test_a_lane_that_dies_is_reported_and_logged(pair, capfd):
    watch = stile.LaneWatch(pair.origin)
    with stile.LaneLog(pair.origin, "warning"):
        assert watch.wait(0) == []
        pair.origin.inject(stile.Fault.KILL, lane=0)
        pair.peer.ping().wait()
        change = watch.wait(PATIENCE_S)[0]
    assert (change.event, change.lane, change.peer) == ("down", 0, pair.target.address.lanes[0])
    assert change.peer in capfd.readouterr().err


def test_nodes_find_each_other_by_name_in_etcd(pair, etcd):
    registry = stile.Registry([etcd], timeout=PATIENCE_S)
    with pytest.raises(stile.NotFound):
        registry.wait_for("decode-0", timeout=0.1)
    claim = registry.claim(pair.target, "decode-0")
    assert claim.error is None
    assert registry.list() == {"decode-0": pair.target.address}
    assert registry.wait_for("decode-0") == pair.target.address
    registry.connect(pair.origin, "decode-0").add(pair.at(0), 1).wait()
    pair.target.close()
    with pytest.raises(stile.NotFound):
        registry.find("decode-0")


def killed_agent(etcd, folder, name):
    """Leaves a name in etcd for an hour, and gives the address that it had."""
    command = [STILE, "agent", "--host", private_host(), "--etcd", etcd, "--node-name", name]
    command += ["--etcd-lease-s", "3600", "--region-file", folder / "region"]
    command += ["--control-socket", folder / "control"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as agent:
        address = agent.stdout.readline().strip().removeprefix("address=")
        agent.kill()
    return stile.Address(address)


def test_a_name_does_not_lead_to_another_node_on_its_ports(pair, etcd, tmp_path):
    address = killed_agent(etcd, tmp_path, "decode-1")
    registry = stile.Registry([etcd], timeout=PATIENCE_S)
    with stile.Node(Config(lanes=[Lane(lane) for lane in address.lanes])):
        with pytest.raises(stile.PeerFailed, match="another node"):
            registry.connect(pair.origin, "decode-1")


def test_a_claim_that_waits_is_ended_by_a_signal_and_by_closing_its_node(etcd, tmp_path):
    killed_agent(etcd, tmp_path, "decode-1")
    registry, node = stile.Registry([etcd], timeout=PATIENCE_S), stile.Node()

    def interrupt(*_):
        raise InterruptedError

    before = signal.signal(signal.SIGALRM, interrupt)
    try:
        with pytest.raises(InterruptedError):
            signal.setitimer(signal.ITIMER_REAL, 0.3)
            registry.claim(node, "decode-1")
    finally:
        signal.signal(signal.SIGALRM, before)

    closer = threading.Timer(0.3, node.close)
    closer.start()
    with pytest.raises(stile.Closed):
        registry.claim(node, "decode-1")
    closer.join()
