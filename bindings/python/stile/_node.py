"""A node: the agent that serves this process's memory, and the source of endpoints."""

from __future__ import annotations

import atexit
import contextlib
import enum
import os
import sys
import threading
import weakref
from collections.abc import Iterable, Mapping

from . import _config, _core, _exit, _snapshot, _transfer, _weights, _work
from ._closing import Closing
from ._config import ClusterKey, Config
from ._drain import await_drain
from ._endpoint import Endpoint
from ._errors import Closed, Error
from ._exposure import Exposure
from ._memory import Buffer
from ._notifications import Notifications
from ._parent import Parent
from ._priority import Priority
from ._region import Region
from ._snapshot import Snapshot
from ._values import Address, RegionHandle, Rights, encodable, expect, to_address
from ._transfer import PagePairs, Transfer
from ._weights import Fetch, Offer


class Fault(enum.Enum):
    """How to break a lane on purpose.

    STALL holds its bytes and delivers them later, DROP loses them silently, and KILL resets the
    connection and refuses new ones.
    """

    STALL = 0
    DROP = 1
    KILL = 2


class Direction(enum.Enum):
    """Which bytes a stall or a drop affects, seen from the node that injects it."""

    BOTH = 0
    SENT = 1
    RECEIVED = 2


class Node(Parent):
    """Listens on every lane, and applies what peers send on threads that never take the GIL.

    Any thread may use it. The end of a `with` block, and the interpreter's exit, wait for the work
    of its endpoints and transfers, and then close it. In a forked child it, and all that came from
    it, raises Closed; the child may start a node of its own.
    """

    def __init__(self, config: Config = Config()):
        self._own(_core.Node(_config.to_core(config)))

    def _own(self, core: _core.Node) -> None:
        self._core = core
        self._address = Address(self._core.address())
        self._bell = _core.Bell(self._core)
        self._notifications = Notifications(self._core)
        self._transfers = _core.Transfers(self._core)
        self._weights: _weights.NodeWeights | None = None
        self._opening_weights = threading.RLock()
        self._dependents: set[Closing] = set()
        _nodes.add(self)
        _listed_nodes[id(self)] = self
        if _closing_thread not in (None, threading.get_ident()):  # Or the exit might never end.
            self.close()
            raise Closed("the interpreter is exiting")
        _register_exit_handlers()
        _exit.in_place_of_an_exit(_at_exit)
        _exit.before_a_pools_results(_work.before_a_pools_result)

    @property
    def address(self) -> Address:
        """What peers pass to `connect()`. It grows when a lane's interface gets an address."""
        with contextlib.suppress(Closed):
            if (text := self._core.address()) != self._address.text:
                self._address = Address(text)
        return self._address

    @property
    def notifications(self) -> Notifications:
        """What peers have sent with `Endpoint.notify()`."""
        return self._notifications

    @property
    def closed(self) -> bool:
        """True after `close()`, and in a forked child."""
        return self._core.closed()

    def register(self, buffer: Buffer, rights: Rights = Rights.ALL) -> Region:
        """Opens `buffer` to whoever learns the region's handle. Nothing is copied.

        A file that it maps must not be truncated, and its pages must be quick to fault in: while
        the node's threads wait for swap or for a disk, they serve no peer at all.
        """
        region = Region(self, buffer, rights)
        self._adopt(region)
        return region

    def expose(self, buffer: Buffer, *, readable: bool) -> Exposure:
        """Pins `buffer` for the lanes whose `rdma` is direct, and does nothing if there are none.

        Their cards can then land gets in it, and serve puts from it if it is `readable`: which
        lets any admitted peer read all of it. A buffer that is registered needs no such call.
        """
        exposure = Exposure(self, buffer, readable)
        self._adopt(exposure)
        return exposure

    def connect(self, peer: Address | str, *, priority: Priority = "normal") -> Endpoint:
        """Returns at once. Every call makes a new endpoint, with its own order and error.

        Given one lane's numeric "host:port", it learns the peer's others as it connects, unless a
        relay or NAT is in between. For a host's name, use `resolve()` first.
        """
        endpoint = Endpoint(self, to_address(peer))
        if priority != "normal":
            endpoint.priority = priority
        return endpoint

    def push(
        self,
        peer: Address | str,
        pages: PagePairs,
        *,
        notify: Buffer | None = None,
        deadline: float = 2,
        after: object = None,
        priority: Priority = "normal",
        label: str = "",
    ) -> Transfer:
        """Writes each (local, remote) of `pages` to the peer, as one transfer. Returns at once.

        `local` is a buffer and `remote` a RemoteAddress, or either is some pages of a PagePool.
        Transfers have no order among themselves, and one that fails, fails alone.

        `notify` is up to 4 KiB for the peer's `notifications`, sent once every page has landed.
        `deadline` is for how many seconds the peer may be silent: two or more. Until then what it
        has not confirmed is sent again, to the same process only.

        With pages on a GPU, it starts once the CUDA event `after` has fired: one of torch or CuPy,
        or a handle. By default that is when torch's current stream has done what it has now.

        `priority` is "urgent", "normal" or "bulk". It decides who goes first where a link is short.
        `label` is up to 128 bytes of UTF-8, such as a request's id, for `stile transfers`.
        """
        to = to_address(peer)
        how = notify, deadline, after, priority, label
        return _transfer.start(self, to, pages, *how, pull=False)

    def pull(
        self,
        peer: Address | str,
        pages: PagePairs,
        *,
        notify: Buffer | None = None,
        deadline: float = 2,
        after: object = None,
        priority: Priority = "normal",
        label: str = "",
    ) -> Transfer:
        """As `push()`, but it fills each `local` from its `remote`."""
        to = to_address(peer)
        return _transfer.start(self, to, pages, notify, deadline, after, priority, label, pull=True)

    def offer(self, name: str, tensors: Mapping[str, Buffer], *, version: int) -> Offer:
        """Lets peers fetch `tensors`, which must not change until the offer is closed.

        It hashes them before it returns. A node holds one version of a name, so this closes its
        last offer or fetch of that name.
        """
        return _weights.offer(self, self._open_weights(), name, tensors, version)

    def fetch(
        self,
        name: str,
        seeds: Address | str | Iterable[Address | str],
        *,
        into: Mapping[str, Buffer],
        version: int,
        timeout: float = 30,
    ) -> Fetch:
        """Starts to fill `into`, whose names, sizes and types must be the offer's.

        A seed is any node that offers or fetches that version, or soon will. It fails after
        `timeout` seconds with no progress. It returns at once, and serves other receivers until it
        is closed, as the next offer or fetch of `name` does.
        """
        return _weights.fetch(self, self._open_weights(), name, seeds, into, version, timeout)

    def _open_weights(self) -> _weights.NodeWeights:
        if self.closed:  # In a forked child, the lock may be held.
            raise Closed("the node has been closed, or belongs to the process that forked this one")
        with self._opening_weights:
            if (weights := self._weights) is None:
                weights = self._weights = _weights.NodeWeights(self)
                self._adopt(weights)
        return weights

    def publish(self, name: str, value: str | RegionHandle) -> None:
        """Posts a short text for peers to look up; "" withdraws it. All entries share 16 KiB."""
        text = str(value) if isinstance(value, RegionHandle) else expect(str, value)
        self._core.publish(encodable(name), encodable(text))

    def resolve(self, host_port: str) -> Address:
        """Learns all of a peer's lanes from the "host:port" of any one. The host may be a name.

        This waits for the network. A peer that does not answer raises `PeerFailed` after two
        seconds, counted as for any operation. The time to look up a host's name comes on top.
        """
        return Address(self._core.resolve(expect(str, host_port)))

    def published(self, peer: Address | str) -> dict[str, str]:
        """All that a peer has published. This waits for the network, as `resolve` does."""
        return self._core.published(to_address(peer).text)

    def lookup(self, peer: Address | str, name: str) -> str:
        """Asks a peer what it has published. This waits for the network, as `resolve` does."""
        return self._core.lookup(to_address(peer).text, expect(str, name))

    def inject(
        self,
        fault: Fault,
        *,
        peer: Address | str | None = None,
        lane: int | None = None,
        seconds: float | None = None,
        direction: Direction = Direction.BOTH,
        after_bytes: int = 0,
    ) -> None:
        """Breaks lanes: by default all of them, to all peers, until `clear_faults()`.

        A stall or a drop first lets `after_bytes` more pass on each connection.
        """
        self._core.inject(
            expect(Fault, fault).value,
            None if peer is None else to_address(peer).text,
            lane,
            None if seconds is None else round(seconds * 1e6),
            expect(Direction, direction).value,
            after_bytes,
        )

    def set_keys(self, keys: Iterable[ClusterKey]) -> None:
        """Replaces the keys of a node that has one. It dials with the first, and accepts them all.

        Connections made with any other are closed, and their work is sent again on new ones.
        """
        self._core.set_keys([_config.key_to_core(key) for key in keys])

    def set_lane_enabled(self, lane: int, enabled: bool) -> None:
        """A disabled lane is down, and its work moves. The last that is up cannot be disabled."""
        self._core.set_lane_enabled(lane, expect(bool, enabled))

    def drain(self, timeout: float | None = 30) -> None:
        """Prepares to stop, for good, and sleeps until the work that it and its peers have is done.

        New work raises Closed here. At peers, new work for this process raises PeerRestarted. After
        `timeout` seconds this raises Timeout, which says for whom it waits. Another call goes on.
        """
        await_drain(self._core, timeout)

    def clear_faults(self) -> None:
        """Ends every injected fault."""
        self._core.clear_faults()

    def snapshot(self) -> Snapshot:
        """Counters, endpoints and lanes as they are now."""
        return _snapshot.from_core(self._core.snapshot())

    def close(self) -> None:
        """Closes its endpoints, revokes its regions and stops its threads.

        Work that is outstanding is cancelled, and logged if nobody is left to wait for it.
        """
        for work in _work.of(self):
            work.abandon()
        self._transfers.close()
        _close_all(self._dependents)
        self._core.close()
        _close_all(self._dependents)  # What other threads have made meanwhile.

    def __exit__(self, *exception: object) -> None:
        try:
            if exception[0] is None:
                for work in _work.of(self):
                    work.finish()
        finally:
            self.close()

    def __repr__(self) -> str:
        return f"<stile.Node at {self._address}{', closed' if self.closed else ''}>"


def _close_all(members: set[Closing] | weakref.WeakSet[Closing]) -> None:
    # Other threads may change the set meanwhile, which an iterator would not survive.
    with contextlib.suppress(KeyError):
        while True:
            members.pop().close()


def _restore_fault_handlers() -> None:
    """Any registration puts them in front. With no node, none is needed."""
    for node in _listed_nodes.valuerefs():
        with contextlib.suppress(Error):
            if (alive := node()) is not None:
                return alive.register(bytes(1), Rights.READ).close()


def _at_exit() -> None:
    global _closing_thread
    try:
        _work.at_exit()
    finally:
        _closing_thread = threading.get_ident()
        _close_all(_nodes)  # Peers must stop writing before the interpreter starts to free memory.


def _after_threads() -> None:
    """A child of multiprocessing may end without atexit, and still owes a drain its goodbye."""
    _work.at_exit()
    # A thread that still runs would get Closed, and let go of blocks that it has not used.
    if not _exit.skips_exit_handlers() or _exit.has_daemon_threads():
        return
    for node in _listed_nodes.valuerefs():
        if (alive := node()) is not None and not alive.closed:
            alive._core.close()  # All else ends with the process, as it would have.


class _AfterTheLastHandler:
    """Exit handlers that were registered before ours, or have imported us, may yet make work.

    `atexit` lets go of its handlers when all have run, and before anything is torn down.
    """

    def __call__(self) -> None:
        pass

    def __del__(self) -> None:
        if sys._getframe().f_back is None or _work.is_exiting():  # Or it is `atexit._clear()`.
            _at_exit()


def _register_exit_handlers() -> None:
    """Once in each process. From Python 3.13, a child of multiprocessing clears its parent's."""
    global _registered_in
    if _registered_in != os.getpid():
        atexit.register(_at_exit if _registered_in is None else _work.at_exit)
        atexit.register(_AfterTheLastHandler())
        _registered_in = os.getpid()


_registered_in: int | None = None
_register_exit_handlers()
_nodes: weakref.WeakSet[Closing] = weakref.WeakSet()
# Unlike a WeakSet, it can be listed while other threads change it.
_listed_nodes: weakref.WeakValueDictionary[int, Node] = weakref.WeakValueDictionary()
_closing_thread: int | None = None  # Once the exit closes the nodes, no other may start one.
_exit.after_threads(_after_threads)
_core.before_exec(_work.before_a_sudden_end)
_core.after_faulthandler_changes(_restore_fault_handlers)
