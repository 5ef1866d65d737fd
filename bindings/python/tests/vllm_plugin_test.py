"""The plugin for vLLM after 0.10.2, on a stand-in for the little of vLLM that it touches.

tests/vllm has the tests with the real 0.10.2.
"""

import importlib.metadata
import sys
from types import SimpleNamespace as Record

import pytest
import stile.compat


class Connector:
    def build_connector_meta(self, reads):
        return Record(reqs_to_recv={name: Record(local_block_ids=reads[name]) for name in reads})

    def request_finished(self, request, block_ids):
        return request.request_id == "prefilled", "reply"

    def update_connector_output(self, output):
        pass


@pytest.fixture
def connector_in(monkeypatch):
    def load(*version):
        loaders = {"NixlConnector": lambda: Connector}
        factory = Record(KVConnectorFactory=Record(_registry=loaders))
        name = "vllm.distributed.kv_transfer.kv_connector.factory"
        monkeypatch.setitem(sys.modules, name, factory)
        monkeypatch.setitem(sys.modules, "vllm", Record(__version_tuple__=version))
        monkeypatch.syspath_prepend(stile.compat.folder())
        importlib.metadata.entry_points(group="vllm.general_plugins")["stile"].load()()
        return loaders["NixlConnector"]()()

    return load


def keeps_blocks(connector, name):
    keeps, reply = connector.request_finished(Record(request_id=name), [1])
    assert reply == "reply"
    return keeps


def runnable_and_freed(connector, filled, sent=None):
    output = Record(finished_recving=filled, finished_sending=sent)
    connector.update_connector_output(output)
    return output.finished_recving, output.finished_sending


def test_an_aborted_requests_blocks_are_kept_until_its_read_has_ended(connector_in):
    connector = connector_in(0, 11, 0)
    connector.build_connector_meta({"aborted": [1], "wanted": [2]})
    assert keeps_blocks(connector, "aborted")
    assert runnable_and_freed(connector, None) == (None, None)
    outcome = runnable_and_freed(connector, {"aborted", "wanted"}, {"prefilled"})
    assert outcome == ({"wanted"}, {"aborted", "prefilled"})


def test_blocks_that_no_read_is_to_fill_are_freed_as_before(connector_in):
    connector = connector_in(0, 11, 0)
    connector.build_connector_meta({"filled": [1], "cached": []})
    assert runnable_and_freed(connector, {"filled"}) == ({"filled"}, None)
    assert not any(keeps_blocks(connector, name) for name in ("filled", "cached", "local"))
    assert keeps_blocks(connector, "prefilled")


@pytest.mark.parametrize("version", [(0, 9, 2), (0, 17, 0), (1, 0, 0), (0, 0, "dev")])
def test_other_versions_are_left_alone(connector_in, version):
    assert type(connector_in(*version)) is Connector
