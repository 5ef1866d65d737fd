"""What programs that were written for NIXL expect beside its agent."""

import logging
import pickle

import pytest
import stile.compat
from stile import nixl
from stile.nixl import _notices
from support import run_program


def test_the_folder_has_nixls_packages_and_says_that_it_is_stile(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(stile.compat.folder()), prepend=":")
    output = run_program("""
        import importlib.metadata as packages, pytest
        import nixl, nixl._utils as utils, nixl_cu12._api, stile.nixl
        from nixl.logging import get_logger
        from nixl_cu13._bindings import nixlBackendError

        assert nixl_cu12._api.nixl_agent is nixl_cu12.nixl_agent is stile.nixl.nixl_agent
        assert nixlBackendError is stile.nixl.nixlBackendError
        assert "nixl" in packages.packages_distributions()["nixl"]
        assert packages.version("nixl") == nixl.__version__ == "1.6.0+stile"
        assert "not NVIDIA's NIXL" in packages.metadata("nixl")["Summary"]

        first, second = utils.malloc_passthru(9), utils.malloc_passthru(9)
        utils.ba_buf(first, 9)
        nixl._utils.ctypes.memset(second, 0, 9)
        with pytest.raises(AssertionError):
            utils.verify_transfer(first, second, 9)
        utils.ba_buf(second, 9)
        utils.verify_transfer(first, second, 9)
        utils.free_passthru(first)
        get_logger("_mine").info("hello")
    """)
    assert output.endswith("NIXL on Stile INFO hello\n")


def test_a_list_can_be_changed_and_keeps_its_stamps(ranks):
    sender, receiver = ranks
    owner = receiver.agent
    sent = owner.get_serialized_descs(owner.get_xfer_descs(receiver.pages[:3], "DRAM"))
    descs = sender.agent.deserialize_descs(sent)
    descs.remDesc(0)
    descs.append(receiver.pages[7])
    descs[0] = receiver.pages[5]
    assert list(descs) == [receiver.pages[at] for at in (5, 2, 7)]
    assert descs == pickle.loads(pickle.dumps(descs)) != sender.agent.deserialize_descs(sent)
    sender.there = sender.agent.prep_xfer_dlist("receiver", descs)
    sender.move("WRITE", [0, 1, 2], [0, 1, 2])
    assert (receiver.pool[[5, 2, 7]] == sender.pool[:3]).all()

    owner.deregister_memory(receiver.registered)
    owner.register_memory(receiver.registered)
    sender.meet(receiver)
    with pytest.raises(nixl.nixlNotFoundError, match="descriptor 1"):
        sender.agent.prep_xfer_dlist("receiver", descs)


def test_an_argument_with_no_effect_is_refused_or_logged_once(ranks, caplog):
    agent = ranks[0].agent
    _notices.unmet.cache_clear()
    _notices.needless.cache_clear()
    with caplog.at_level(logging.INFO, "stile.nixl"):
        for _ in range(2):
            agent.create_backend("UCX", {"device_list": "mlx5_0", "num_threads": "8"})
            agent.send_notif("receiver", b"", trace={"traceparent": "00"})
        assert agent.get_xfer_descs(ranks[0].pages) is None
    levels = [each.levelname for each in caplog.records if each.name == "stile.nixl"]
    assert levels == ["WARNING", "INFO", "WARNING", "ERROR"]
    with pytest.raises(KeyError, match="Did you mean 'UCX'"):
        agent.get_new_notifs(["ucx"])
    with pytest.raises(nixl.nixlNotFoundError, match="storage"):
        agent.register_memory(ranks[0].registered, backends=["POSIX"])


def test_custom_param_is_taken_and_logged_once_unless_it_is_empty(ranks, caplog) -> None:
    sender, receiver = ranks
    agent = sender.agent
    _notices.unmet.cache_clear()
    here = agent.get_xfer_descs(sender.pages[:1], "DRAM")
    there = agent.get_xfer_descs(receiver.pages[:1], "DRAM")
    prepped = sender.here, [1], sender.there, [1]
    for param in b"", b"hint":
        for handle in (
            agent.initialize_xfer("WRITE", here, there, "receiver", custom_param=param),
            agent.make_prepped_xfer("WRITE", *prepped, custom_param=param),
        ):
            agent.transfer(handle)
            sender.finish(handle)
        assert caplog.text.count("custom_param") == bool(param)
    assert (receiver.pool[:2] == sender.pool[:2]).all()


def test_one_network_backend_among_those_that_a_call_names_is_enough(ranks, caplog) -> None:
    sender, receiver = ranks
    _notices.unmet.cache_clear()
    sender.agent.send_notif("receiver", b"hello", backend="")
    assert receiver.hear("sender") == [b"hello"]
    for backends in "UCX", ["UCX", "UCX_MO"], ("UCX_MO", "UCX"):
        assert receiver.agent.get_new_notifs(backends) == {}
    assert caplog.text.count("UCX_MO") == 1
    with pytest.raises(KeyError, match="UCX_MO"):
        receiver.agent.get_new_notifs(["UCX_MO", "POSIX"])
