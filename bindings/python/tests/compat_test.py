"""What the folder of `stile.compat` does for Mooncake's modules, and for stand-in clients."""

import asyncio
import contextlib
import os
import subprocess
import sys
import threading
import time
from types import SimpleNamespace as Record

import pytest
import stile.compat
from engines import PAGE, SIZE, Worker
from stile.compat import _lmcache, _lmcache_p2p, _lmcache_pd
from stile.compat._vllm import mooncake as vllm_mooncake
from stile.compat._vllm.scheduler import BY_ID, ONE_LAYOUT, report
from stile.nixl import nixlRemoteDisconnectError
from support import MIB, StillOpen, private_host


def test_mooncakes_other_modules_are_found_and_get_stile(tmp_path):
    (package := tmp_path / "mooncake").mkdir()
    for name in ("__init__", "engine"):
        (package / f"{name}.py").touch()
    (package / "connector.py").write_text("from mooncake.engine import TransferEngine")
    path = f"{stile.compat.folder()}:{tmp_path}:{os.environ['PYTHONPATH']}"
    command = [sys.executable, "-c", "import mooncake.connector"]
    subprocess.run(command, env=os.environ | {"PYTHONPATH": path}, check=True)


@pytest.mark.parametrize("can_cancel", [True, False])
def test_lmcache_frees_no_page_of_a_transfer_that_still_runs(can_cancel):
    events = []
    task = Record(deadline=0, keys=[], failed=False, read_task_id="read", reserved_keys=["key"])

    class Adapter:
        _load_tasks = {1: task}
        _req_client = Record(p2p_finish_write=lambda *_: events.append("freed"))
        _tc_client = Record(cancel=lambda at: can_cancel and not events.append(at))

        def query_load_result(self, task_id):
            return "failed" if task.failed or time.monotonic() > task.deadline else None

        def _check_write(self, task, transfer, now):
            return "failed" if now > task.deadline else None

        _start_transfer = print

    _lmcache.guard(Record(P2PL2Adapter=Adapter, L2StoreResult=lambda *_: "failed"))
    results = {Adapter().query_load_result(1), Adapter()._check_write(task, "write", 1)}
    expected = ({"failed"}, ["read", "write", "freed"]) if can_cancel else ({None}, [])
    assert (results, events) == expected


def test_lmcache_ends_a_task_whose_transfer_has_failed() -> None:
    freed: list[str] = []
    task = Record(deadline=time.monotonic() + 3600, failed=False, read_task_id=1, reserved_keys="a")

    class Adapter:
        _load_tasks = {1: task}
        _req_client = Record(p2p_finish_write=lambda keys, _: freed.extend(keys))
        _tc_client = Record(cancel=bool)

        def query_load_result(self, task_id):
            return "miss" if task.failed else self.poll()

        def poll(self, *arguments):
            raise nixlRemoteDisconnectError

        _check_write = _start_transfer = poll

    _lmcache.guard(Record(P2PL2Adapter=Adapter, L2StoreResult=lambda *_: "failed"))
    assert Adapter()._check_write(task, 1, 0) == "failed" and freed == ["a"]
    assert Adapter().query_load_result(1) == "miss"


def test_a_write_that_ends_after_lmcaches_timeout_is_left_to_its_commit() -> None:
    events: list[str] = []

    class Adapter:
        _req_client = Record(p2p_finish_write=lambda *_: events.append("freed"))
        _tc_client = Record(cancel=lambda _: not events.append("cancelled"))

        def _check_write(self, task: Record, transfer: int, now: float) -> None:
            task.commit_future = "sent"

        query_load_result = _start_transfer = print

    _lmcache.guard(Record(P2PL2Adapter=Adapter, L2StoreResult=lambda *_: "failed"))
    task = Record(deadline=0, commit_future=None, reserved_keys=["key"])
    assert (Adapter()._check_write(task, 1, 1), task.commit_future, events) == (None, "sent", [])


def test_a_load_that_ends_after_lmcaches_timeout_is_a_miss():
    class Adapter:
        _load_tasks = {
            name: Record(deadline=time.monotonic() + left_s, keys=["key"], failed=False)
            for name, left_s in (("prompt", 3600), ("late", -1))
        }

        def query_load_result(self, task_id):
            return "hit"

        _check_write = _start_transfer = query_load_result

    _lmcache.guard(Record(P2PL2Adapter=Adapter, Bitmap=lambda _: "miss"))
    assert [Adapter().query_load_result(name) for name in ("prompt", "late")] == ["hit", "miss"]


@pytest.mark.parametrize("tag, is_kept", [("p2p", True), ("prefetch:7", True), ("engine", False)])
def test_lmcache_keeps_pages_until_the_peer_that_writes_them_is_done(tag, is_kept) -> None:
    class Manager:
        def _put_staging(self, key, tag, entry):
            pass

    _lmcache.guard_reservations(Record(BaseL1Manager=Manager))
    entry = Record(write_lock=Record(is_locked=bool, unlock=bool))  # It has expired.
    Manager()._put_staging("key", tag, entry)
    assert entry.write_lock.is_locked() == is_kept
    entry.write_lock.unlock()
    assert not entry.write_lock.is_locked()


@pytest.mark.parametrize("paused", [None, "before it is submitted", "as it is polled"])
def test_lmcache_commits_no_write_that_outlasts_its_sources_lock(paused, monkeypatch) -> None:
    clock = Record(now=0)
    monkeypatch.setattr(_lmcache, "time", Record(monotonic=lambda: clock.now))

    class Result(Record):
        def is_finished(self) -> bool:
            return self.finished

    def query_status(_transfer: int) -> Result:
        clock.now += 300 * (paused == "as it is polled")
        return Result(finished=True, succeeded_mask=[True, True])

    class Manager:
        def reserve_read(self, keys: str) -> None:
            clock.now += 300 * (paused == "before it is submitted")

    class Adapter:
        _config, _store_lock = Record(read_ttl_s=300), threading.Lock()
        _tc_client, _store_tasks = Record(query_status=query_status), {1: Record(deadline=1000)}

        def submit_store_task(self, keys: str, objects: str) -> int:
            return 1

        def _check_write(self, task: Record, transfer: int, now: float) -> list[bool]:
            return self._tc_client.query_status(transfer).succeeded_mask

    _lmcache.guard_read_lock_times(Record(BaseL1Manager=Manager))
    _lmcache.guard_sources(Record(P2PL2Adapter=Adapter))
    Manager().reserve_read("ab")
    task = Adapter._store_tasks[Adapter().submit_store_task("ab", "AB")]
    assert Adapter()._check_write(task, 5, 0) == [paused is None] * 2


def test_lmcaches_nixl_client_forgets_a_transfer_only_once_it_has_ended() -> None:
    ended: list[int] = []

    class Client:
        _lock, _tasks = threading.Lock(), {1: "read"}

        def cancel(self, task_id: int) -> bool:
            ended.append(task_id)
            return bool(self._tasks.pop(task_id))

        def close(self) -> None:
            self._tasks.clear()

    class Adapter:
        _load_tasks = {7: Record(deadline=time.monotonic() + 3600, failed=False, read_task_id=1)}
        _tc_client = Client()

        def query_load_result(self, task_id: int) -> str:
            return "miss" if self._load_tasks[task_id].failed else Client._tasks[1]

        _check_write = _start_transfer = print

    _lmcache.guard_nixl(Record(NixlTransferChannelClient=Client))
    _lmcache.guard(Record(P2PL2Adapter=Adapter))
    Client().close()
    assert ended == [1] and Adapter().query_load_result(7) == "miss"


@pytest.mark.parametrize("closes", [False, True])
@pytest.mark.parametrize("version", ["0.5.9", "0.6.0"])
def test_lmcache_can_cancel_a_mooncake_transfer(near, far, monkeypatch, version: str, closes: bool):
    monkeypatch.setitem(sys.modules, "lmcache", Record(__version__=version))
    assert near.write(far.register(), SIZE - PAGE) == 0
    near.node.inject(stile.Fault.STALL, direction=stile.Direction.SENT, after_bytes=30_000)
    batch_id = near.submit(far, 0, SIZE - PAGE)

    class Client:
        _lock, _ctx = threading.Lock(), Record(mooncake_te_engine=near.engine)
        _tasks = {1: (batch_id, []) if version == "0.5.9" else Record(pending_batches=[batch_id])}

        def cancel(self, task_id):
            return False

        def close(self) -> None:
            self._tasks.clear()

    _lmcache.guard_mooncake(Record(MooncakeTeTransferChannelClient=Client))
    if closes:  # Another adapter may share it, and go on polling.
        Client().close()
        assert Client._tasks and near.engine._running().batches[batch_id].wait(0)
    else:
        Client().cancel(1)
    near.node.clear_faults()
    assert near.status(batch_id) == -1
    assert far.read(SIZE - MIB, PAGE) == bytes(PAGE)


class CountedPage:
    count, parent_allocator = 1, None

    def get_ref_count(self):
        return self.count

    def ref_count_up(self):
        self.count += 1

    def ref_count_down(self):
        self.count -= 1
        if self.count == 0 and self.parent_allocator:
            self.parent_allocator.free(self)


@pytest.fixture
def backend():
    """LMCache's PD backend, as both sender and receiver."""
    notes = []

    class Backend:
        def __init__(self):
            self.data, self.data_lock, self._freed = {}, threading.Lock(), []
            agent = Record(make_prepped_xfer=lambda *arguments: notes.append(arguments[5]))
            agent.get_new_notifs = lambda: {"prefill": [notes.pop(0) for _ in list(notes)]}
            self.transfer_channel = Record(nixl_agent=agent, batched_write=self._write)
            agent.send_notif, self.notes = lambda _, note: notes.append(note), notes
            self.transfer_channel.remote_xfer_handlers_dict = {"decode": Record(_owner="decode")}
            self._init_sender(), self._init_receiver()

        def _init_sender(self):
            pass

        _init_receiver = _init_sender

        def _write(self, objects, spec):
            agent = self.transfer_channel.nixl_agent
            if spec.get("arrives", True):
                agent.make_prepped_xfer("WRITE", None, objects, None, spec["remote_indexes"])
            if "arrives" in spec:
                raise ConnectionError

        def fail(self, slots, arrives=False):
            spec = {"receiver_id": "decode", "remote_indexes": slots, "arrives": arrives}
            with pytest.raises(ConnectionError):
                self.transfer_channel.batched_write(slots, spec)

        def allocate(self):
            return self._freed.pop() if self._freed else None

        def contains(self, key):
            return bool(self.data.get(key))

        def get_blocking(self, key):
            return self.data.get(key)

        def remove(self, key):
            if (chunk := self.data.get(key)) and chunk.count == 1:
                del self.data[key]

        def _allocate_and_put(self, request):
            answer = Record(already_sent_indexes=[], remote_indexes=[])
            for at, key in enumerate(request.keys):
                if chunk := self.data.get(key, None):
                    chunk.ref_count_up()
                    answer.already_sent_indexes.append(at)
                else:
                    answer.remote_indexes.append(slot := len(self.data))
                    (chunk := CountedPage()).meta = Record(address=slot)
                    chunk.parent_allocator = Record(free=self._freed.append)
                    self.data[key] = chunk
            getattr(request, "meanwhile", bool)()
            return answer

    _lmcache_pd.guard(Record(PDBackend=Backend, CacheEngineKey=Record(from_string=str)))
    return Backend()


def test_lmcaches_decode_shows_a_chunk_only_once_it_has_been_written(backend):
    assert backend._allocate_and_put(Record(keys="ab")).remote_indexes == [0, 1]
    backend.transfer_channel.batched_write(objects=["b"], transfer_spec={"remote_indexes": [1]})
    assert [bool(backend.data.get(key, None)) for key in "ab"] == [False, True]
    retry = backend._allocate_and_put(Record(keys="cab"))
    assert (retry.already_sent_indexes, retry.remote_indexes) == ([2], [2, 0])


def test_lmcaches_decode_keeps_a_slot_until_each_of_its_senders_has_written(backend):
    for _ in range(2):
        assert backend._allocate_and_put(Record(keys="a")).remote_indexes == [0]
    backend.transfer_channel.batched_write(["a"], {"remote_indexes": [0]})
    chunk = backend.data.get("a")
    del backend.data["a"]
    for _ in range(2):
        chunk.ref_count_down()
    assert backend.allocate() is None
    backend.transfer_channel.batched_write(["a"], {"remote_indexes": [0]})
    assert [backend.allocate(), backend.allocate()] == [chunk, None]


@pytest.mark.parametrize("count", [1, 1200])
def test_lmcaches_decode_frees_a_chunk_once_all_its_writes_have_failed(backend, count: int) -> None:
    for _ in range(2):
        slots = backend._allocate_and_put(Record(keys=list(map(str, range(count))))).remote_indexes
    backend.fail(slots)
    assert backend.allocate() is None and backend.data.get("0") is None
    backend.fail(slots)
    assert len(list(iter(backend.allocate, None))) == count and not backend.data


@pytest.mark.parametrize("is_in_order", [True, False])
def test_a_failed_write_that_reached_decode_counts_once(backend, is_in_order: bool) -> None:
    for _ in range(2):
        backend._allocate_and_put(Record(keys="a"))
    backend.fail([0], arrives=True)
    if not is_in_order:
        backend.notes.reverse()
    assert bool(backend.data.get("a")) == is_in_order and not backend.data["a"].parent_allocator


def test_a_chunk_whose_write_fails_while_it_is_asked_for_again_is_sent_again(backend) -> None:
    def fail() -> None:
        backend.fail([0])
        assert backend.allocate() is None

    backend._allocate_and_put(Record(keys="a"))
    assert backend._allocate_and_put(Record(keys="a", meanwhile=fail)).remote_indexes == [0]
    backend.transfer_channel.batched_write(["a"], {"remote_indexes": [0]})
    (chunk := backend.data.get("a")).ref_count_down()
    assert backend.allocate() is chunk


@pytest.mark.parametrize("reads, moment", [(1, 1), (1, 2), (1, 3), (2, 4), (2, 5), (2, 6)])
def test_a_failed_write_frees_a_chunk_only_after_its_readers(backend, reads, moment) -> None:
    def read():
        for _ in range(reads):
            yield backend.get_blocking("a"), (chunk := backend.get_blocking("a"))
            yield backend.remove("a")
            assert backend.allocate() is None
            yield chunk.ref_count_down()

    for _ in range(2):
        backend._allocate_and_put(Record(keys="a"))
    backend.transfer_channel.batched_write(["a"], {"remote_indexes": [0]})
    for step, _ in enumerate(read(), 1):
        if step == moment:
            backend.fail([0])
            backend.data.hear()
    assert len(list(iter(backend.allocate, None))) == 1 and not backend.data


def test_a_failed_write_drops_no_chunk_that_a_lookup_has_found(backend) -> None:
    def retrieve() -> None:
        chunk = backend.get_blocking("a")
        backend.remove("a")
        chunk.ref_count_down()

    for _ in range(2):
        backend._allocate_and_put(Record(keys="a"))
    backend.transfer_channel.batched_write(["a"], {"remote_indexes": [0]})
    retrieve()
    assert backend.contains("a")
    backend.fail([0])
    retrieve()
    assert len(list(iter(backend.allocate, None))) == 1 and not backend.data


@pytest.mark.xfail(
    strict=True,
    raises=StillOpen,
    reason="journal/bugs/lmcache-sync-restarted-decode-loses-its-slots.md",
)
def test_a_new_decode_keeps_no_slot_for_a_write_to_its_predecessor(backend) -> None:
    channel = backend.transfer_channel
    channel.remote_xfer_handlers_dict["decode"]._owner = "predecessor"
    channel.nixl_agent.send_notif = lambda to, note: to == "decode" and backend.notes.append(note)
    backend.fail(backend._allocate_and_put(Record(keys="a")).remote_indexes)
    if backend.allocate() is None and backend.data:
        raise StillOpen


@pytest.mark.parametrize("fate", ["times out", "is repeated", "is cancelled"])
def test_lmcaches_p2p_backend_keeps_pages_until_no_peer_will_write_them(rank, fate):
    sent, written = [], []

    class Backend:
        def __init__(self):
            self.transfer_channel = Record(get_local_mem_indices=list)
            self.lookup_id_to_peer_mapping = {}

        async def batched_get_non_blocking(self, lookup_id, keys, transfer_spec):
            pages = self.transfer_channel.get_local_mem_indices([CountedPage() for _ in keys])
            sent.append(Record(lookup_id=lookup_id, receiver_id="asker", keys=keys, pages=pages))
            if transfer_spec == "is cancelled":
                raise asyncio.CancelledError
            if transfer_spec:
                await self._ensure_peer_connection()
            if transfer_spec == "times out":
                return self._cleanup_memory_objects(pages) or []
            return pages[: (await self._handle_batched_lookup_and_get(sent[-1])).num_hit_chunks]

        async def _ensure_peer_connection(self):
            pass

        def _cleanup_memory_objects(self, mem_objs):
            pass  # So any count above one is the guard's.

        async def _handle_batched_lookup_and_get(self, msg):
            written.extend(msg.keys)
            return Record(num_hit_chunks=len(msg.keys))

    backend = Backend()
    _lmcache_p2p.guard(Record(P2PBackend=Backend, BatchedLookupAndGetRetMsg=Record))

    def get(key, its_fate=None):
        backend.lookup_id_to_peer_mapping["id"] = "peer", "location"
        with contextlib.suppress(asyncio.CancelledError):
            return asyncio.run(backend.batched_get_non_blocking("id", [key], its_fate))

    get("first", fate)
    if fate != "is repeated":
        assert get("unsent", "times out") == [] == sent[-1].pages
    assert sent[0].pages[0].count == 2
    assert [page.count for page in get("second") + sent[0].pages] == [1, 1]
    assert asyncio.run(backend._handle_batched_lookup_and_get(sent[0])).num_hit_chunks == 0
    assert written[-1] == "second"
    successors = rank("successor").here
    backend.transfer_channel.remote_xfer_handlers_dict = {"asker": successors}
    assert asyncio.run(backend._handle_batched_lookup_and_get(sent[-1])).num_hit_chunks == 0


@pytest.mark.parametrize("known_agent, read_chunks", [("mover", 1), ("successor", 0)])
def test_lmcaches_move_reads_only_its_own_senders_pages(known_agent: str, read_chunks: int) -> None:
    class Backend:
        transfer_channel = Record(nixl_agent=Record(name="mover"))
        transfer_channel.remote_xfer_handlers_dict = {"url": Record(_owner=known_agent)}

        async def async_batched_submit_put_task(self, keys, objs, transfer_spec):
            move = Record(sender_id="url", keys=keys, offsets=transfer_spec["offsets"])
            return (await self._handle_batched_lookup_and_put(move)).num_read_chunks

        async def _handle_batched_lookup_and_put(self, msg):
            return Record(num_read_chunks=len(msg.keys))

        _ensure_peer_connection = _cleanup_memory_objects = _handle_batched_lookup_and_get = print
        batched_get_non_blocking = print

    answers = {f"BatchedLookupAnd{kind}RetMsg": Record for kind in ("Get", "Put")}
    _lmcache_p2p.guard(Record(P2PBackend=Backend, **answers))
    move = Backend().async_batched_submit_put_task(["key"], [0], transfer_spec={"offsets": [256]})
    assert asyncio.run(move) == read_chunks


def guard_mooncakes_connector(worker):
    module = Record(MooncakeConnectorWorker=worker, RecvReqMeta=Record(remote_request_id=None))
    module.MooncakeConnector = Record()
    vllm_mooncake.guard(module)
    assert vars(module.MooncakeConnector).keys() == {BY_ID, ONE_LAYOUT}


def test_vllms_prefill_frees_a_handoff_once_however_often_it_is_asked_for(near):
    class Prefill:
        engine = near.engine

        def register_kv_caches(self, caches):
            self.reqs_need_send.update(dict.fromkeys("abc"))

        async def send_kv_to_decode(self, meta):
            await self._build_transfer_params(None, meta)
            for name in meta.request_ids:
                del self.reqs_need_send[name]

        async def _build_transfer_params(self, *_):
            await asyncio.sleep(0)

        fetch_finished_sending_reqs = get_finished = receive_kv = _build_transfer_params

    async def sent_and_freed(*batches):
        sends = [prefill.send_kv_to_decode(Record(request_ids=list(each))) for each in batches]
        errors = await asyncio.gather(*sends, return_exceptions=True)
        return [error is None for error in errors], await prefill.fetch_finished_sending_reqs()

    guard_mooncakes_connector(Prefill)
    (prefill := Prefill()).register_kv_caches(None)
    assert asyncio.run(sent_and_freed("aaa")) == ([True], {"a"})
    assert asyncio.run(sent_and_freed("b", "cb")) == ([True, False], {"b", "c"})
    assert asyncio.run(sent_and_freed("a")) == ([False], set())


@pytest.mark.parametrize("port", [0, 7000])
def test_vllms_blocks_are_free_once_an_unanswered_write_cannot_land(near, monkeypatch, port):
    class Decode(Worker):
        def __init__(self):
            super().__init__(hostname := f"{private_host()}:{port}")
            self.hostname, self.rpc_port = hostname, self.engine.get_rpc_port()
            self.kv_caches_base_addr, self.block_len, self.num_blocks = [self.base], SIZE, 1
            self.finished_recving_reqs = set()
            self.register_kv_caches(None)

        def register_kv_caches(self, caches):
            assert self.engine.register_memory(self.base, SIZE) == 0

        def session(self):
            return Record(name=f"{self.name.partition(':')[0]}:{self.rpc_port}", base=self.base)

        def get_finished(self):
            return None, self.finished_recving_reqs

        async def receive_kv(self, path, requests):
            pass

        send_kv_to_decode = fetch_finished_sending_reqs = _build_transfer_params = receive_kv

    guard_mooncakes_connector(Decode)
    monkeypatch.setattr(vllm_mooncake, "_ANSWERED_WITHIN_S", 0)
    asked_by = (decode := Decode()).session()
    asyncio.run(decode.receive_kv("prefill", [("request", "", [0]), ("cached", "", [])]))
    assert decode.get_finished()[1] == report({"request"}, {"request"})
    assert near.write(asked_by) == -1 and not decode.pool.any()
    assert near.write(decode.session()) == 0
