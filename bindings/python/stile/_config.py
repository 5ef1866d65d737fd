"""A node's settings. docs/agent.md explains each."""

from __future__ import annotations

import enum
import os
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any, TypeAlias

from . import _core
from ._values import expect

Path: TypeAlias = "str | os.PathLike[str]"

_DEFAULTS = _core.Config()
_PLAIN_SETTINGS = (
    "insecure",
    "encrypt",
    "io_threads",
    "busy_poll_us",
    "streams",
    "queue_depth",
    "max_connections",
    "max_queue_pairs",
    "movers",
    "ports",
    "cards",
    "dscp_urgent",
    "dscp_normal",
    "dscp_bulk",
)


@dataclass(frozen=True, slots=True)
class ClusterKey:
    """The 32-byte secret that the nodes of one cluster share."""

    secret: bytes = field(repr=False)
    # The `key_file` that a Config took it from. It goes with the Config to other processes.
    _file: Path | None = field(default=None, repr=False, compare=False)

    @staticmethod
    def generate() -> ClusterKey:
        """Draws a new key."""
        return ClusterKey(_core.generate_key())

    @staticmethod
    def load(file: Path) -> ClusterKey:
        """Reads a file that `save()` or `stile keygen` wrote."""
        return ClusterKey(_core.load_key(file))

    @property
    def id(self) -> str:
        """Eight hexadecimal digits of its hash, as in `Snapshot.keys`. They are no secret."""
        return key_to_core(self).id()

    def save(self, file: Path) -> None:
        """Creates the file, readable by its owner alone. Never overwrites one."""
        if b"\0" in os.fsencode(file):  # The core's own refusal would print the secret.
            raise ValueError("a file's name cannot have a null byte")
        _core.save_key(self.secret, os.fspath(file))


@dataclass(frozen=True, slots=True)
class Lane:
    """Where one lane listens: "host:port", "%interface:port" or "subnet/bits:port".

    Port 0 picks a free one. `advertise` is what peers should dial, if not that. A `fallback`
    carries data only while no other lane is known to deliver it. `cores`, such as "0-7,16-23", are
    those that may move its bytes; by default, those of its card's NUMA node. `rdma` is "auto" or
    a device, as in docs/rdma.md.
    """

    listen: str
    advertise: str = ""
    fallback: bool = False
    cores: str = ""
    rdma: str = ""


class ZeroCopy(enum.Enum):
    """Ignored, since no page is lent to the kernel any more. Movers do what this was for."""

    AUTOMATIC = 0
    NEVER = 1
    ALWAYS = 2


def _lanes_of(config: _core.Config) -> tuple[Lane, ...]:
    return tuple(
        Lane(at.listen, at.advertise, at.fallback, at.cores, at.rdma) for at in config.lanes
    )


@dataclass(frozen=True, slots=True, kw_only=True)
class Config:
    """Read once, when a node starts. By default there are four lanes on loopback.

    Listening anywhere else needs a `key`, or `insecure`. Zero `io_threads`, `streams` or
    `max_connections` leaves the choice to Stile. `streams` is how many connections an endpoint has
    on each fabric lane while a backlog lasts. `queue_depth` is how much one endpoint may have
    outstanding, besides one batch that is longer than that. With a key, fallback lanes beyond
    loopback are encrypted; with `encrypt`, all lanes are.

    `dscp_urgent`, `dscp_normal` and `dscp_bulk` mark what it sends for each priority.

    With `movers`, a peer of the same user on this host reads long puts and gets straight from this
    process's memory.

    Ranks that share a host can share its `ports`, such as "7000-7063", and each prefer its `cards`.

    A `key_file` has a key on each line. The node dials with the first, accepts them all, and
    follows the file as it changes. A `key` that did not come from the file overrides it. With
    neither, it is the file that STILE_KEY_FILE names, if any.
    """

    lanes: Sequence[Lane] = _lanes_of(_DEFAULTS)
    key: ClusterKey | None = None
    key_file: Path | None = field(default=None, compare=False)
    insecure: bool = _DEFAULTS.insecure
    encrypt: bool = _DEFAULTS.encrypt
    io_threads: int = _DEFAULTS.io_threads
    busy_poll_us: int = _DEFAULTS.busy_poll_us
    streams: int = _DEFAULTS.streams
    zero_copy: ZeroCopy = ZeroCopy(_DEFAULTS.zero_copy)
    queue_depth: int = _DEFAULTS.queue_depth
    max_connections: int = _DEFAULTS.max_connections
    max_queue_pairs: int = _DEFAULTS.max_queue_pairs
    movers: bool = _DEFAULTS.movers
    ports: str = ""
    cards: str = ""
    dscp_urgent: int = _DEFAULTS.dscp_urgent
    dscp_normal: int = _DEFAULTS.dscp_normal
    dscp_bulk: int = _DEFAULTS.dscp_bulk

    @staticmethod
    def on_host(host_port: str, **settings: Any) -> Config:
        """All four lanes on "host" or "host:port", with any other `settings`.

        The first lane gets the port. Peers learn the others from `Node.resolve()`.
        """
        return Config(lanes=_lanes_of(_core.Config.on_host(expect(str, host_port))), **settings)

    @staticmethod
    def from_environment(host_port: str = "") -> Config:
        """The file that STILE_CONFIG names, with STILE_KEY_FILE's key unless it has one.

        Unless it has lanes, they are on STILE_HOST, or else on `host_port`, or else on loopback.
        """
        return _from_core(_core.Config.from_environment(expect(str, host_port)))

    @staticmethod
    def parse(toml: str, directory: Path = "") -> Config:
        """Reads TOML. A relative `key_file` is taken from `directory`."""
        return _from_core(_core.Config.parse(expect(str, toml), directory))

    @staticmethod
    def load(file: Path) -> Config:
        """Reads a TOML file, the same that `stile agent` takes."""
        return _from_core(_core.Config.load(file))


def _from_core(config: _core.Config) -> Config:
    return Config(
        lanes=_lanes_of(config),
        key=ClusterKey(config.key, config.key_file) if config.key else None,
        key_file=config.key_file,
        zero_copy=ZeroCopy(config.zero_copy),
        **{name: getattr(config, name) for name in _PLAIN_SETTINGS},
    )


def key_to_core(key: ClusterKey) -> _core.Key:
    return _core.Key(expect(bytes, expect(ClusterKey, key).secret))


def to_core(config: Config) -> _core.Config:
    expect(Config, config)
    result = _core.Config()
    lanes = [expect(Lane, lane) for lane in config.lanes]
    result.lanes = [
        _core.Lane(at.listen, at.advertise, at.fallback, at.cores, at.rdma) for at in lanes
    ]
    result.zero_copy = expect(ZeroCopy, config.zero_copy).value
    if config.key is not None:
        result.key = expect(bytes, expect(ClusterKey, config.key).secret)
    if config.key_file is not None:
        result.key_file = config.key_file
        if config.key is not None and config.key._file == config.key_file:
            result.note_key_is_from_file()  # Perhaps by the process that pickled it.
    for name in _PLAIN_SETTINGS:
        setattr(result, name, getattr(config, name))
    return result
