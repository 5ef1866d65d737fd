"""A list that its owner has serialized is good for that registration alone."""

import pickle

import pytest
from agents import PAGE
from stile import nixl


def serialized(owner, pages):
    return owner.agent.get_serialized_descs(owner.agent.get_xfer_descs(pages, "DRAM"))


def read_first(reader, owner, data):
    name = reader.agent.add_remote_agent(owner.agent.get_agent_metadata())
    reader.there = reader.agent.prep_xfer_dlist(name, reader.agent.deserialize_descs(data))
    reader.pool[0] = 0
    reader.move("READ", [0], [0])
    assert (reader.pool[0] == owner.pool[0]).all()


def test_an_abandoned_requests_list_does_not_read_the_next_buffer(ranks):
    owner, reader = ranks
    read_first(reader, owner, abandoned := serialized(owner, owner.pages))
    owner.agent.deregister_memory(owner.registered)
    owner.agent.register_memory(owner.registered)
    read_first(reader, owner, serialized(owner, owner.pages))
    descs = reader.agent.deserialize_descs(abandoned)
    passed_on = reader.agent.get_serialized_descs(pickle.loads(pickle.dumps(descs)))
    for data in (abandoned, passed_on):
        with pytest.raises(nixl.nixlNotFoundError, match="stale"):
            read_first(reader, owner, data)


@pytest.mark.parametrize("ends", ["view", "pool"])
def test_a_list_of_a_view_works_while_either_it_or_its_pool_is_registered(ranks, ends):
    owner, reader = ranks
    view = owner.agent.register_memory(owner.pages[:1], "DRAM")
    data = serialized(owner, owner.pages[:1])
    owner.agent.deregister_memory(view if ends == "view" else owner.registered)
    read_first(reader, owner, data)


def test_a_list_outlasts_the_registration_of_a_pool_around_its_buffer(ranks):
    owner, reader = ranks
    owner.agent.deregister_memory(owner.registered)
    owner.agent.register_memory([(owner.base, 2 * PAGE, 0)], "DRAM")
    data = serialized(owner, owner.pages[:1])
    owner.agent.register_memory(owner.registered)
    read_first(reader, owner, data)


def test_an_agent_may_serialize_a_list_of_anothers_memory_at_its_own_addresses(ranks, rank):
    (owner, reader), broker = ranks, rank("broker")
    broker.agent.register_memory(owner.registered)
    read_first(reader, owner, serialized(broker, owner.pages))


@pytest.mark.parametrize("device", [0, 255, 256, 1 << 40])
def test_device_numbers_come_back_as_they_were(ranks, device):
    owner, reader = ranks
    pages = [(owner.base, PAGE, device), (owner.base, 0, device), (8, PAGE, device)]
    assert list(reader.agent.deserialize_descs(serialized(owner, pages))) == pages
