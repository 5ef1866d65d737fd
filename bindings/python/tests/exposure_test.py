"""Exposures on a node that has no card. tests/rdma has the rest."""

import pytest

import stile


def test_an_exposure_keeps_its_buffer_in_place_until_it_or_its_node_is_closed() -> None:
    first, second = bytearray(4096), bytearray(4096)
    with stile.Node() as node:
        node.expose(second, readable=False)
        with node.expose(first, readable=True), pytest.raises(BufferError):
            first.clear()
        first.clear()
        with pytest.raises(BufferError):
            second.clear()
    second.clear()
    with pytest.raises(stile.Closed):
        node.expose(bytearray(1), readable=True)


def test_memory_that_cannot_be_written_is_of_use_only_if_it_is_readable() -> None:
    with stile.Node() as node:
        node.expose(bytes(4096), readable=True).close()
        with pytest.raises(stile.InvalidArgument):
            node.expose(bytes(4096), readable=False)
