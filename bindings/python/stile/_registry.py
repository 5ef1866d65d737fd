"""Nodes by name, kept in etcd."""

from __future__ import annotations

import time
from collections.abc import Callable, Sequence

from . import _core, _waiting
from ._config import Path
from ._endpoint import Endpoint
from ._errors import Error, NotFound, OutcomeUnknown, SystemFailure
from ._node import Node
from ._services import Service
from ._values import Address, expect


class NameClaim(Service[_core.NameClaim]):
    """A node's hold on a name, renewed in the background. Closing it withdraws the name."""

    @property
    def error(self) -> Error | None:
        """How the last renewal failed, if it did.

        SystemFailure means that etcd is away, and AccessDenied that another node has the name.
        """
        return self._core.error()


class Registry:
    """Finds nodes by name. `endpoints` are the "host:port" or URLs of one etcd cluster.

    A name outlives a dead node by `lease_s`. `timeout` is for one request to one member, and the
    PEM files are for TLS. Every call waits for etcd, and raises SystemFailure if no member
    answers. Operations between nodes never wait for it.
    """

    def __init__(
        self,
        endpoints: Sequence[str],
        *,
        prefix: str = "/stile/",
        lease_s: int = 10,
        timeout: float = 2,
        ca_file: Path = "",
        cert_file: Path = "",
        key_file: Path = "",
    ):
        self._core = _core.Registry(
            endpoints, prefix, lease_s, round(timeout * 1e3), ca_file, cert_file, key_file
        )

    def claim(self, node: Node, name: str) -> NameClaim:
        """Registers the node's address. Raises AccessDenied if a living node has the name."""
        return NameClaim(node, self._core.claim(expect(Node, node)._core, expect(str, name)))

    def find(self, name: str) -> Address:
        """The address registered now, or NotFound. Its node may just have died."""
        return Address(self._core.find(expect(str, name)))

    def wait_for(self, name: str, timeout: float | None = None) -> Address:
        """Tries `find()` until it succeeds. After `timeout` seconds, raises the last error."""
        return _keep_trying(lambda: self.find(name), timeout)

    def connect(self, node: Node, name: str, timeout: float | None = 0) -> Endpoint:
        """As `wait_for()`, but the named node must also answer. Then connects `node` to it."""
        expect(Node, node)

        def answering() -> Address:
            address = self.find(name)
            node.published(address)
            return address

        return node.connect(_keep_trying(answering, timeout))

    def list(self) -> dict[str, Address]:
        """Every name under the prefix, as they were at one moment."""
        return {name: Address(text) for name, text in self._core.list().items()}


def _keep_trying(attempt: Callable[[], Address], timeout: float | None) -> Address:
    outcome: Address | Error = NotFound()

    def succeeds(pause_s: float) -> bool:
        nonlocal outcome
        try:
            outcome = attempt()
        except (NotFound, SystemFailure, OutcomeUnknown) as error:
            outcome = error
            time.sleep(pause_s)
        return isinstance(outcome, Address)

    _waiting.block(succeeds, timeout)
    if isinstance(outcome, Address):
        return outcome
    try:
        raise outcome
    finally:
        del outcome  # Its traceback has this frame: a cycle, which would keep the caller's too.
