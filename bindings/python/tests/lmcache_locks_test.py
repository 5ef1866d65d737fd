"""An LMCache load counts only within its owner's read lock, on a stand-in for the adapter."""

from types import SimpleNamespace as Record
from typing import Any

import pytest
from stile.compat import _lmcache

TTL_S = 300
HIT, MISS = Record(is_valid=lambda: True), Record(is_valid=lambda: False)


class Unguarded:
    _config = Record(read_ttl_s=TTL_S)

    def __init__(self) -> None:
        self.now, self.unlocked = 0, ""
        self._load_tasks: dict[int, Any] = {}
        self._remote_addresses: dict[str, Any] = {}

    def _process_lookup_result(self, keys: str, addresses: list[Any], _began_at: float) -> None:
        self._remote_addresses.update((key, at) for key, at in zip(keys, addresses) if at is HIT)

    def submit_load_task(self, keys: str, _objects: None) -> int:
        self._load_tasks[1] = Record(keys=keys, failed=False, deadline=self.now + 30)
        return 1

    def query_load_result(self, _task_id: int) -> str:
        return "hit"

    def submit_unlock(self, keys: str) -> None:
        self.unlocked += "".join(keys)

    def load(self, keys: str, *, begins_at: int, ends_at: int) -> str:
        self.now = begins_at
        task_id = self.submit_load_task(keys, None)
        self.now = ends_at
        return self.query_load_result(task_id)

    _check_write = _start_transfer = print


@pytest.fixture
def adapter(monkeypatch: pytest.MonkeyPatch) -> Unguarded:
    class Adapter(Unguarded):
        pass

    module = Record(P2PL2Adapter=Adapter, PeerL2AdapterBase=Adapter, Bitmap=lambda _: "miss")
    _lmcache.guard(module)
    _lmcache.guard_read_locks(module)
    made = Adapter()
    monkeypatch.setattr(_lmcache, "time", Record(monotonic=lambda: made.now))
    return made


def test_a_load_is_a_miss_if_it_ends_after_the_lock_of_its_lookup(adapter: Unguarded) -> None:
    adapter._process_lookup_result("a", [HIT], 0)
    assert adapter.load("a", begins_at=TTL_S - 20, ends_at=TTL_S - 10) == "hit"
    assert adapter.load("a", begins_at=TTL_S - 10, ends_at=TTL_S) == "miss"
    assert adapter.load("a", begins_at=2 * TTL_S, ends_at=2 * TTL_S) == "miss"


def test_a_later_lookup_renews_only_the_locks_of_its_hits(adapter: Unguarded) -> None:
    adapter._process_lookup_result("ab", [HIT, HIT], 0)
    adapter._process_lookup_result("ab", [HIT, MISS], TTL_S)
    assert adapter.load("a", begins_at=TTL_S, ends_at=TTL_S) == "hit"
    assert adapter.load("ab", begins_at=TTL_S, ends_at=TTL_S) == "miss"
    adapter.submit_unlock("aab")
    assert not vars(adapter)["_stile_lock_ends"]


def test_a_lock_that_has_expired_is_not_ended_again(adapter: Unguarded) -> None:
    adapter._process_lookup_result("bc", [HIT, HIT], TTL_S)
    adapter._process_lookup_result("ab", [HIT, HIT], 0)
    adapter.now = TTL_S
    adapter.submit_unlock("abc")
    assert adapter.unlocked == "c"
    adapter.submit_unlock("b")
    assert adapter.unlocked == "cb"
