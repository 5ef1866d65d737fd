"""Which prefill the plugin makes decode read from, on a stand-in for vLLM 0.10.2's connector."""

import collections
import contextlib
import sys
from types import SimpleNamespace as Record
from typing import Any

import pytest
from stile.compat._vllm import nixl

Address = tuple[str, int]
HOME = "host", 5557


class Scheduler:
    def __init__(self, params: dict[str, Any]) -> None:
        self._reqs_need_recv = {"request": (Record(kv_transfer_params=params), [1])}
        self._meta = Record(local_block_ids=[1], **params)

    def build_connector_meta(self, _output: None) -> Any:
        return Record(reqs_to_recv={"request": self._meta})

    request_finished = print


class Worker:
    """It keeps and checks what vLLM's does of each engine, but shakes hands at once."""

    def __init__(self, rank: Any, engine_id: str) -> None:
        self.nixl_wrapper, self.engine_id, self.tp_rank = rank("decode").agent, engine_id, 0
        self.handshakes = 0
        self.dst_xfer_side_handles: dict[str, bytes] = {}
        self.dst_num_blocks: dict[str, int] = {}
        self._handshake_lock, self._tp_size = contextlib.nullcontext(), {engine_id: 2}
        self._remote_agents: dict[str, dict[int, bytes]] = collections.defaultdict(dict)
        self._recving_transfers: dict[str, list[tuple[None, int]]] = {}
        self._prefills: dict[Address, dict[str, Any]] = {}
        self._rank, self._source = rank, ""

    def start(self, run: str, at: Address = HOME, **changes: Any) -> dict[str, Any]:
        """A prefill of the id "p". Returns its answer to handshakes."""
        answer = {"engine_id": "p", "stile_run": run, "stile_table": 1, "size": 1, "blocks": 8}
        answer |= {"agent": self._rank(run).agent.get_agent_metadata(), "fits": True}
        self._prefills[at] = answer | changes
        return self._prefills[at]

    def reads(self, run: str, at: Address = HOME) -> bool:
        """Whether a handoff of that run causes a READ, which must be from that run."""
        params = {"remote_engine_id": "p", "remote_host": at[0], "remote_port": at[1]}
        params |= {"remote_request_id": "request", "stile_run": run, "stile_handoff": 1}
        self._source = ""
        self.start_load_kv(self.scheduler(params).build_connector_meta(None))
        assert self._pop_done_transfers(None) == {"request"} and self._source in ("", run)
        assert self._tp_size[self.engine_id] == 2
        return bool(self._source)

    def start_load_kv(self, step: Any) -> None:
        for name, meta in step.reqs_to_recv.items():
            if (engine := meta.remote_engine_id) not in self._remote_agents:
                with contextlib.suppress(ValueError):
                    agents = self._nixl_handshake(meta.remote_host, meta.remote_port, 0, engine)
                    self._remote_agents[engine] = agents
            self._read_blocks_for_req(name, meta)

    def _nixl_handshake(self, host: str, port: int, _size: int, engine: str) -> dict[int, bytes]:
        self.handshakes += 1
        answer = Record(**self._prefills[host, port])
        if answer.engine_id != engine:
            raise ValueError
        return {0: self.add_remote_agent(answer)}

    def add_remote_agent(self, answer: Any) -> bytes:
        engine = answer.engine_id
        if self._tp_size.setdefault(engine, answer.size) != answer.size or not answer.fits:
            raise ValueError
        if self.dst_num_blocks.setdefault(engine, answer.blocks) != answer.blocks:
            raise ValueError
        self.dst_xfer_side_handles[engine] = self.nixl_wrapper.add_remote_agent(answer.agent)
        return self.dst_xfer_side_handles[engine]

    def _read_blocks_for_req(self, name: str, meta: Any) -> None:
        agent = self.dst_xfer_side_handles[meta.remote_engine_id]
        if self.nixl_wrapper.check_remote_metadata(agent):
            self._source, self._recving_transfers[name] = agent.decode(), [(None, 0)]

    def register_kv_caches(self, _caches: None) -> Any:
        pass

    scheduler = Scheduler
    _nixl_handshake_listener = _pop_done_transfers = get_finished = register_kv_caches


@pytest.fixture(params=["an id of its own", "p"])
def decode(request: pytest.FixtureRequest, rank: Any, monkeypatch: pytest.MonkeyPatch) -> Worker:
    class Guarded(Worker):
        scheduler = type("Guarded", (Scheduler,), {})

    module = Record(NixlConnectorScheduler=Guarded.scheduler, NixlConnectorWorker=Guarded)
    module.NixlAgentMetadata = module.NixlWrapper = module.zmq_ctx = object
    module.NixlConnector = Record()
    monkeypatch.setitem(sys.modules, "msgspec", Record(defstruct=lambda *_, bases: Record))
    nixl.guard(module)
    (worker := Guarded(rank, request.param)).register_kv_caches(None)
    return worker


@pytest.mark.parametrize("changes", [{}, {"size": 2}, {"blocks": 9}], ids=str)
def test_decode_shakes_hands_again_with_a_restarted_prefill_of_the_same_id(
    decode: Worker, changes: dict[str, Any]
) -> None:
    decode.start("first")
    assert decode.reads("first") and decode.reads("first") and decode.handshakes == 1
    decode.start("second", **changes)
    assert decode.reads("second")
    assert not decode.nixl_wrapper.check_remote_metadata("first")
    assert not decode.reads("first") and decode.reads("second") and decode.handshakes == 2


def test_nothing_is_kept_of_a_prefill_whose_successor_does_not_fit(decode: Worker) -> None:
    decode.start("first")
    assert decode.reads("first")
    decode.start("second", fits=False)
    assert not decode.reads("second") and not decode.reads("first")
    assert not decode.dst_xfer_side_handles and not decode.dst_num_blocks


@pytest.mark.parametrize("run", ["first", "second"])
def test_decode_shakes_hands_again_after_a_handshake_that_failed(decode: Worker, run: str) -> None:
    answer = decode.start("first", size=2, fits=False)
    assert not decode.reads("first") and not decode._remote_agents
    answer.update(size=1, fits=True)
    if run != "first":
        decode.start(run)
    assert decode.reads(run)


def test_a_stale_handoff_of_an_unknown_run_leaves_the_living_agent_alone(decode: Worker) -> None:
    answer = decode.start("second")
    assert decode.reads("second")
    answer["fits"] = False  # It could not be added anew.
    assert not decode.reads("first") and decode.reads("second")


@pytest.mark.parametrize("elsewhere", [("other", 5557), ("host", 5600)], ids=str)
def test_decode_reads_from_two_prefills_of_one_id(decode: Worker, elsewhere: Address) -> None:
    decode.start("new")
    decode.start("old", elsewhere)
    for _ in range(2):
        assert decode.reads("new") and decode.reads("old", elsewhere)
    assert decode.handshakes == 2


def test_decode_reads_nothing_from_a_prefill_of_another_id(decode: Worker) -> None:
    decode.start("first", engine_id="q")
    assert not decode.reads("first")


@pytest.mark.parametrize("run", [None, ["first"]], ids=str)
def test_a_handoff_whose_run_is_lost_causes_no_handshake(decode: Worker, run: Any) -> None:
    decode.start("first")
    assert decode.reads("first") and not decode.reads(run) and decode.handshakes == 1
