"""A NIXL agent, in the shape in which the transfers' client uses a node.

A grant is a registration, and its handle is the agent's metadata.
"""

import collections
import contextlib
from types import SimpleNamespace

import numpy as np
import stile
from stile import nixl

FAILURES = nixl.nixlBackendError, nixl.nixlCancelledError, nixl.nixlRemoteDisconnectError


class Transfer:
    state = SimpleNamespace(name="PROC")

    def __init__(self, agent: nixl.nixl_agent, buffer: np.ndarray):
        self._agent = agent
        self._buffer = agent.register_memory([(buffer.ctypes.data, buffer.nbytes, 0, "")], "DRAM")
        self.handle = self.error = None
        self.landed_bytes = 0

    def done(self) -> bool:
        try:
            return bool(self.error) or self._agent.check_xfer_state(self.handle) == "DONE"
        except FAILURES as failure:
            self.error = failure.__cause__
            return True

    def cancel(self) -> None:
        self._agent.cancel_xfer_handle(self.handle)

    def wait(self, _: float) -> None:
        self._agent.deregister_memory(self._buffer)
        if self.error:
            raise self.error
        self.landed_bytes = self._agent.get_xfer_telemetry(self.handle).totalBytes


class Agent:
    def __init__(self, name: str):
        self._agent = nixl.nixl_agent(name)
        self._taken = collections.deque()
        self.notifications = SimpleNamespace(poll=self._poll)

    def close(self) -> None:
        with contextlib.suppress(*FAILURES):  # For the dead. The rules find any other loss.
            self._agent.close()

    def snapshot(self) -> stile.Snapshot:
        return self._agent.node.snapshot()

    def metadata(self) -> str:
        return self._agent.get_agent_metadata().hex()

    def register(self, pool: np.ndarray) -> SimpleNamespace:
        def grant(pages: list[tuple[int, int]]) -> SimpleNamespace:
            start, size = pool.ctypes.data + min(pages)[0], sum(size for _, size in pages)
            left = [self._agent.register_memory([(start, size, 0, "")], "DRAM")]
            return SimpleNamespace(
                handle=f"{pool.ctypes.data} {self.metadata()}",
                revoke=lambda: left and self._agent.deregister_memory(left.pop()),
            )

        return SimpleNamespace(grant=grant)

    def push(self, metadata: str, pairs: list, notify: bytes | None, deadline: float) -> Transfer:
        return self._start("WRITE", metadata, pairs, notify)

    def pull(self, metadata: str, pairs: list, notify: bytes | None, deadline: float) -> Transfer:
        return self._start("READ", metadata, pairs, notify)

    def send(self, metadata: str, note: bytes) -> None:
        self._agent.send_notif(self._add(metadata), note)

    def _add(self, metadata: str) -> bytes:
        """A process and its successor share a name, and work for both goes on side by side."""
        try:
            return self._agent.add_remote_agent(bytes.fromhex(metadata))
        except nixl.nixlNotAllowedError:
            for name in (b"rank0", b"rank1", b"rank2"):
                if name in bytes.fromhex(metadata):
                    self._agent.remove_remote_agent(name)
            return self._agent.add_remote_agent(bytes.fromhex(metadata))

    def _start(self, operation: str, metadata: str, pairs: list, note: bytes | None) -> Transfer:
        agent = self._agent
        nothing = SimpleNamespace(rows=[], metadata=metadata, buffer=np.empty(0))
        ours, theirs = pairs[0] if pairs else (nothing, nothing)
        transfer, name = Transfer(agent, ours.buffer), self._add(theirs.metadata)
        here, every = agent.prep_xfer_dlist("", ours.rows, "DRAM"), np.arange(len(ours.rows))
        try:
            there = agent.prep_xfer_dlist(name, theirs.rows, "DRAM")
        except nixl.nixlNotFoundError as refusal:
            transfer.error = (stile.OutOfBounds if theirs.stray else stile.BadKey)(str(refusal))
            return transfer
        transfer.handle = agent.make_prepped_xfer(operation, here, every, there, every, note or b"")
        agent.transfer(transfer.handle)
        return transfer

    def _poll(self) -> SimpleNamespace | None:
        if not self._taken:
            for sender, notes in self._agent.get_new_notifs().items():
                self._taken += (SimpleNamespace(sender=sender, data=note) for note in notes)
        return self._taken.popleft() if self._taken else None
