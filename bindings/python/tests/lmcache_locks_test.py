"""An LMCache load and its unlock count only within the owner's read lock, on stand-ins."""

from collections.abc import Callable
from threading import Lock
from types import SimpleNamespace as Record
from typing import Any, NamedTuple

import pytest
from stile.compat import _lmcache, _lmcache_locks

TTL_S = 300
HIT, MISS = Record(is_valid=lambda: True), Record(is_valid=lambda: False)


class Key(NamedTuple):
    chunk_hash: bytes
    model_name: str = "model"
    kv_rank: int = 0


def keys_of(letters: str) -> list[Key]:
    return [Key(letter.encode()) for letter in letters]


def start_owner(*, is_guarded: bool = True) -> Any:
    class Manager:
        def finish_read(self, keys: list[Key], take_lock: Callable[[], None]) -> str:
            take_lock()
            return "".join(key.chunk_hash.decode() for key in keys)

    class Owner:
        _next_task_id, _job_lock, unlocked, manager = 0, Lock(), "", Manager()

        def take_managers_lock(self) -> None:
            pass

        def p2p_lookup_and_lock(self) -> int:
            self._next_task_id += 1
            return self._next_task_id - 1

        def p2p_unlock_objects(self, keys: list[Key]) -> None:
            self.unlocked += self.manager.finish_read(keys, self.take_managers_lock)

    if is_guarded:
        _lmcache_locks.guard_manager(Record(BaseL1Manager=Manager))
        _lmcache_locks.guard_owner(Record(P2PController=Owner))
    return Owner()


class Unguarded:
    _config = Record(read_ttl_s=TTL_S)

    def __init__(self) -> None:
        self.now, self.owner = 0, start_owner()
        self.unlocks: list[list[Key]] = []  # They are on their way.
        self._load_tasks: dict[int, Any] = {}
        self._lookup_tasks: dict[int, Any] = {}

    def look_up(self, letters: str, addresses: list[Any], at: int) -> None:
        self.now = at
        number = self.owner.p2p_lookup_and_lock()
        self._lookup_tasks[1] = Record(found=(keys_of(letters), addresses), remote_task_id=number)
        self.query_lookup_and_lock_result(1)

    def query_lookup_and_lock_result(self, task_id: int) -> None:
        self._process_lookup_result(*self._lookup_tasks.pop(task_id).found, self.now)

    def _process_lookup_result(self, _keys: list[Key], _addresses: Any, _began_at: float) -> None:
        pass

    def submit_load_task(self, keys: list[Key], _objects: None) -> int:
        self._load_tasks[1] = Record(keys=keys, failed=False, deadline=self.now + 30)
        return 1

    def query_load_result(self, _task_id: int) -> str:
        return "hit"

    def submit_unlock(self, keys: list[Key]) -> None:
        self.unlocks.append(keys)

    def load(self, letters: str, *, begins_at: int, ends_at: int) -> str:
        self.now = begins_at
        task_id = self.submit_load_task(keys_of(letters), None)
        self.now = ends_at
        return self.query_load_result(task_id)

    def unlock(self, letters: str, *, arrives_at: int) -> str:
        """Gives all that the owner has unlocked."""
        self.submit_unlock(keys_of(letters))
        self.now = arrives_at
        self.owner.p2p_unlock_objects(self.unlocks.pop())
        return str(self.owner.unlocked)

    _check_write = _start_transfer = print


@pytest.fixture
def adapter(monkeypatch: pytest.MonkeyPatch) -> Unguarded:
    class Adapter(Unguarded):
        pass

    module = Record(
        P2PL2Adapter=Adapter, PeerL2AdapterBase=Adapter, Bitmap=lambda _: "miss", ObjectKey=Key
    )
    _lmcache.guard(module)
    _lmcache_locks.guard_reader(module)
    made = Adapter()
    clock = Record(monotonic=lambda: made.now, monotonic_ns=lambda: made.now * 10**9)
    monkeypatch.setattr(_lmcache, "time", clock)
    monkeypatch.setattr(_lmcache_locks, "time", clock)
    return made


def test_a_load_is_a_miss_if_it_ends_after_the_lock_of_its_lookup(adapter: Unguarded) -> None:
    adapter.look_up("a", [HIT], 0)
    assert adapter.load("a", begins_at=TTL_S - 20, ends_at=TTL_S - 10) == "hit"
    assert adapter.load("a", begins_at=TTL_S - 10, ends_at=TTL_S) == "miss"
    assert adapter.load("a", begins_at=2 * TTL_S, ends_at=2 * TTL_S) == "miss"


def test_a_later_lookup_renews_only_the_locks_of_its_hits(adapter: Unguarded) -> None:
    adapter.look_up("ab", [HIT, HIT], 0)
    adapter.look_up("ab", [HIT, MISS], TTL_S)
    assert adapter.load("a", begins_at=TTL_S, ends_at=TTL_S) == "hit"
    assert adapter.load("ab", begins_at=TTL_S, ends_at=TTL_S) == "miss"
    adapter.submit_unlock(keys_of("aab"))
    assert not vars(adapter)["_stile_locks"]


@pytest.mark.parametrize("is_guarded", [True, False])
def test_a_lock_that_has_expired_is_not_ended_again(adapter: Unguarded, is_guarded: bool) -> None:
    adapter.owner = start_owner(is_guarded=is_guarded)
    adapter.look_up("ab", [HIT, HIT], 0)
    adapter.look_up("bc", [HIT, HIT], TTL_S)
    assert adapter.unlock("abc", arrives_at=TTL_S) == "c"
    assert adapter.unlock("b", arrives_at=TTL_S) == "cb"


def test_nor_one_that_expires_while_its_unlock_is_on_the_way(adapter: Unguarded) -> None:
    adapter.look_up("ab", [HIT, HIT], 0)
    adapter.look_up("cd", [HIT, HIT], 20)
    assert adapter.unlock("a", arrives_at=TTL_S - 10) == "a"
    assert adapter.unlock("cb", arrives_at=TTL_S) == "a"
    assert adapter.unlock("d", arrives_at=TTL_S) == "ad"


def test_nor_one_that_expires_while_its_owner_is_paused_in_the_unlock(adapter: Unguarded) -> None:
    adapter.look_up("a", [HIT], 0)
    adapter.owner.take_managers_lock = lambda: setattr(adapter, "now", TTL_S)
    assert adapter.unlock("a", arrives_at=1) == ""
    assert adapter.owner.manager.finish_read(keys_of("b"), print) == "b"  # A reader of its own.


def test_nor_one_that_the_owners_predecessor_gave(adapter: Unguarded) -> None:
    adapter.look_up("a", [HIT], 0)
    adapter.owner = start_owner()
    assert adapter.unlock("a", arrives_at=1) == ""
