"""How agents learn of each other: by bytes that the program carries, or at a listen port."""

from collections.abc import Sequence

from .. import _core
from ._backends import DEFAULT_COMM_PORT, Backends
from ._descriptors import nixlRegDList
from ._errors import (
    nixlInvalidParamError,
    nixlNotSupportedError,
    translated,
    translated_from_a_peer,
)
from ._notices import needless

Name = str | bytes


class Metadata(Backends):
    """The calls that take `ip_addr` return at once, and those for one listener keep their order.

    Each is tried for ten seconds, as a transfer is. A failure is written to standard error.
    """

    name: str
    _core: _core.NixlAgent

    def get_agent_metadata(self) -> bytes:
        """It names this process, and holds the keys to all that is registered now."""
        with translated:
            return self._core.metadata(None)

    def get_partial_agent_metadata(
        self, descs: nixlRegDList, inc_conn_info: bool = False, backends: Sequence[str] = ()
    ) -> bytes:
        """With the keys to these registrations alone. Whoever adds it keeps those it knew."""
        self._check_backends(backends)
        if not inc_conn_info:
            needless("inc_conn_info=False", "all metadata has the agent's address")
        with translated:
            return self._core.metadata(nixlRegDList._of(descs, None)._rows)

    def add_remote_agent(self, metadata: bytes) -> bytes:
        """Returns its name. One that has restarted under the same name must be removed first."""
        with translated_from_a_peer:
            return self._core.add_peer(memoryview(metadata).tobytes())

    def remove_remote_agent(self, agent: Name) -> bool:
        """What was prepared for it can no longer be started. False if it was not known."""
        if agent == self.name or isinstance(self.name, str) and agent == self.name.encode():
            raise nixlInvalidParamError("an agent cannot remove itself")
        with translated:
            return self._core.remove_peer(agent)

    def send_local_metadata(self, ip_addr: str = "", port: int = DEFAULT_COMM_PORT) -> None:
        """Has the agent that listens there add this one."""
        with translated:
            self._core.send_metadata(_listener(ip_addr, port), self.get_agent_metadata())

    def send_partial_agent_metadata(
        self,
        descs: nixlRegDList,
        inc_conn_info: bool = False,
        backends: Sequence[str] = (),
        ip_addr: str = "",
        port: int = DEFAULT_COMM_PORT,
        label: str = "",
    ) -> None:
        """The same, with `get_partial_agent_metadata`."""
        listener = _listener(ip_addr, port, label)
        metadata = self.get_partial_agent_metadata(descs, inc_conn_info, backends)
        with translated:
            self._core.send_metadata(listener, metadata)

    def fetch_remote_metadata(
        self, remote_agent: Name, ip_addr: str = "", port: int = DEFAULT_COMM_PORT, label: str = ""
    ) -> None:
        """Adds the agent that listens there, if it has that name. Ask `check_remote_metadata`."""
        with translated:
            self._core.fetch_metadata(_listener(ip_addr, port, label), remote_agent)

    def invalidate_local_metadata(self, ip_addr: str = "", port: int = DEFAULT_COMM_PORT) -> None:
        """Has the agent that listens there remove this one."""
        with translated:
            self._core.invalidate_metadata(_listener(ip_addr, port))


def _listener(host: str, port: int, label: str = "") -> str:
    if not host:
        raise nixlNotSupportedError(
            "Stile has no central store of metadata: give the ip_addr and port of an agent with "
            "enable_listen_thread, or carry get_agent_metadata() yourself"
        )
    if label:
        needless("label", "as in NIXL, it is only for a central store")
    return f"[{host.strip('[]')}]:{port}" if ":" in host else f"{host}:{port}"
