"""NIXL's agent. The logic is in src/nixl; this gives it NIXL's names and exceptions."""

import contextlib
import os
import time
from collections.abc import Sequence
from typing import Any, TypeVar

from .. import _core, _waiting, _work
from .._closing import Closing
from .._config import Config, to_core
from .._errors import Closed, NotFound
from .._node import Node
from .._services import Monitoring
from ..compat._versions import EngineCheck
from . import _descriptors
from ._backends import nixl_agent_config
from ._descriptors import DRAM_SEG, Descriptors, nixlRegDList, nixlXferDList
from ._errors import (
    UnknownOperation,
    UnusableList,
    nixlInvalidParamError,
    nixlNoTelemetryError,
    nixlNotPostedError,
    translated,
    translated_as_a_loss,
    translated_as_an_outcome,
)
from ._handles import nixl_prepped_dlist_handle, nixl_xfer_handle, nixlXferTelemetry
from ._metadata import Metadata, Name
from ._monitors import nixl_completion_monitor, nixl_notification_monitor
from ._notices import log, unmet
from ._registrations import Registrations

Notifications = dict[str, list[bytes]]

_THIS_AGENT = ("NIXL_INIT_AGENT", "")
_STRIDED_COLUMNS = 5
_NO = ("n", "no", "0", "false", "off", "disable")

_List = TypeVar("_List", bound=Descriptors)


class _Session(Closing, _work.Work):
    """The node closes it. So it, and not the agent, keeps the tensors that are registered."""

    def __init__(self, node: Node, name: Name):
        self.registrations = Registrations()
        self._core = _core.NixlAgent(node._core, name)
        node._adopt(self)
        _work.Work.__init__(self, None)  # The process's end waits for it, and its node's does not.

    def finish(self) -> None:
        if _work.is_exiting():
            self._core.flush()
        else:  # The process may go on, so no notification is given up.
            self._core.wait()
            with contextlib.suppress(Closed):
                self._wait_for_silent_peers()

    def _wait_for_silent_peers(self) -> None:
        """Only for the deadline. A notification is tried for ten minutes, as many tasks end."""

        def all_answer(seconds: float) -> bool:
            time.sleep(seconds)
            return not self._core.awaits_a_peer()

        if self._core.awaits_a_peer():
            _waiting.block(all_answer, self._core.deadline_s())
            self._core.wait()

    def report(self) -> None:
        self._core.log_unfinished()

    def abandon(self) -> None:
        self.close(waits=False)

    def close(self, raises: bool = False, waits: bool = True) -> None:
        self._core.close(self.registrations.kept, raises, waits)


class nixl_agent(Metadata, Closing):
    """An agent, with a node of its own that the environment configures. Any thread may use it.

    No call waits for the network, but for releasing or deregistering under a running transfer.
    The names of network backends all mean Stile. `node` is its `stile.Node`, and `listen_port` is
    where it listens for metadata, or None.
    """

    def __init__(
        self,
        agent_name: str,
        nixl_conf: nixl_agent_config | None = None,
        instantiate_all: bool = False,
    ):
        self._engine_check = EngineCheck()
        super().__init__(nixl_conf, instantiate_all)
        self.name = agent_name
        self.notifs: Notifications = {}
        self.listen_port: int | None = None
        self._has_telemetry = os.environ.get("NIXL_TELEMETRY_ENABLE", "").lower() not in _NO
        with translated:
            config = Config.from_environment()
            self.node = Node(config)
            self._session = _Session(self.node, agent_name)
            self._core = self._session._core
            Monitoring(self.node, warns=True)
            if nixl_conf and nixl_conf.enable_listen_thread:
                self.listen_port = self._core.listen(to_core(config), nixl_conf.listen_port)

    def close(self) -> None:
        """Cancels its transfers and deregisters its memory, as dropping it does.

        Notifications from `send_notif` are waited for, through an outage that a transfer would
        ride out. Having closed, it raises if any was lost and `send_notif` has not said so.
        """
        with translated, self.node:
            self._session.close(raises=True)

    __del__ = _core.finalizer

    def _finalize(self) -> None:
        for part in ("_session", "node"):
            if hasattr(self, part):  # Unless __init__ raised.
                getattr(self, part).close()

    def get_reg_descs(
        self, descs: Any, mem_type: str | None = None, is_sorted: bool = False
    ) -> nixlRegDList | Any:
        """From (address, size, device, info) tuples, an array of three columns, or tensors.

        As in NIXL, it logs an error and gives None for a tensor that is not contiguous, an array of
        another width, or numbers with no `mem_type`.
        """
        return _list_or_none(nixlRegDList, descs, mem_type)

    def get_xfer_descs(
        self, descs: Any, mem_type: str | None = None, is_sorted: bool = False
    ) -> nixlXferDList | Any:
        """The same, from (address, size, device) tuples."""
        return _list_or_none(nixlXferDList, descs, mem_type)

    def get_serialized_descs(self, descs: Descriptors) -> bytes:
        """For a peer's `deserialize_descs`. It is good while this agent's registrations last."""
        with translated:
            stamped = type(descs)(descs.getType(), self._core.stamp(descs._rows))
        return _descriptors.serialize(stamped)

    def deserialize_descs(self, serialized_descs: bytes) -> Descriptors:
        """Checks the bytes, and does not unpickle them."""
        return _descriptors.deserialize(serialized_descs)

    def register_memory(
        self,
        reg_list: Any,
        mem_type: str | None = None,
        backends: Sequence[str] = (),
        is_sorted: bool = False,
    ) -> nixlRegDList:
        """Opens all of it, or none, to the agents that get this one's metadata from now on.

        Tensors are kept alive, and so is an `mmap` that they lie in. Memory that is given by
        address must last until it is deregistered.
        """
        self._engine_check.repeat()
        self._check_backends(backends)
        descs = nixlRegDList._of(reg_list, mem_type)
        with translated:
            self._session.registrations.add(descs, self._core.register)
        return descs

    def deregister_memory(self, dereg_list: Any, backends: Sequence[str] = ()) -> None:
        """On return no peer touches it. This agent's transfers that use it are cancelled first."""
        self._check_backends(backends)
        descs = nixlRegDList._of(dereg_list, None)
        with translated:
            self._core.deregister(descs._rows)
        self._session.registrations.remove(descs)

    def check_remote_metadata(self, agent: Name, descs: nixlXferDList | None = None) -> bool:
        """Whether that agent has been added, with memory that covers `descs`."""
        with translated:
            try:
                self._core.prepare(agent, (descs or nixlXferDList(DRAM_SEG))._rows)
            except NotFound:
                return False
        return True

    def make_connection(self, remote_agent: Name, backends: Sequence[str] = ()) -> None:
        """Only checks that it has been added. Lanes connect when there is work for them."""
        self.prep_xfer_dlist(remote_agent, (), DRAM_SEG, backends)

    def prep_xfer_dlist(
        self,
        agent_name: Name,
        xfer_list: Any,
        mem_type: str | None = None,
        backends: Sequence[str] = (),
        is_sorted: bool = False,
    ) -> nixl_prepped_dlist_handle:
        """For that agent's memory, or with "" or "NIXL_INIT_AGENT" for this one's.

        In an array of five columns, a row (address, size, device, stride, count) is `count`
        descriptors.
        """
        self._check_backends(backends)
        name = self.name if agent_name in _THIS_AGENT else agent_name
        is_strided = getattr(xfer_list, "shape", ())[1:] == (_STRIDED_COLUMNS,)
        with translated:
            if is_strided and not hasattr(xfer_list, "data_ptr"):
                xfer_list = _core.Integers(xfer_list, _STRIDED_COLUMNS)
            rows = nixlXferDList._of(xfer_list, mem_type)._rows
            return nixl_prepped_dlist_handle(self, self._core.prepare(name, rows), name)

    def make_prepped_xfer(
        self,
        operation: str,
        local_xfer_side: nixl_prepped_dlist_handle,
        local_indices: Any,
        remote_xfer_side: nixl_prepped_dlist_handle,
        remote_indices: Any,
        notif_msg: str | bytes = b"",
        backends: Sequence[str] = (),
        skip_desc_merge: bool = False,
        trace: object = None,
        *,
        custom_param: bytes = b"",
    ) -> nixl_xfer_handle:
        """A "READ" or a "WRITE" of the descriptors at these indices: lists, or integer arrays."""
        writes = self._is_write(operation, backends, trace, custom_param)
        with translated:
            local = local_xfer_side._for(self), _core.Integers(local_indices, 1)
            remote = remote_xfer_side._for(self), _core.Integers(remote_indices, 1)
            request = self._core.plan(writes, *local, *remote)
        return nixl_xfer_handle(self, request, notif_msg)

    def initialize_xfer(
        self,
        operation: str,
        local_descs: nixlXferDList,
        remote_descs: nixlXferDList,
        remote_agent: Name,
        notif_msg: str | bytes = b"",
        backends: Sequence[str] = (),
        trace: object = None,
        *,
        custom_param: bytes = b"",
    ) -> nixl_xfer_handle:
        """A "READ" or a "WRITE" of all these descriptors."""
        writes = self._is_write(operation, backends, trace, custom_param)
        local = self.prep_xfer_dlist(self.name, local_descs)._for(self)
        remote = self.prep_xfer_dlist(remote_agent, remote_descs)._for(self)
        with translated:
            request = self._core.plan(writes, local, None, remote, None)
        return nixl_xfer_handle(self, request, notif_msg)

    def _is_write(
        self, operation: str, backends: Sequence[str], trace: object, custom_param: bytes
    ) -> bool:
        if operation not in ("READ", "WRITE"):
            raise UnknownOperation(f'the operation must be "READ" or "WRITE", not {operation!r}')
        self._check_backends(backends)
        if trace:
            _cannot_trace()
        if custom_param:
            unmet("custom_param", "it is for a backend of NIXL's")
        return operation == "WRITE"

    def transfer(
        self,
        handle: nixl_xfer_handle,
        notif_msg: str | bytes = b"",
        monitor: nixl_completion_monitor | None = None,
        trace: object = None,
    ) -> str:
        """Starts it, and says "PROC". Its notification is sent once every byte has landed."""
        self._engine_check.repeat()
        message = notif_msg or handle._message
        if trace:
            _cannot_trace()
        if monitor is not None and monitor._agent is not self:
            raise nixlInvalidParamError("the monitor is another agent's")
        watcher = None if monitor is None else monitor._core
        with translated:
            self._core.post(handle._for(self), message or None, watcher, handle)
        handle._message = message
        return "PROC"

    def check_xfer_state(self, handle: nixl_xfer_handle) -> str:
        """Says "PROC" or "DONE". As in NIXL, a transfer that has failed raises its error."""
        request = handle._for(self)
        with translated_as_an_outcome:
            if not request.was_posted():
                raise nixlNotPostedError("the transfer has not been started")
            return "DONE" if request.check() else "PROC"

    def get_xfer_telemetry(self, handle: nixl_xfer_handle) -> nixlXferTelemetry:
        """Of a transfer that is done. It needs no `capture_telemetry`."""
        if not self._has_telemetry:
            raise nixlNoTelemetryError("NIXL_TELEMETRY_ENABLE has turned telemetry off")
        if self.check_xfer_state(handle) != "DONE":
            raise nixlNoTelemetryError("the transfer is still running")
        return nixlXferTelemetry(*handle._for(self).telemetry())

    def cancel_xfer_handle(self, handle: nixl_xfer_handle) -> None:
        """Sends no more of it, and returns at once. It may still end well."""
        with translated:
            handle._for(self).cancel()

    def release_xfer_handle(self, handle: nixl_xfer_handle) -> None:
        """As `handle.release()`."""
        handle.release()

    def release_dlist_handle(self, handle: nixl_prepped_dlist_handle) -> None:
        """As `handle.release()`."""
        handle.release()

    def send_notif(
        self,
        remote_agent_name: Name,
        notif_msg: str | bytes,
        backend: str | None = None,
        trace: object = None,
    ) -> None:
        """Up to 1 MiB. Those to one agent arrive once and in order, through any outage.

        They are lost if it is replaced, or silent for ten minutes. The next call for that agent
        then raises, and sends nothing.
        """
        self._check_backends(backend)
        if trace:
            _cannot_trace()
        with translated_as_a_loss:
            self._core.send(remote_agent_name, notif_msg)

    def fileno(self) -> int:
        """For `select` and event loops: readable while `get_new_notifs` has something to take.

        That may be only the start of a long notification. Do not read or close it.
        """
        with translated:
            return self._core.descriptor()

    def add_notif_monitor(self, monitor: nixl_notification_monitor, prefix: bytes) -> None:
        """Those that arrive from now on, and begin so, go to it and not to `get_new_notifs`.

        No prefix may begin with another, but for b"", which gets what the others leave.
        """
        monitor._add(self, bytes(prefix))

    def remove_notif_monitor(self, monitor: nixl_notification_monitor, prefix: bytes) -> bool:
        """False unless that monitor had that prefix."""
        return monitor._remove(self, bytes(prefix))

    def get_new_notifs(self, backends: Sequence[str] = ()) -> Notifications:
        """Takes what has arrived, by its sender's name. A sender need not have been added."""
        self._check_backends(backends)
        taken: Notifications = {}
        try:
            with translated:
                self._core.receive(taken)
            return taken
        except BaseException:  # A signal handler's, say. The next call gives them.
            self._core.put_back(taken)
            raise

    def update_notifs(self, backends: Sequence[str] = ()) -> Notifications:
        """Adds what has arrived to `notifs`, and returns that."""
        self._check_backends(backends)
        with translated:
            self._core.receive(self.notifs)
        return self.notifs

    def check_remote_xfer_done(
        self,
        remote_agent_name: Name,
        lookup_tag: bytes,
        backends: Sequence[str] = (),
        tag_is_prefix: bool = True,
    ) -> bool:
        """Updates `notifs`, and removes that agent's first one with this tag, if it has one."""
        if isinstance(remote_agent_name, bytes):
            remote_agent_name = remote_agent_name.decode(errors="backslashreplace")
        messages = self.update_notifs(backends).get(remote_agent_name, [])
        for place, message in enumerate(messages):
            has_tag = message.startswith(lookup_tag) if tag_is_prefix else lookup_tag in message
            # From here on there is no call, at which a signal handler or another thread could run.
            if has_tag and messages[place : place + 1] == [message]:
                del messages[place]
                return True
        return False


def _list_or_none(kind: type[_List], descs: Any, mem_type: str | None) -> _List | None:
    try:
        return kind._of(descs, mem_type)
    except UnusableList as error:
        log.error("These make no list of descriptors: %s", str(error))
        return None


def _cannot_trace() -> None:
    unmet("trace", "it has no tracing backend")
