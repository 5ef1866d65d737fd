"""A READ counts only if prefill still held its blocks afterwards.

Prefill numbers its handoffs. Before a rank lets one's blocks go, it raises that number's word in a
table to the number. Decode reads the blocks, then the word, and only then notifies. A message could
not do this, since an idle prefill answers none. A prefill that restarts may keep its engine id, and
counts from 1 again, so a number holds only for one run. Two runs may even have that id at once, so
decode knows an engine by its id and its address. Each of those has one run at a time.
"""

import array
import contextlib
import itertools
import logging
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from importlib import import_module
from typing import Any

from .._patching import around
from .scheduler import SAVE, report

# Handoffs this far apart share a word, so the older one may be computed again for nothing.
_WORDS, _WORD_BYTES = 1 << 16, 8
_NUMBER, _RUN = "stile_handoff", "stile_run"
# vLLM would wait for a dead prefill for ever, and all other handshakes behind that one.
_HANDSHAKE_TIMEOUT_MS = 10_000
_Call = Callable[..., Any]
_log = logging.getLogger("vllm.stile")


@dataclass
class _Read:
    meta: Any
    handle: Any = None
    slot: int | None = None  # Where prefill's word lands, once the blocks have.


class _Rank:
    def __init__(self, worker: Any):
        self.numbers: dict[str, int] = {}  # Of the handoffs that this rank holds.
        self.tables: dict[str, int] = {}  # The address of each prefill engine's.
        self.runs: dict[str, str] = {}  # Likewise, the run that the table is of.
        self.failed: set[str] = set()
        self._worker, self._agent = worker, worker.nixl_wrapper
        self._sources: dict[str, Any] = {}  # Each engine's agent that this rank reads from.
        self._former_runs: set[str] = set()
        self._reads: dict[str, _Read] = {}
        self._words = array.array("Q", bytes(2 * _WORDS * _WORD_BYTES))  # The table, then slots.
        self._slots = list(range(_WORDS, 2 * _WORDS))
        self.address = self._words.buffer_info()[0]
        memory = [(self.address, len(self._words) * _WORD_BYTES, 0, "")]
        self._agent.register_memory(self._agent.get_reg_descs(memory, "DRAM"))

    def release(self, name: str) -> None:
        number = self.numbers.pop(name)
        self._words[number % _WORDS] = max(number, self._words[number % _WORDS])

    def ask_again_if_new(self, meta: Any) -> None:
        """vLLM shakes hands once for each engine id, though a new run may have that id.

        The handoff may as well be stale, so the known run stays until another has answered.
        """
        engine, run = meta.remote_engine_id, meta.stile_run
        if isinstance(run, str) and run != self.runs.get(engine) and run not in self._former_runs:
            with self._worker._handshake_lock:
                self._worker._remote_agents.pop(engine, None)

    def meet(self, metadata: Any, add_agent: _Call) -> Any:
        """On the handshake's thread. The run goes first and comes last, since READs check it."""
        worker, engine, run = self._worker, metadata.engine_id, metadata.stile_run
        if run and run == self.runs.get(engine):
            return self._sources[engine]
        if engine in self.runs:
            self._former_runs.add(self.runs.pop(engine))
            self._agent.remove_remote_agent(self._sources.pop(engine))
        for known in (worker.dst_xfer_side_handles, worker._tp_size, worker.dst_num_blocks):
            known.pop(engine, None)  # A handshake that failed may have left some too.
        self._sources[engine] = add_agent()
        self.tables[engine], self.runs[engine] = metadata.stile_table, run
        return self._sources[engine]

    def begin(self, name: str, meta: Any, post: _Call) -> None:
        if not meta.local_block_ids:
            self._worker._recving_metadata.pop(name, None)
            return self._notify(meta)
        read = self._reads[name] = _Read(meta)
        try:
            self._check_run(meta)
            post(name, meta)
            [(read.handle, _)] = self._worker._recving_transfers.pop(name)
        except Exception as error:
            _log.error("The READ for %s could not begin: %r", name, error)

    def take_ended(self) -> set[str]:
        ended = set()
        for name, read in list(self._reads.items()):
            try:
                is_sound = read.handle is not None and self._advance(read)
            except Exception as error:
                _log.error("The READ for %s failed: %r", name, error)
                is_sound = False
            if is_sound is None:
                continue
            if read.handle is not None:
                self._agent.release_xfer_handle(read.handle)
            if read.slot is not None:
                self._slots.append(read.slot)
            if not is_sound:
                self.failed.add(name)
            ended.add(name)
            self._notify(self._reads.pop(name).meta)
        return ended

    def _advance(self, read: _Read) -> bool | None:
        """Whether the blocks are right, or None if that is not known yet."""
        if (state := self._agent.check_xfer_state(read.handle)) != "DONE":
            return None if state == "PROC" else False
        number, table = read.meta.stile_number, self.tables[read.meta.remote_engine_id]
        self._check_run(read.meta)
        if not table:
            return True
        if read.slot is not None:
            return bool(self._words[read.slot] < number)
        self._agent.release_xfer_handle(read.handle)
        read.slot = self._slots.pop()
        ours, theirs = (
            self._agent.get_xfer_descs([(start + at * _WORD_BYTES, _WORD_BYTES, 0)], "DRAM")
            for start, at in ((self.address, read.slot), (table, number % _WORDS))
        )
        read.handle = self._agent.initialize_xfer("READ", ours, theirs, self._source(read.meta)[0])
        self._agent.transfer(read.handle)
        return None

    def _check_run(self, meta: Any) -> None:
        """A prefill that lacks this plugin has no run, and gives none to its handoffs."""
        run = self.runs[meta.remote_engine_id]
        if run and (not isinstance(meta.stile_number, int) or meta.stile_run is None):
            raise ValueError(f"the proxy has dropped {_NUMBER} or {_RUN} from kv_transfer_params")
        if (meta.stile_run or "") != run:
            raise ValueError("another prefill process has had its engine id")

    def _source(self, meta: Any) -> tuple[Any, int]:
        """The agent that this rank reads from, and how many ranks do."""
        worker, engine = self._worker, meta.remote_engine_id
        readers = worker._tp_size[worker.engine_id] // worker._tp_size[engine]
        return self._sources[engine], readers

    def _notify(self, meta: Any) -> None:
        try:
            source, readers = self._source(meta)
            self._agent.send_notif(source, f"{meta.stile_name}:{readers}".encode())
        except Exception as error:
            _log.error("Prefill was not told to free %s: %r", meta.stile_name, error)


def guard(module: Any) -> None:
    _guard_scheduler(module.NixlConnectorScheduler)
    setattr(module.NixlConnector, SAVE, _save_handoffs)
    _guard_handshake(module)
    _guard_transfers(module)


def _save_handoffs(self: Any, step: Any, handoffs: Iterator[tuple[str, list[int]]]) -> None:
    """vLLM copies to its host buffer only what a prompt's first step has computed."""
    if self.connector_scheduler.use_host_buffer:
        unused = {f"remote_{field}": None for field in ("block_ids", "engine_id", "host", "port")}
        for name, blocks in handoffs:
            step.add_new_req(name, blocks, unused, load_remote_cache=False, save_to_host=True)


def _at(host: str, port: int) -> str:
    return f" at {host}:{port}"


def _guard_scheduler(owner: Any) -> None:
    counter = itertools.count(1)

    @around(owner)
    def __init__(self: Any, old: _Call, *arguments: Any) -> None:  # noqa: N807
        old(*arguments)
        self._stile_numbers = {}

    @around(owner)
    def request_finished(self: Any, old: _Call, request: Any, blocks: Any) -> tuple[bool, Any]:
        keeps_blocks, reply = old(request, blocks)
        if keeps_blocks:
            reply["remote_request_id"] = request.request_id
            reply[_RUN] = self.vllm_config.instance_id
            reply[_NUMBER] = self._stile_numbers[request.request_id] = next(counter)
        return keeps_blocks, reply

    @around(owner)
    def build_connector_meta(self: Any, old: _Call, output: Any) -> Any:
        wanted, step = dict(self._reqs_need_recv), old(output)
        for name, meta in step.reqs_to_recv.items():
            params = wanted[name][0].kv_transfer_params
            meta.stile_name, meta.stile_number = params["remote_request_id"], params.get(_NUMBER)
            meta.stile_run = params.get(_RUN)
            place = _at(meta.remote_host, meta.remote_port)
            meta.remote_engine_id = f"{meta.remote_engine_id}{place}"
        step.stile_numbers, self._stile_numbers = self._stile_numbers, {}
        return step


def _guard_handshake(module: Any) -> None:
    owner = module.NixlConnectorWorker
    listen = owner._nixl_handshake_listener
    module.NixlAgentMetadata = import_module("msgspec").defstruct(
        "NixlAgentMetadata",
        [("stile_table", int, 0), (_RUN, str, "")],
        bases=(module.NixlAgentMetadata,),
    )

    def listen_with_table(self: Any, metadata: Any, *arguments: Any) -> None:
        metadata.stile_table, metadata.stile_run = self._stile.address, self.vllm_config.instance_id
        listen(metadata, *arguments)

    owner._nixl_handshake_listener = listen_with_table
    open_socket = module.zmq_ctx

    @contextlib.contextmanager
    def open_with_timeout(kind: Any, address: str) -> Iterator[Any]:
        with open_socket(kind, address) as socket:
            if kind == module.zmq.REQ:
                socket.rcvtimeo = socket.sndtimeo = _HANDSHAKE_TIMEOUT_MS
            yield socket

    module.zmq_ctx = open_with_timeout

    @around(owner)
    def register_kv_caches(self: Any, old: _Call, caches: Any) -> None:
        self._stile = _Rank(self)
        old(caches)

    @around(owner)
    def _nixl_handshake(self: Any, old: _Call, host: str, port: int, size: int, engine: str) -> Any:
        self._stile_asked = _at(host, port)  # One thread makes all handshakes.
        return old(host, port, size, engine.removesuffix(self._stile_asked))

    @around(owner)
    def add_remote_agent(self: Any, old: _Call, metadata: Any, *arguments: Any) -> Any:
        if not metadata.stile_table:
            _log.warning("Prefill lacks this plugin, so a READ of expired blocks goes unnoticed.")
        metadata.engine_id += self._stile_asked
        return self._stile.meet(metadata, lambda: old(metadata, *arguments))


def _guard_transfers(module: Any) -> None:
    owner = module.NixlConnectorWorker

    class SilentAgent(module.NixlWrapper):  # type: ignore[misc]
        """A READ's own notification would let the blocks go before the word has been read."""

        def make_prepped_xfer(self, *arguments: Any, notif_msg: bytes = b"") -> Any:
            return super().make_prepped_xfer(*arguments)

    module.NixlWrapper = SilentAgent

    @around(owner)
    def start_load_kv(self: Any, old: _Call, step: Any) -> None:
        self._stile.numbers.update(step.stile_numbers)
        for meta in step.reqs_to_recv.values():
            self._stile.ask_again_if_new(meta)
        old(step)

    @around(owner)
    def _read_blocks_for_req(self: Any, old: _Call, name: str, meta: Any) -> None:
        self._stile.begin(name, meta, old)

    @around(owner)
    def _pop_done_transfers(self: Any, old: _Call, transfers: Any) -> Any:
        return self._stile.take_ended()

    @around(owner)
    def get_finished(self: Any, old: _Call) -> tuple[set[str], set[str]]:
        released, ended = old()
        for name in released:
            self._stile.release(name)
        failed, self._stile.failed = self._stile.failed, set()
        return released, report(ended, failed)
