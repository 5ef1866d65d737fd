"""From the arguments of `initialize()`, and the environment, to a node and a registry."""

import contextlib
import dataclasses
import errno
import itertools
import logging
import os
import re
import tomllib
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from .. import Config, InvalidArgument, Node, Registry, SystemFailure, _core
from . import _fresh_port, _names

log = logging.getLogger("stile.mooncake")

_NO_METADATA_SERVER = "P2PHANDSHAKE"
_ETCD_PORT = 2379
_MOST_PORTS_TRIED = 64
_WILDCARDS = "0.0.0.0", "[::]"
# Transfers ride out an outage of etcd that is shorter, and `initialize` waits for longer.
_NAME_LEASE_S = 10
_SHORTEST_NAME_LEASE_S, _LONGEST_NAME_LEASE_S = 3, 24 * 3600
# An engine's entry in etcd lasts as long as its name lease, and at least so long.
_ENTRY_LEASE_S = 10
# Mooncake's: with no MC_TRANSFER_TIMEOUT, and with one that it cannot use.
_TIMEOUT_S, _FALLBACK_TIMEOUT_S = 30, 5
_SHORTEST_TIMEOUT_S, _LONGEST_TIMEOUT_S = 2, 1 << 31


class Etcd(NamedTuple):
    registry: Registry
    lease_s: int
    is_remote: bool


def start_node(local_hostname: str, etcd: Etcd | None, cards: str) -> Node:
    """Listens on that host if it can, and otherwise, as Mooncake always does, on every address."""
    host, port = _host_and_port(local_hostname)
    config = Config.from_environment()
    if _has_lanes(config):
        config = dataclasses.replace(config, cards=config.cards or cards)
        return _start_configured(config, host, port, etcd)
    if not port and etcd is None and not config.ports:
        port = _fresh_port.choose()
    if not host or (host == "localhost" and etcd and etcd.is_remote):
        host = _everywhere()
    try:
        _core.resolve_socket(f"{host}:0")
    except InvalidArgument as error:
        node = _start_everywhere(config, port, error)
    else:
        try:
            node = _start_on(host, port)
        except SystemFailure as error:
            if os.strerror(errno.EADDRNOTAVAIL) not in str(error):
                raise
            node = _start_everywhere(config, port, error)
    first_lane = node.address.lanes[0]
    if _names.is_loopback(_names.split(first_lane)[0]) and not _means_loopback(host):
        line = "%s is served on loopback alone, at %s: other machines need a cluster key and a card"
        log.warning(line, local_hostname, first_lane)
    return node


def port_for_peers(node: Node, local_hostname: str, in_etcd: bool) -> int:
    """Engines join it to the host that they gave us, so it is that of a lane on that host.

    If it is a fixed one, the node publishes that.
    """
    lanes = [(host, port or 0) for host, port in map(_names.split, node.address.lanes)]
    config, port = Config.from_environment(), lanes[0][1]
    if in_etcd:
        return port
    if _has_lanes(config) and (named := _address_of(_names.untagged(local_hostname)[0])):
        if ports := [its_port for host, its_port in lanes if host == named]:
            port = ports[0]
        elif _address_of(config.lanes[0].listen) != "":
            line = "no lane is at %s, so peers that call this engine by that host cannot reach it"
            log.warning(line, named)
    elif others := {host for host, _ in lanes} - {host for host, its in lanes if its == port}:
        line = "no lane at %s has port %d, so peers cannot reach this engine by that host"
        log.warning(line, " or ".join(sorted(others)), port)
    is_fixed = not config.ports and port in _given_ports(config, local_hostname)
    if is_fixed:
        node.publish(_names.FIXED_PORT, str(port))
    # Such ports soon pass from one process to another, whose name must not be the same.
    return _names.tagged(port, node.address.incarnation) if is_fixed or config.ports else port


def _host_and_port(local_hostname: str) -> tuple[str, int | None]:
    """A program may start an engine under the name that an earlier one gave out."""
    return _names.split(_names.untagged(local_hostname)[0])


def _given_ports(config: Config, local_hostname: str) -> set[int]:
    sockets = [it for lane in config.lanes for it in (lane.listen, lane.advertise or "")]
    in_settings = {int(port) for it in sockets if (port := it.rpartition(":")[2]).isdecimal()}
    return in_settings | {_host_and_port(local_hostname)[1] or 0}


def _address_of(name: str) -> str | None:
    """Empty for a wildcard, and None for what does not resolve."""
    try:
        host = _names.split(_core.resolve_socket(f"{_names.split(name)[0]}:0"))[0]
    except InvalidArgument:
        return None
    return "" if host in _WILDCARDS else host


def _start(config: Config) -> Node:
    try:
        return Node(config)
    except InvalidArgument as error:
        raise InvalidArgument(f"{error} (set STILE_KEY_FILE, or STILE_CONFIG)") from None


def _has_lanes(config: Config) -> bool:
    """Whether the environment gave them, though they may be the defaults. No host moves those."""
    defaults = Config().lanes
    return config.lanes != defaults or Config.from_environment("127.0.0.1:1").lanes == defaults


def _start_configured(config: Config, host: str, port: int | None, etcd: Etcd | None) -> Node:
    """Peers join one port to whichever of its hosts they know, so each card gets that port."""
    for each in itertools.islice(_ports_to_try(config, host, port, etcd), _MOST_PORTS_TRIED):
        with contextlib.suppress(SystemFailure):
            return _start(_with_port(config, each))
    return _start(config)


def _ports_to_try(config: Config, host: str, port: int | None, etcd: Etcd | None) -> Iterator[int]:
    bounds = [int(digits) for digits in re.findall("[0-9]{1,5}", config.ports)]
    allowed = range(bounds[0], bounds[-1] + 1) if bounds else range(1, 1 << 16)
    if port and port in allowed:
        yield port
    if etcd is None and not bounds and (fresh := _fresh_port.choose()):
        yield fresh
    elif etcd is None and bounds and not _address_of(host):
        yield from _fresh_port.free_among(allowed)


def _with_port(config: Config, port: int) -> Config:
    """It is for the first lane of each card, unless that has a port."""
    lanes, cards = [], set()
    for lane in config.lanes:
        card, _, its_port = lane.listen.rpartition(":")
        is_first = card not in cards or ("/" in card and "%" not in card)  # These take one each.
        cards.add(card)
        listen = f"{card}:{port}" if is_first and its_port == "0" else lane.listen
        lanes.append(dataclasses.replace(lane, listen=listen))
    return dataclasses.replace(config, lanes=tuple(lanes))


def _start_on(host: str, port: int | None) -> Node:
    """On that port if it is free, else on any."""
    try:
        return _start(Config.from_environment(f"{host}:{port or 0}"))
    except SystemFailure:
        return _start(Config.from_environment(f"{host}:0"))


def _start_everywhere(config: Config, port: int | None, error: Exception) -> Node:
    if config.insecure:  # A mistyped host must not open the memory to every network.
        raise error
    node = _start_on(_everywhere(), port)
    log.warning("%s; listening at %s instead", str(error), node.address.lanes[0])
    return node


def _everywhere() -> str:
    def has_card(wildcard: str) -> bool:
        return not _names.is_loopback(_names.split(Config.on_host(wildcard).lanes[0].advertise)[0])

    return next(filter(has_card, _WILDCARDS), "0.0.0.0")


def _means_loopback(host: str) -> bool:
    return host == "localhost" or _names.is_loopback(host)


def timeout_s() -> int:
    """For how long a peer may be silent."""
    if (text := os.environ.get("MC_TRANSFER_TIMEOUT")) is None:
        return _TIMEOUT_S
    digits = re.match(r"\s*\+?([0-9]{1,20})", text)
    if digits and int(digits[1]) >= _SHORTEST_TIMEOUT_S:
        return min(int(digits[1]), _LONGEST_TIMEOUT_S)
    line = "MC_TRANSFER_TIMEOUT must be %d seconds or more, not %r; using %d"
    log.warning(line, _SHORTEST_TIMEOUT_S, text, _FALLBACK_TIMEOUT_S)
    return _FALLBACK_TIMEOUT_S


def open_etcd(metadata_server: str) -> Etcd | None:
    if metadata_server == _NO_METADATA_SERVER:
        return None
    if "://" in metadata_server and not metadata_server.startswith("etcd://"):
        raise InvalidArgument(
            f"the metadata server must be {_NO_METADATA_SERVER} or etcd://HOST:PORT, "
            f"not {metadata_server}"
        )
    members = metadata_server.replace("etcd://", "").replace(";", ",").split(",")
    parts = [member.strip().rpartition("://") for member in members if member.strip()]
    sockets = [_names.split(socket.rstrip("/"), needs_port=True) for *_, socket in parts]
    endpoints = [
        f"{scheme}{mark}{host}:{port or _ETCD_PORT}"
        for (scheme, mark, _), (host, port) in zip(parts, sockets, strict=True)
    ]
    lease_s, is_remote = _name_lease_s(), not all(_means_loopback(host) for host, _ in sockets)
    return Etcd(Registry(endpoints, lease_s=max(lease_s, _ENTRY_LEASE_S)), lease_s, is_remote)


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
