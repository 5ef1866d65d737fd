"""The plugin for vLLM, on stand-ins for the little of it that the guard for aborts touches.

tests/vllm has the tests with the real 0.10.2.
"""

import importlib.metadata
import sys
from types import SimpleNamespace as Record

import pytest
import stile.compat
from stile.compat._vllm import nixl, scheduler


class Connector:
    def build_connector_meta(self, reads):
        return Record(reqs_to_recv={name: Record(local_block_ids=reads[name]) for name in reads})

    def request_finished(self, request, block_ids):
        return request.request_id == "prefilled", "reply"

    def get_num_new_matched_tokens(self, request, computed):
        return 20, True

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


@pytest.fixture
def guarded(monkeypatch):
    """A scheduler of 0.10.2, after the plugin has been loaded as vLLM loads it."""

    class NixlConnector(Connector):
        def __init__(self, vllm_config, role):
            pass

    class Scheduler:
        def __init__(self):
            config = Record(parallel_config=Record(pipeline_parallel_size=1))
            self.connector = factory.get_connector_class(None)(config, "scheduler")
            self.requests, self.finished_req_ids = {}, set()
            self.finished_recving_kv_req_ids, self.freed = set(), []
            self.kv_cache_manager = Record(free=self._free_blocks)
            self.kv_cache_manager.get_block_ids = lambda name: [self.requests[name].blocks]
            self.counts, self.cached, self.saved = {}, None, {}

        def add_request(self, request):
            self.requests[request.request_id] = request

        def schedule(self):
            reads = {name: Record(local_block_ids=it.blocks) for name, it in self.requests.items()}
            step = Record(num_scheduled_tokens=self.counts, scheduled_cached_reqs=self.cached)
            step.kv_connector_metadata = Record(reqs_to_recv=reads, add_new_req=self._save)
            return step

        def _save(self, name, blocks, params, *, load_remote_cache, save_to_host):
            assert save_to_host and not load_remote_cache
            self.saved[name] = blocks

        def finish_requests(self, names, status):
            for request in map(self.requests.get, names):
                request.is_finished = lambda: True
                if not self._connector_finished(request)[0]:
                    self._free_blocks(request)

        def _connector_finished(self, request):
            return bool(request.kv_transfer_params), None

        def _update_from_kv_xfer_finished(self, output):
            self.finished_recving_kv_req_ids |= output.finished_recving
            for name in output.finished_sending or ():
                self._free_blocks(self.requests[name])

        def _free_blocks(self, request):
            self.freed.append(request)

        update_from_output = has_finished_requests = _update_waiting_for_remote_kv = None

    factory = Record(get_connector_class=lambda _: NixlConnector)
    for name, module in {
        "vllm": Record(__version__="0.10.2+cpu"),
        "vllm.distributed.kv_transfer.kv_connector.factory": Record(KVConnectorFactory=factory),
        "vllm.v1.core.sched.scheduler": Record(Scheduler=Scheduler),
        "vllm.v1.engine.async_llm": Record(AsyncLLM=Record(generate=int, abort=int)),
        "vllm.v1.request": Record(RequestStatus=Record(WAITING="waiting")),
    }.items():
        monkeypatch.setitem(sys.modules, name, module)
    assert stile.compat._vllm._GUARDS["NixlConnector"] is nixl.guard
    monkeypatch.setitem(stile.compat._vllm._GUARDS, "NixlConnector", lambda _: None)
    monkeypatch.syspath_prepend(stile.compat.folder())
    scheduler.guard.cache_clear()
    importlib.metadata.entry_points(group="vllm.general_plugins")["stile"].load()()
    return Scheduler()


@pytest.fixture
def add(guarded):
    def add_request(name, blocks, **params):
        request = Record(request_id=name, blocks=blocks, is_finished=bool)
        request.kv_transfer_params = params or None
        guarded.add_request(request)
        return request

    return add_request


def test_with_0_10_2_blocks_are_kept_while_a_read_may_fill_them_and_no_longer(guarded, add):
    aborted, wanted, failed = (add(name, [1]) for name in ("aborted", "wanted", "failed"))
    cached = add("cached", [])
    guarded.schedule()
    guarded.finish_requests(["aborted", "cached"], None)
    assert guarded.freed == [cached]
    ended = scheduler.report({aborted.request_id, wanted.request_id}, set())
    guarded._update_from_kv_xfer_finished(Record(finished_recving=ended, finished_sending=None))
    assert guarded.freed == [cached, aborted]
    ended = scheduler.report({failed.request_id}, {failed.request_id})
    guarded._update_from_kv_xfer_finished(Record(finished_recving=ended, finished_sending=None))
    assert guarded.freed[2:] == [failed] and failed.status == "waiting"
    assert guarded.finished_recving_kv_req_ids == {wanted.request_id}


def test_with_0_10_2_an_abort_after_the_read_has_ended_frees_at_once(guarded, add):
    filled = add("filled", [1])
    guarded.schedule()
    ended = scheduler.report({filled.request_id}, set())
    guarded._update_from_kv_xfer_finished(Record(finished_recving=ended, finished_sending=None))
    assert guarded.freed == []
    guarded.finish_requests("filled", None)
    assert guarded.freed == [filled] and not guarded.finished_recving_kv_req_ids


def test_with_0_10_2_a_handoff_that_has_been_sent_is_freed_beside_an_aborted_read(guarded, add):
    aborted, prefilled = add("aborted", [1]), add("prefilled", [], do_remote_decode=True)
    guarded.schedule()
    guarded.finish_requests(["aborted", "prefilled"], None)
    assert guarded.freed == []
    ended, sent = scheduler.report({aborted.request_id}, set()), {"prefilled"}
    guarded._update_from_kv_xfer_finished(Record(finished_recving=ended, finished_sending=sent))
    assert guarded.freed == [aborted, prefilled]


def test_a_handoff_that_is_found_by_its_id_has_none_of_an_earlier_prefills(guarded):
    setattr(type(guarded.connector), scheduler.BY_ID, True)
    names = set()
    for prefill in (guarded, type(guarded)()):
        prefill.add_request(Record(request_id="a", kv_transfer_params={"do_remote_decode": True}))
        names.update(prefill.requests)
    assert len(names) == 2


@pytest.mark.parametrize(
    "computed, is_resumed, is_saved",
    [*((tokens, False, tokens in (20, 27)) for tokens in (19, 20, 27, 28)), (28, True, True)],
)
@pytest.mark.parametrize("has_host_buffer", [True, False])
def test_a_handoff_is_copied_to_the_host_buffer_in_its_prompts_last_step(
    guarded, add, has_host_buffer: bool, computed: int, is_resumed: bool, is_saved: bool
) -> None:
    setattr(type(guarded.connector), scheduler.SAVE, nixl._save_handoffs)
    guarded.connector.connector_scheduler = Record(use_host_buffer=has_host_buffer)
    for request in (add("handoff", [1, 2], do_remote_decode=True), add("local", [3, 4])):
        request.num_prompt_tokens, request.num_computed_tokens = 20, computed
        guarded.counts[request.request_id] = 8
    guarded.cached = Record(req_ids=["handoff"], resumed_from_preemption=[is_resumed])
    guarded.schedule()
    assert guarded.saved == ({"handoff": [1, 2]} if is_saved and has_host_buffer else {})


@pytest.mark.parametrize("logprobs, taken", [(None, (20, True)), (0, (0, False)), (1, (0, False))])
def test_a_prompt_whose_logprobs_are_wanted_is_computed_here(guarded, logprobs, taken) -> None:
    request = Record(sampling_params=Record(prompt_logprobs=logprobs))
    assert guarded.connector.get_num_new_matched_tokens(request, 0) == taken


def settings(ranks: int = 1, block: int = 16, cache: str = "auto", model: str = "half") -> Record:
    return Record(
        parallel_config=Record(tensor_parallel_size=ranks),
        cache_config=Record(block_size=block, cache_dtype=cache),
        model_config=Record(dtype=model),
    )


@pytest.mark.parametrize("needs_one_layout", [True, False])
@pytest.mark.parametrize(
    "change", [{}, {"ranks": 2}, {"block": 32}, {"cache": "fp8"}, {"model": "bfloat16"}], ids=str
)
def test_no_handoff_is_written_in_another_layout(guarded, change, needs_one_layout: bool) -> None:
    class Prefill(Connector):
        connector_scheduler = Record(vllm_config=settings(**change))

        def request_finished(self, request, block_ids):
            return True, {"do_remote_prefill": True}

    scheduler.guard_connector(Prefill)
    if needs_one_layout:
        setattr(Prefill, scheduler.ONE_LAYOUT, True)
    request = Record(request_id="a", prompt_token_ids=[1], num_prompt_tokens=1)
    request.kv_transfer_params = Prefill().request_finished(request, [1])[1]
    guarded.vllm_config = settings()
    guarded.add_request(request)
    mismatches = change.keys() - (set() if needs_one_layout else {"ranks", "block"})
    assert (request.kv_transfer_params is None) == bool(mismatches)


@pytest.mark.parametrize(
    "attention, tokens, most_dropped",
    [
        ({"sliding_window": 32}, 79, 2),
        ({"sliding_window": 32}, 80, 3),
        ({"sliding_window": 32}, 20, 0),
        ({"attention_chunk_size": 32}, 64, 2),
        ({"attention_chunk_size": 32}, 65, 4),
    ],
)
def test_decode_computes_a_prompt_whose_last_token_needs_a_block_that_prefill_has_dropped(
    guarded, attention: dict[str, int], tokens: int, most_dropped: int
) -> None:
    managers = [Record(block_size=16, **attention)]
    guarded.kv_cache_manager.coordinator = Record(single_type_managers=managers)
    for dropped, matched in (most_dropped, (20, True)), (most_dropped + 1, (0, False)):
        request = Record(request_id=str(dropped), num_prompt_tokens=tokens, sampling_params=None)
        request.prompt_token_ids = range(tokens)
        request.kv_transfer_params = {"do_remote_prefill": True, "stile_dropped_blocks": dropped}
        guarded.add_request(request)
        assert guarded.connector.get_num_new_matched_tokens(request, 0) == matched
