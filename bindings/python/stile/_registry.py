"""Nodes by name, kept in etcd."""

from __future__ import annotations

import math
from collections.abc import Sequence

from . import _core
from ._closing import Owner
from ._config import Path
from ._endpoint import Endpoint
from ._errors import Error, InvalidArgument
from ._node import Node
from ._services import Service
from ._values import Address, expect


class NameClaim(Service[_core.NameClaim]):
    """A node's hold on a name, renewed in the background. Closing it withdraws the name."""

    @property
    def error(self) -> Error | None:
        """How the last renewal failed, if it did.

        SystemFailure means that etcd is away, and AccessDenied that another node has the name.
        To have it again, claim it afresh.
        """
        return self._core.error()


class Registry(Owner):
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
        return Address(self._core.wait_for(expect(str, name), _seconds(timeout)))

    def connect(self, node: Node, name: str, timeout: float | None = 0) -> Endpoint:
        """As `wait_for()`, but the named node must also answer. Then connects `node` to it.

        The endpoint never reaches a node that has not claimed the name. TryAgain means that the
        node has been out of touch with etcd, and is not yet sure that it still has it.
        """
        core = expect(Node, node)._core
        made, peer = self._core.connect(core, expect(str, name), _seconds(timeout))
        return Endpoint(node, Address(peer), made)

    def list(self) -> dict[str, Address]:
        """Every name under the prefix, as they were at one moment."""
        return {name: Address(text) for name, text in self._core.list().items()}


def _seconds(timeout: float | None) -> float:
    forever_s = 1e9
    if timeout is not None and math.isnan(timeout):
        raise InvalidArgument("a timeout must be a number of seconds, or None")
    return forever_s if timeout is None else min(max(timeout, 0), forever_s)
