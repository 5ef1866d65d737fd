"""From the arguments of `initialize()`, and STILE_CONFIG, to a node and a registry."""

import dataclasses
import os
import tomllib
from pathlib import Path
from typing import NamedTuple

from .. import Config, InvalidArgument, Node, Registry, SystemFailure

_NO_METADATA_SERVER = "P2PHANDSHAKE"
# Mooncake's callers know of no full queue. A place in it costs nothing until it is used.
_QUEUE_DEPTH = 1 << 32
# Transfers ride out an outage of etcd that is shorter, and `initialize` waits for longer.
_NAME_LEASE_S = 10
_SHORTEST_NAME_LEASE_S, _LONGEST_NAME_LEASE_S = 3, 24 * 3600
# An engine's entry in etcd lasts as long as its name lease, and at least so long.
_ENTRY_LEASE_S = 10


class Etcd(NamedTuple):
    registry: Registry
    lease_s: int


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
    endpoints, lease_s = members.replace(";", ",").split(","), _name_lease_s()
    return Etcd(Registry(endpoints, lease_s=max(lease_s, _ENTRY_LEASE_S)), lease_s)


def _name_lease_s() -> int:
    if not (file := os.environ.get("STILE_CONFIG")):
        return _NAME_LEASE_S
    Config.load(file)  # It says what is wrong with a file that cannot be parsed.
    settings = tomllib.loads(Path(file).read_text("utf-8-sig")).get("mooncake", {})
    lease_s = settings.pop("name_lease_s", _NAME_LEASE_S)
    if settings:
        raise InvalidArgument(f"{file}: [mooncake] has only name_lease_s, not {min(settings)}")
    if type(lease_s) is not int or not _SHORTEST_NAME_LEASE_S <= lease_s <= _LONGEST_NAME_LEASE_S:
        raise InvalidArgument(
            f"{file}: name_lease_s must be a whole number from {_SHORTEST_NAME_LEASE_S} to "
            f"{_LONGEST_NAME_LEASE_S}"
        )
    return lease_s


def _split(name: str) -> tuple[str, str]:
    if name.count(":") > 1 and not name.startswith("["):
        return f"[{name}]", ""
    if ":" not in name or name.endswith("]"):
        return name, ""
    host, _, port = name.rpartition(":")
    return host, port
