"""The plugin in vLLM's real scheduler and NIXL connector. The test plays the ranks."""

import array
import asyncio
import json
import socket
import tempfile
import unittest
from collections.abc import AsyncIterator
from pathlib import Path
from types import SimpleNamespace as Record
from unittest import mock

import stile.nixl
import torch
import zmq
from stile.compat import _vllm
from stile.compat._vllm.nixl import _Rank
from stile.compat._vllm.scheduler import report
from vllm import SamplingParams, config
from vllm.distributed.kv_transfer.kv_connector.factory import KVConnectorFactory
from vllm.distributed.kv_transfer.kv_connector.v1 import nixl_connector
from vllm.utils import sha256
from vllm.v1 import kv_cache_interface as caches
from vllm.v1.core.kv_cache_utils import get_request_block_hasher, init_none_hash
from vllm.v1.core.sched.async_scheduler import AsyncScheduler
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.core.sched.scheduler import Scheduler
from vllm.v1.engine import EngineCoreOutput
from vllm.v1.engine.async_llm import AsyncLLM
from vllm.v1.engine.output_processor import RequestOutputCollector
from vllm.v1.outputs import KVConnectorOutput, ModelRunnerOutput
from vllm.v1.request import Request, RequestStatus
from vllm.v1.structured_output import StructuredOutputManager

ABORTED = RequestStatus.FINISHED_ABORTED
BLOCKS, BLOCK = 9, 16  # vLLM keeps one block for itself.
_vllm.register()
init_none_hash(sha256)


class WithAScheduler(unittest.TestCase):
    connector, policy, kind = "NixlConnector", "fcfs", Scheduler
    spec, caches_prefixes = caches.FullAttentionSpec(BLOCK, 1, 1, torch.float32, False), False

    def setUp(self) -> None:
        folder = self.enterContext(tempfile.TemporaryDirectory())
        llama = {"architectures": ["LlamaForCausalLM"], "model_type": "llama"}
        Path(folder, "config.json").write_text(json.dumps(llama | {"torch_dtype": "float32"}))
        nixl = {"kv_connector": "NixlConnector", "kv_role": "kv_both"}
        whole = config.VllmConfig(
            model_config=config.ModelConfig(folder, skip_tokenizer_init=True, dtype="float32"),
            cache_config=config.CacheConfig(BLOCK, enable_prefix_caching=self.caches_prefixes),
            scheduler_config=config.SchedulerConfig(policy=self.policy),
            kv_transfer_config=config.KVTransferConfig(
                self.connector, kv_role="kv_both", kv_connector_extra_config={"connectors": [nixl]}
            ),
        )
        whole.cache_config.num_gpu_blocks = BLOCKS
        cache = caches.KVCacheConfig(BLOCKS, [], [caches.KVCacheGroupSpec(["layer"], self.spec)])
        self.scheduler = self.kind(whole, cache, StructuredOutputManager(whole))
        self.reads: list[str] = []

    def add(self, name: str, blocks: int, tokens: int = 40, **params: object) -> None:
        sampling = SamplingParams(max_tokens=tokens, extra_args={"kv_transfer_params": params})
        prompt, hasher = [1] * (blocks * BLOCK - 1), get_request_block_hasher(BLOCK, sha256)
        self.scheduler.add_request(Request(name, prompt, sampling, None, None, block_hasher=hasher))

    def hand_off(self, name: str, blocks: int, tokens: int = 40) -> None:
        source = {"remote_engine_id": "prefill", "remote_host": "", "remote_port": 0}
        self.add(name, blocks, tokens, do_remote_prefill=True, remote_block_ids=[1], **source)

    def step(self, filled: set[str] | None = None, sent: set[str] | None = None) -> list[str]:
        """The clients' ids that got a token."""
        return [each.request_id for each in self.execute(self.scheduler.schedule(), filled, sent)]

    def execute(
        self, step: SchedulerOutput, filled: set[str] | None = None, sent: set[str] | None = None
    ) -> list[EngineCoreOutput]:
        whole = step.kv_connector_metadata
        self.reads += getattr(whole, "metadata", [whole])[0].reqs_to_recv
        self.computed, names = step.total_num_scheduled_tokens, list(step.num_scheduled_tokens)
        places = {name: at for at, name in enumerate(names)}
        output = ModelRunnerOutput(names, places, [[1] for _ in names], None, {}, [])
        output.kv_connector_output = KVConnectorOutput(sent, filled)
        batches = self.scheduler.update_from_output(step, output).values()
        return [each for batch in batches for each in batch.outputs]

    def in_use(self) -> int:
        return BLOCKS - 1 - self.scheduler.kv_cache_manager.block_pool.get_num_free_blocks()


class Scheduling(WithAScheduler):
    def test_a_pipeline_is_refused(self) -> None:
        whole = self.scheduler.vllm_config
        whole.parallel_config.pipeline_parallel_size = 2
        with self.assertRaisesRegex(RuntimeError, "pipeline stage"):
            KVConnectorFactory.create_connector(whole, nixl_connector.KVConnectorRole.SCHEDULER)

    def test_an_aborted_reads_blocks_are_kept_even_from_a_request_of_the_same_id(self) -> None:
        self.hand_off("a", 3)
        self.step()
        self.scheduler.finish_requests("a", ABORTED)
        self.add("a", 2, tokens=2)
        self.assertEqual((self.step(), self.in_use()), (["a"], 5))
        self.assertEqual((self.step(report(set(self.reads), set())), self.in_use()), (["a"], 0))

    def test_a_retry_waits_for_its_own_read(self) -> None:
        self.hand_off("a", 3)
        self.step()
        self.step(report({self.reads[0]}, set()))
        self.scheduler.finish_requests("a", ABORTED)
        self.hand_off("a", 3)
        self.assertEqual(self.step() + self.step(report({self.reads[1]}, set())), [])
        self.assertEqual((self.step(), self.computed), (["a"], 1))

    def test_an_abort_after_prefill_has_finished_frees_nothing(self) -> None:
        self.add("a", 2, tokens=1, do_remote_decode=True)
        self.step()
        self.scheduler.finish_requests("a", ABORTED)
        self.assertEqual(self.in_use(), 2)
        self.assertEqual((self.step(sent={"a"}), self.in_use()), ([], 0))

    def test_a_prompt_is_computed_here_if_its_read_was_not_sound(self) -> None:
        self.hand_off("a", 3)
        self.step()
        self.step(report(set(self.reads), set(self.reads)))
        self.assertEqual((self.step(), self.computed), (["a"], 3 * BLOCK - 1))

    def test_a_handoff_serves_only_the_prompt_that_it_is_of(self) -> None:
        self.add("prefill", 2, tokens=1, do_remote_decode=True)
        [output] = self.execute(self.scheduler.schedule())
        self.add("same", 2, **output.kv_transfer_params)
        self.add("other", 1, **output.kv_transfer_params)
        self.assertEqual((self.step(), self.computed, len(self.reads)), (["other"], BLOCK - 1, 1))

    def test_a_handoff_is_copied_to_the_host_buffer_in_its_prompts_last_step(self) -> None:
        [nixl] = getattr(self.scheduler.connector, "_connectors", [self.scheduler.connector])
        nixl.connector_scheduler.use_host_buffer = True
        self.scheduler.scheduler_config.long_prefill_token_threshold = BLOCK + 1
        unset = {f"remote_{field}": None for field in ("engine_id", "block_ids", "host", "port")}
        self.add("a", 3, 1, do_remote_decode=True, **unset)
        last = [self.scheduler.schedule() for _ in range(3)][-1].kv_connector_metadata
        saves = getattr(last, "metadata", [last])[0].reqs_to_save
        self.assertEqual([each.local_block_ids for each in saves.values()], [[1, 2, 3]])

    def test_a_prompt_whose_logprobs_are_wanted_is_computed_here_and_prefill_is_told(self) -> None:
        self.hand_off("a", 3)
        [request] = self.scheduler.requests.values()
        request.sampling_params.prompt_logprobs = 0
        self.assertEqual((self.step(), self.computed, len(self.reads)), (["a"], 3 * BLOCK - 1, 1))

    def test_a_filled_request_passes_a_preempted_one(self) -> None:
        self.add("a", 1)
        self.hand_off("b", 7, tokens=1)
        while self.step():
            pass
        self.step(report(set(self.reads), set()))
        self.assertEqual(self.step() + self.step(), ["b", "a"])


class SlidingWindow(WithAScheduler):
    spec = caches.SlidingWindowSpec(BLOCK, 1, 1, torch.float32, False, 2 * BLOCK)
    caches_prefixes = True

    def test_blocks_that_prefill_had_dropped_serve_no_later_prompt(self) -> None:
        self.scheduler.scheduler_config.long_prefill_token_threshold = BLOCK
        self.add("prefill", 6, tokens=1, do_remote_decode=True)
        [output] = self.execute([self.scheduler.schedule() for _ in range(6)][-1])
        self.assertEqual(output.kv_transfer_params["remote_block_ids"][:3], [0, 0, 0])
        self.setUp()  # Decode's.
        self.add("long", 6, tokens=1, **output.kv_transfer_params)
        self.step()
        self.step(report(set(self.reads), set()))
        self.assertEqual((self.step(), self.computed), (["long"], 1))
        self.add("its start", 3, tokens=1)
        self.assertEqual((self.step(), self.computed), (["its start"], 3 * BLOCK - 1))
        self.add("all of it", 6, tokens=1)
        self.assertEqual((self.step(), self.computed), (["all of it"], BLOCK - 1))


class SchedulingByPriority(Scheduling):
    policy = "priority"


class SchedulingInAMultiConnector(Scheduling):
    connector = "MultiConnector"


class SchedulingAhead(Scheduling):
    """With --async-scheduling, a step is scheduled before the last one's output is seen."""

    kind = AsyncScheduler

    def prefill(self, prompt_tokens: int) -> list[SchedulerOutput]:
        extra = {"kv_transfer_params": {"do_remote_decode": True}}
        sampling = SamplingParams(max_tokens=1, extra_args=extra)
        self.scheduler.add_request(Request("a", [1] * prompt_tokens, sampling, None, None))
        return [self.scheduler.schedule(), self.scheduler.schedule()]

    def test_a_handoff_ends_once(self) -> None:
        self.assertEqual([len(self.execute(step)) for step in self.prefill(BLOCK + 1)], [1, 0])
        self.assertEqual(self.in_use(), 2)
        self.assertEqual((self.step(sent={"a"}), self.in_use()), ([], 0))

    def test_a_handoff_has_no_block_beyond_its_prompt(self) -> None:
        [output] = self.execute(self.prefill(2 * BLOCK)[0])
        self.assertEqual(self.in_use(), 3)
        self.assertEqual(output.kv_transfer_params["remote_block_ids"], [1, 2])


class Serving(unittest.IsolatedAsyncioTestCase):
    async def test_the_engine_never_gets_an_id_twice_and_aborts_find_the_right_one(self) -> None:
        added, aborted = [], []

        async def add(name: str, *_: object, **__: object) -> RequestOutputCollector:
            added.append(name)
            (outputs := RequestOutputCollector(SamplingParams().output_kind)).put(
                Record(request_id=name, finished=False)
            )
            return outputs

        def begin() -> AsyncIterator[Record]:
            return server.generate("", SamplingParams(), "a")

        server = AsyncLLM.__new__(AsyncLLM)
        server.vllm_config = Record(kv_transfer_config=True, cache_config=config.CacheConfig())
        server.model_config, server.log_requests = Record(max_model_len=9), False
        server.add_request, server._run_output_handler, server.shutdown = add, int, int
        server.output_processor = Record(request_states={}, parent_requests={}, abort_requests=list)
        server.engine_core = Record(
            abort_requests_async=lambda names: asyncio.sleep(0, aborted.extend(names))
        )
        self.assertEqual((await anext(first := begin())).request_id, "a")
        await first.aclose()
        self.assertEqual((await anext(second := begin())).request_id, "a")
        await server.abort("a")
        self.assertEqual((len(set(added)), aborted), (2, added))
        await second.aclose()


class Reading(unittest.TestCase):
    def test_a_handshake_with_a_silent_prefill_fails(self) -> None:
        KVConnectorFactory.get_connector_class(Record(kv_connector="NixlConnector"))
        port = self.enterContext(socket.create_server(("127.0.0.1", 0))).getsockname()[1]
        worker = Record(_tp_size={"d": 1}, engine_id="d", tp_rank=0)
        self.enterContext(mock.patch.object(_vllm.nixl, "_HANDSHAKE_TIMEOUT_MS", 1))
        with self.assertRaises(zmq.Again):
            nixl_connector.NixlConnectorWorker._nixl_handshake(worker, "127.0.0.1", port, 1, "p")

    def test_a_read_is_sound_only_if_prefill_has_not_released_its_blocks(self) -> None:
        agents = [stile.nixl.nixl_agent(name) for name in ("prefill", "decode")]
        blocks, places = [array.array("Q", [0]) for _ in agents], []
        for agent, block in zip(agents, blocks):
            self.addCleanup(agent.close)
            agent.register_memory([(block.buffer_info()[0], 8, 0, "")], "DRAM")
            places.append(agent.get_xfer_descs([(block.buffer_info()[0], 8, 0)], "DRAM"))
        worker = Record(nixl_wrapper=agents[1], engine_id="d", tp_rank=0, _recving_transfers={})
        prefill, decode = _Rank(Record(nixl_wrapper=agents[0])), _Rank(worker)
        source = agents[1].add_remote_agent(agents[0].get_agent_metadata())
        worker._tp_size, decode._sources = {"p": 1, "d": 1}, {"p": source}
        prefill.numbers, decode.tables = {"held": 1, "expired": 2}, {"p": prefill.address}
        decode.runs = {"p": "this run"}

        def post(name: str, meta: object) -> None:
            handle = agents[1].initialize_xfer("READ", places[1], places[0], source)
            agents[1].transfer(handle)
            worker._recving_transfers[name] = [(handle, 0)]

        for name, number in (prefill.numbers | {"older": 3}).items():
            meta = Record(local_block_ids=[1], remote_engine_id="p")
            meta.stile_name, meta.stile_number = name, number
            meta.stile_run = "the last run" if name == "older" else "this run"
            decode.begin(name, meta, post)
        prefill.release("expired")
        ended: set[str] = set()
        while len(ended) < 3:
            ended |= decode.take_ended()
        self.assertEqual(decode.failed, {"expired", "older"})


if __name__ == "__main__":
    unittest.main()
