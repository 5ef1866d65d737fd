"""Partial metadata, and metadata that goes by an agent's listen port."""

import itertools
import os
import socket

import pytest
import stile
from agents import PAGE
from stile import nixl
from support import MIB, eventually, ip, noise, private_host, run_program


def register(agent, memory):
    return agent.register_memory([(memory.ctypes.data, memory.nbytes, 0, "")], "DRAM")


def read(reader, owner, memory):
    """Into the reader's first page."""
    agent, size = reader.agent, memory.nbytes
    here = agent.get_xfer_descs([(reader.base, size, 0)], "DRAM")
    there = agent.get_xfer_descs([(memory.ctypes.data, size, 0)], "DRAM")
    agent.transfer(handle := agent.initialize_xfer("READ", here, there, owner.name))
    reader.finish(handle)
    return (reader.pool[0, :size] == memory).all()


def complaints():
    # Not by readouterr(), which reads and then truncates, and loses what is written in between.
    return os.pread(2, MIB, 0).decode()


@pytest.fixture
def listening(monkeypatch):
    """Makes agents that listen, on a host of their own."""
    made, host = [], private_host()

    def make(name, port=0):
        with monkeypatch.context() as patch:
            patch.setenv("STILE_HOST", host)
            made.append(nixl.nixl_agent(name, nixl.nixl_agent_config(True, True, port)))
        return made[-1], (host, made[-1].listen_port)

    yield make
    for each in made:
        each.close()


@pytest.mark.parametrize("order", itertools.permutations(range(3)))
def test_partial_metadata_adds_up_in_any_order_and_opens_nothing_else(rank, order):
    reader, owner = rank("reader"), rank("owner").agent
    buffers, parts = [noise(PAGE, seed) for seed in range(4)], []
    lists = []
    for each in buffers:
        lists.append(register(owner, each))
        parts.append(owner.get_partial_agent_metadata(lists[-1], True, ["UCX"]))
    for at in order:
        assert reader.agent.add_remote_agent(parts[at]) == b"owner"
    assert all(read(reader, owner, each) for each in buffers[:3])
    assert not reader.agent.check_remote_metadata("owner", lists[3].trim())
    piece = owner.get_reg_descs([(buffers[0].ctypes.data, 8, 0, "")], "DRAM")
    with pytest.raises(nixl.nixlNotFoundError):
        owner.get_partial_agent_metadata(piece)


def test_whole_metadata_is_refused_once_a_later_part_has_replaced_its_memory(rank) -> None:
    reader, owner, memory = rank("reader").agent, rank("owner").agent, noise(PAGE, 1)
    first = register(owner, memory)
    stale = owner.get_agent_metadata(), owner.get_partial_agent_metadata(first)
    reader.add_remote_agent(stale[0])
    owner.deregister_memory(first)
    reader.add_remote_agent(owner.get_partial_agent_metadata(register(owner, memory)))
    for metadata in stale:
        with pytest.raises(nixl.nixlNotAllowedError, match="stale"):
            reader.add_remote_agent(metadata)


def test_partial_metadata_displaces_what_has_ended_at_its_addresses_and_keeps_what_lives(rank):
    reader, owner, memory = rank("reader"), rank("owner").agent, noise(PAGE, 1)
    add, part = reader.agent.add_remote_agent, owner.get_partial_agent_metadata
    add(stale := part(whole := register(owner, memory)))
    add(part(view := register(owner, memory[:64])))
    assert read(reader, owner, memory) and read(reader, owner, memory[:64])

    owner.deregister_memory(view)
    owner.deregister_memory(whole)
    add(part(register(owner, memory[:1024])))
    assert read(reader, owner, memory[:64]) and read(reader, owner, memory[8:16])
    assert not reader.agent.check_remote_metadata("owner", whole.trim())
    with pytest.raises(nixl.nixlNotAllowedError, match="stale"):
        add(stale)
    assert read(reader, owner, memory[:1024])


def test_whole_metadata_ends_older_parts_and_leaves_newer_ones(rank):
    reader, owner = rank("reader"), rank("owner").agent
    old, new = noise(PAGE, 1), noise(PAGE, 2)
    older = owner.get_partial_agent_metadata(ended := register(owner, old))
    owner.deregister_memory(ended)
    whole = owner.get_agent_metadata()
    newer = owner.get_partial_agent_metadata(register(owner, new))
    for order in itertools.permutations([older, whole, newer]):
        reader.agent.remove_remote_agent("owner")
        for each in order:
            reader.agent.add_remote_agent(each)
        assert read(reader, owner, new)
        assert not reader.agent.check_remote_metadata("owner", ended.trim())


@pytest.mark.parametrize("count", [1, 3, 5000])
def test_metadata_of_any_length_is_fetched_sent_and_invalidated(rank, listening, count):
    client, (server, at), memory = rank("client"), listening("server"), noise(8 * 5000, 1)
    words = [(memory.ctypes.data + 8 * word, 8, 0, "") for word in range(count)]
    both = [each.register_memory(words, "DRAM").trim() for each in (server, client.agent)]
    client.agent.fetch_remote_metadata("server", *at)
    client.agent.send_local_metadata(*at)
    eventually(lambda: server.check_remote_metadata("client", both[1]))
    assert client.agent.check_remote_metadata("server", both[0])
    assert read(client, server, memory[8 * (count - 1) :][:8])

    client.agent.invalidate_local_metadata(*at)
    eventually(lambda: not server.check_remote_metadata("client"))
    client.agent.send_partial_agent_metadata(client.registered, True, [], *at)
    eventually(lambda: server.check_remote_metadata("client", client.registered.trim()))
    assert not server.check_remote_metadata("client", both[1])


def test_a_listener_that_starts_late_or_again_is_reached(rank, listening):
    client, (first, at) = rank("client").agent, listening("server", 7000)
    client.send_local_metadata(*at)
    eventually(lambda: first.check_remote_metadata("client"))
    first.close()
    client.send_local_metadata(*at)
    second, _ = listening("server", at[1])
    eventually(lambda: second.check_remote_metadata("client"))


def test_a_namesake_neither_replaces_nor_removes_an_agent(rank, listening, capfd):
    (server, at), first, second = listening("server"), rank("client"), rank("client")
    first.agent.send_local_metadata(*at)
    eventually(lambda: server.check_remote_metadata("client"))
    second.agent.invalidate_local_metadata(*at)
    second.agent.send_local_metadata(*at)
    eventually(lambda: "must remove first" in complaints())
    assert server.check_remote_metadata("client", first.registered.trim())

    first.agent.fetch_remote_metadata("somebody", *at)
    eventually(lambda: 'that is agent "server"' in complaints())
    assert not first.agent.check_remote_metadata("server")


def test_only_agents_with_the_key_are_heard(rank, listening, monkeypatch, tmp_path, capfd):
    for name in ("ours", "theirs"):
        stile.ClusterKey.generate().save(tmp_path / name)
    monkeypatch.setenv("STILE_KEY_FILE", str(tmp_path / "ours"))
    (server, at), member = listening("server"), rank("member").agent
    monkeypatch.setenv("STILE_KEY_FILE", str(tmp_path / "theirs"))
    monkeypatch.setenv("STILE_NIXL_DEADLINE_S", "2")
    stranger = rank("stranger").agent
    stranger.fetch_remote_metadata("server", *at)
    stranger.send_local_metadata(*at)
    with socket.create_connection(at) as plain:
        plain.sendall(stranger.get_agent_metadata())
    eventually(lambda: complaints().count('agent "stranger" could not') == 2)
    member.send_local_metadata(*at)
    eventually(lambda: server.check_remote_metadata("member"))
    assert not server.check_remote_metadata("stranger")
    assert not stranger.check_remote_metadata("server")


def test_the_port_has_the_keys_that_are_set_on_its_agents_node(
    rank, listening, monkeypatch, tmp_path, capfd
) -> None:
    old, new = stile.ClusterKey.generate(), stile.ClusterKey.generate()
    old.save(tmp_path / "key")
    monkeypatch.setenv("STILE_KEY_FILE", str(tmp_path / "key"))
    (server, at), member = listening("server"), rank("member").agent
    monkeypatch.setenv("STILE_NIXL_DEADLINE_S", "2")
    expelled = rank("expelled").agent
    for keys in [old, new], [new, old], [new]:
        for agent in server, member:
            agent.node.set_keys(keys)
    for agent in member, expelled:
        agent.fetch_remote_metadata("server", *at)
    eventually(lambda: "could not" in complaints() or expelled.check_remote_metadata("server"))
    assert not expelled.check_remote_metadata("server")
    eventually(lambda: member.check_remote_metadata("server"))


def test_what_cannot_be_done_is_refused_at_once(rank, listening):
    agent, (_, at) = rank("client").agent, listening("server")
    with pytest.raises(nixl.nixlBackendError, match=f"cannot listen on port {at[1]}"):
        listening("second", at[1])
    with pytest.raises(nixl.nixlNotSupportedError, match="central"):
        agent.send_local_metadata()
    for port in (0, -1, 1 << 16):
        with pytest.raises(nixl.nixlInvalidParamError):
            agent.fetch_remote_metadata("server", at[0], port)
    with pytest.raises(stile.InvalidArgument, match="send it in parts"):
        agent._core.send_metadata(f"{at[0]}:{at[1]}", bytes(4 * MIB + 1))


def test_the_exit_waits_for_metadata_that_was_sent(listening):
    server, at = listening("server")
    program = f"""
        import stile.nixl
        agent = stile.nixl.nixl_agent("brief")
        agent.send_local_metadata(*{at})
    """
    run_program(program, stderr=r"(.*\[warning\] lane \d.*\n)*")
    assert server.check_remote_metadata("brief")


def test_a_peer_keeps_to_whichever_of_the_hosts_addresses_it_knows(isolated, monkeypatch, tmp_path):
    if not isolated:
        return
    hosts = "10.1.0.1", "192.168.0.1", "127.0.0.1"
    for host in hosts[:2]:
        ip(f"address add {host}/24 dev lo")
    stile.ClusterKey.generate().save(tmp_path / "key")
    monkeypatch.setenv("STILE_KEY_FILE", str(tmp_path / "key"))
    monkeypatch.setenv("STILE_HOST", hosts[0])
    config = nixl.nixl_agent_config(True, True, 5555)
    with nixl.nixl_agent("server", config), nixl.nixl_agent("client") as client:
        for host in hosts:
            client.fetch_remote_metadata("server", host, 5555)
            eventually(lambda: client.remove_remote_agent("server"))
            assert str(client.node.resolve(f"{host}:5555")).startswith(f"{host}:5555")
