"""An engine that Stile has no guard for cannot start, on stand-ins that have its modules' names."""

import subprocess
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace as Record
from typing import Any

import pytest
from engines import Near
from stile.compat import _versions
from stile.mooncake import TransferEngine
from stile.nixl import nixl_agent

CONNECTOR = "vllm.distributed.kv_transfer.kv_connector.v1.nixl_connector"
MULTI = "vllm.distributed.kv_transfer.kv_connector.v1.multi_connector"
BACKEND = "lmcache.v1.transfer_channel.nixl_channel"
SERVER = "lmcache.v1.distributed.transfer_channel.impl.nixl_impl"
Start = Callable[..., None]


def call_from(modules: tuple[str, ...], call: Callable[[], object]) -> object:
    """The first module is the outermost."""
    if not modules:
        return call()
    names = {"__name__": modules[0], "inner": lambda: call_from(modules[1:], call)}
    return eval("inner()", names)


@pytest.fixture(params=[lambda: nixl_agent("rank").close(), TransferEngine], ids=["nixl", "moon"])
def start(request: Any, monkeypatch: pytest.MonkeyPatch) -> Start:
    monkeypatch.delenv(_versions.OVERRIDE, raising=False)
    monkeypatch.setattr(_versions, "guarded_connectors", set())

    def start_in(*modules: str, **versions: str) -> None:
        for package, version in versions.items():
            monkeypatch.setitem(sys.modules, package, Record(__version__=version))
        call_from(modules, request.param)

    return start_in


@pytest.mark.parametrize(
    "module, version",
    [
        (CONNECTOR, "0.10.1"),
        (CONNECTOR, "0.11.0"),
        (CONNECTOR, "0.29.0"),
        ("sglang.srt.disaggregation.nixl.conn", "0.5.9"),
        ("sglang.srt.distributed.device_communicators.mooncake_transfer_engine", "0.5.9"),
        (BACKEND, "0.3.15"),
        (SERVER, "0.5.6"),
        (SERVER, "0.5.8"),
        (SERVER, "0.7.0"),
        (SERVER, "unknown"),
    ],
)
def test_an_unguarded_version_starts_only_with_the_override(
    start: Start, module: str, version: str, monkeypatch: pytest.MonkeyPatch, caplog: Any
) -> None:
    versions = {module.partition(".")[0]: version}
    monkeypatch.setenv(_versions.OVERRIDE, "0")
    with pytest.raises(RuntimeError, match=f"this is {version}.*{_versions.OVERRIDE}=1"):
        start(module, "a_wrapper", **versions)
    monkeypatch.setenv(_versions.OVERRIDE, "1")
    start(module, **versions)
    assert "another's cache" in caplog.text


@pytest.mark.parametrize(
    "module, version", [(BACKEND, "0.4.7"), (BACKEND, "0.5.6"), (SERVER, "0.6.0+cu129")]
)
def test_a_guarded_lmcache_starts_in_any_vllm(
    start: Start, module: str, version: str, caplog: Any
) -> None:
    start(CONNECTOR, module, vllm="0.29.0", lmcache=version)
    assert not caplog.text


def test_the_tested_vllm_starts_only_if_its_connector_has_the_plugin(start: Start) -> None:
    with pytest.raises(RuntimeError, match="VLLM_PLUGINS"):
        start(CONNECTOR, vllm="0.10.2")
    _versions.guarded_connectors.add(CONNECTOR)
    start(CONNECTOR, vllm="0.10.2")
    with pytest.raises(RuntimeError, match="lacks Stile's plugin"):
        start("vllm.distributed.kv_transfer.kv_connector.factory", "another.connector")


def test_an_engine_that_moves_no_cache_through_stile_is_no_reason(
    start: Start, caplog: Any
) -> None:
    versions = dict.fromkeys(("vllm", "sglang", "lmcache"), "99")
    start("my_program", **versions)
    start("vllm.v1.worker.gpu_worker", "my_weight_loader", **versions)
    assert not caplog.text


@pytest.mark.parametrize(
    "module, version",
    [(CONNECTOR, "0.29.0"), (CONNECTOR, "0.10.2"), ("sglang.srt", "0.5.9"), (SERVER, "0.7.0")],
)
def test_an_unguarded_engine_is_refused_though_the_stack_does_not_show_it(
    start: Start, module: str, version: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setitem(sys.modules, module, Record())
    with ThreadPoolExecutor() as pool, pytest.raises(RuntimeError, match="another's cache"):
        pool.submit(start, "their_connector", **{module.partition(".")[0]: version}).result()


def test_in_vllm_it_is_the_connector_that_counts_and_having_none_is_no_reason(
    start: Start, monkeypatch: pytest.MonkeyPatch
) -> None:
    made: list[object] = []
    state = Record(has_kv_transfer_group=lambda: bool(made), get_kv_transfer_group=lambda: made[0])
    monkeypatch.setitem(sys.modules, "vllm.distributed.kv_transfer.kv_transfer_state", state)
    start("my_weight_loader", vllm="0.29.0")
    with ThreadPoolExecutor() as pool, pytest.raises(RuntimeError, match="this is 0.29.0"):
        call_from((CONNECTOR,), lambda: pool.submit(start, "a_connector_being_made").result())

    _versions.guarded_connectors.add(CONNECTOR)
    made.append(type("Guarded", (), {"__module__": CONNECTOR})())
    start("my_weight_loader", vllm="0.10.2")
    made[0] = type("Foreign", (), {"__module__": "their_connector"})()
    with pytest.raises(RuntimeError, match="lacks Stile's plugin"):
        start("vllm.v1.worker.gpu_model_runner", "their_connector")


def test_every_part_of_a_multi_connector_counts_and_no_thread_vouches_for_another(
    start: Start, monkeypatch: pytest.MonkeyPatch
) -> None:
    def connector(module: str, *parts: object) -> object:
        return type("Connector", (), {"__module__": module, "_connectors": parts})()

    def start_beside(module: str) -> None:
        with ThreadPoolExecutor() as pool:
            call_from((module,), lambda: pool.submit(start, "a_client", vllm="0.10.2").result())

    made: list[object] = []
    state = Record(has_kv_transfer_group=lambda: bool(made), get_kv_transfer_group=lambda: made[0])
    monkeypatch.setitem(sys.modules, "vllm.distributed.kv_transfer.kv_transfer_state", state)
    _versions.guarded_connectors.add(CONNECTOR)
    guarded, foreign = connector(CONNECTOR), connector("theirs", connector(CONNECTOR))
    for outer, inner in (CONNECTOR, MULTI), (MULTI, CONNECTOR):  # One is still being made.
        with ThreadPoolExecutor() as pool, pytest.raises(RuntimeError, match="lacks Stile's"):
            call_from((outer,), lambda: pool.submit(start_beside, inner).result())

    made.append(connector(MULTI, guarded, connector(MULTI, guarded)))
    start("my_weight_loader")
    start_beside(MULTI)
    for parts in (guarded, foreign), (foreign, guarded), (guarded, connector(MULTI, foreign)):
        made[0] = connector(MULTI, *parts)
        with pytest.raises(RuntimeError, match="lacks Stile's plugin"):
            start_beside(CONNECTOR)  # As NixlConnector's listener is, for good.


@pytest.fixture(params=["nixl registers", "nixl moves", "moon registers", "moon moves"])
def use_early_agent(request: Any, rank: Any, monkeypatch: pytest.MonkeyPatch) -> Callable[[], Any]:
    """No engine has been loaded when the agent is made."""
    monkeypatch.delenv(_versions.OVERRIDE, raising=False)
    monkeypatch.setattr(_versions, "guarded_connectors", set())
    if request.param.startswith("nixl"):
        early = rank("early")
        early.meet(rank("peer"))
        if request.param.endswith("moves"):
            return lambda: early.move("READ", [0], [0])
        return lambda: early.agent.register_memory([], "DRAM")
    near, peer = Near(), Near()
    if request.param.endswith("moves"):
        return lambda: near.write(peer)
    return lambda: near.engine.batch_register_memory([], [])


def test_an_agent_that_is_handed_to_an_unguarded_engine_later_is_refused(
    use_early_agent: Callable[[], Any], monkeypatch: pytest.MonkeyPatch, caplog: Any
) -> None:
    monkeypatch.setitem(sys.modules, "my_library", Record())
    use_early_agent()
    monkeypatch.setitem(sys.modules, "sglang.srt", Record())
    for callers in ("sglang.srt",), ():
        with pytest.raises(RuntimeError, match="no guard for SGLang"):
            call_from(callers, use_early_agent)
    monkeypatch.setenv(_versions.OVERRIDE, "1")
    use_early_agent()
    use_early_agent()
    assert caplog.text.count("another's cache") == 1


def test_so_it_is_if_vllm_then_makes_an_unguarded_connector_and_loads_nothing_for_it(
    use_early_agent: Callable[[], Any], monkeypatch: pytest.MonkeyPatch
) -> None:
    made: list[object] = []
    state = Record(has_kv_transfer_group=lambda: bool(made), get_kv_transfer_group=lambda: made[0])
    monkeypatch.setitem(sys.modules, "vllm.distributed.kv_transfer.kv_transfer_state", state)
    monkeypatch.setitem(sys.modules, "vllm", Record(__version__="0.10.2"))
    use_early_agent()
    made.append(type("Foreign", (), {"__module__": "their_connector"})())
    with pytest.raises(RuntimeError, match="lacks Stile's plugin"):
        use_early_agent()


def test_the_agent_of_a_guarded_engine_goes_on_whatever_else_is_loaded(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.delenv(_versions.OVERRIDE, raising=False)
    monkeypatch.setitem(sys.modules, "lmcache", Record(__version__="0.4.7"))
    agent: Any = call_from((BACKEND,), lambda: nixl_agent("cache"))
    with agent:
        monkeypatch.setitem(sys.modules, "sglang.srt", Record())
        assert agent.register_memory([], "DRAM").descCount() == 0


def test_lmcache_gets_its_guards_even_without_stiles_folder() -> None:
    program = f"""
import sys, types
from stile.mooncake import TransferEngine

class Manager:
    _put_staging = reserve_read = finish_read = print

sys.modules["lmcache"] = types.SimpleNamespace(__version__="0.6.0")
base = sys.modules["lmcache.v1.distributed.l1_manager.base"] = types.ModuleType("base")
base.BaseL1Manager, __name__ = Manager, "{SERVER}"
TransferEngine()
assert Manager._put_staging is not print
"""
    subprocess.run([sys.executable, "-c", program], check=True)
