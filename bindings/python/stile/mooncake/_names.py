"""Hosts and ports, in every way that Mooncake lets them be written."""

from __future__ import annotations

import ipaddress
import re

from .. import Address, Node, _core

_DEFAULT_PORT = 12001  # Mooncake's.
_LOOPBACK_FOR = {"0.0.0.0": "127.0.0.1", "[::]": "[::1]"}
# A tag goes before the five digits of a port, and the whole fits a signed 32-bit integer.
_TAGS, _TAG_UNIT = 20_000, 100_000
# An engine publishes this if its port was given to it, so that it succeeds whoever had that port.
FIXED_PORT = "mooncake.fixed_port"


def tag_of(incarnation: int) -> int:
    """It tells a process from nearly all others that have had its port."""
    return incarnation % _TAGS + 1


def tagged(port: int, incarnation: int) -> int:
    return tag_of(incarnation) * _TAG_UNIT + port % _TAG_UNIT


def untagged(name: str) -> tuple[str, int | None]:
    """The name with its real port, and the tag if it had one."""
    if not (parts := re.fullmatch(r"(.*):([1-9][0-9]{5,9})", name)):
        return name, None
    tag, port = divmod(int(parts[2]), _TAG_UNIT)
    return f"{parts[1]}:{port}", tag


def split(name: str, *, needs_port: bool = False) -> tuple[str, int | None]:
    """The host, with brackets if it is an IPv6 address, and the port if there is a valid one.

    "fd00::2:7000" is one address, unless the name `needs_port`.
    """
    host, colon, port = name.rpartition(":")
    has_port = port.isascii() and port.isdecimal() and len(port) <= 5 and int(port) < 1 << 16
    if (whole := _ipv6(name)) and not (needs_port and has_port and _ipv6(host)):
        return whole, None
    if not colon:
        return name, None
    return _ipv6(host) or host, int(port) if has_port else None


def locate(node: Node, name: str) -> Address:
    """The lanes of whichever node has that host and port."""
    if "," in name or "@" in name:  # One of Stile's own addresses.
        return node.resolve(name)
    host, port = split(name, needs_port=True)
    socket = _core.resolve_socket(f"{_LOOPBACK_FOR.get(host, host)}:{port or _DEFAULT_PORT}")
    address, (host, port) = node.resolve(socket), split(socket)
    lanes = [split(lane.lstrip("+")) for lane in address.lanes]
    if lanes[0][1] != port or len({its_host for its_host, _ in lanes}) > 1:
        return address
    # One that listens everywhere has had to guess which address to advertise. The caller knows.
    return Address(address.text.replace(f"{lanes[0][0]}:", f"{host}:"))


def is_loopback(host: str) -> bool:
    """Of a numeric one."""
    return host.startswith("127.") or host == "[::1]"


def _ipv6(text: str) -> str | None:
    if ":" in text.partition("%")[2]:  # A port follows the zone.
        return None
    try:
        address = ipaddress.IPv6Address(text[1:-1] if text[:1] + text[-1:] == "[]" else text)
    except ValueError:
        return None
    # Only a link-local address needs its zone, and the core says why it takes none.
    return f"[{address if address.is_link_local else ipaddress.IPv6Address(address.packed)}]"
