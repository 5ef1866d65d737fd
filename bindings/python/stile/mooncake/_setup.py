"""From the arguments of `initialize()`, and STILE_CONFIG, to a node and a registry."""

import dataclasses
import os

from .. import Config, InvalidArgument, Node, SystemFailure
from ._etcd import Etcd

_NO_METADATA_SERVER = "P2PHANDSHAKE"
# Mooncake's callers know of no full queue. A place in it costs nothing until it is used.
_QUEUE_DEPTH = 1 << 32


def start_node(local_hostname: str) -> Node:
    """Listens on the port in `local_hostname` if there is one and it is free, else on any."""
    file = os.environ.get("STILE_CONFIG")
    config = dataclasses.replace(Config.load(file) if file else Config(), queue_depth=_QUEUE_DEPTH)
    if config.lanes != Config().lanes:
        return Node(config)

    def on(host_port: str) -> Node:
        try:
            return Node(dataclasses.replace(config, lanes=Config.on_host(host_port).lanes))
        except InvalidArgument as error:
            raise InvalidArgument(f"{error} (STILE_CONFIG names the file of settings)") from None

    host, port = _split(local_hostname)
    try:
        return on(f"{host}:{port or 0}")
    except SystemFailure:
        return on(f"{host}:0")


def open_etcd(metadata_server: str) -> Etcd | None:
    if metadata_server == _NO_METADATA_SERVER:
        return None
    scheme, _, members = metadata_server.rpartition("://")
    if scheme not in ("", "etcd"):
        raise InvalidArgument(
            f"the metadata server must be {_NO_METADATA_SERVER} or etcd://HOST:PORT, "
            f"not {metadata_server}"
        )
    return Etcd(members.replace(";", ",").split(","))


def _split(name: str) -> tuple[str, str]:
    if name.count(":") > 1 and not name.startswith("["):
        return f"[{name}]", ""
    if ":" not in name or name.endswith("]"):
        return name, ""
    host, _, port = name.rpartition(":")
    return host, port
