"""A Mooncake sender is killed while the network holds its write. The receiver refills the page."""

from conftest import spawn  # noqa: F401
from engines import PAGE, Far
from mooncake_senders_test import ONES, held  # noqa: F401
from support import StillOpen, eventually


def test_a_dead_senders_write_spares_what_its_receiver_then_puts_there(held, spawn):  # noqa: F811
    (far, relay), sender = held, Far(spawn).register()
    assert sender.process.call("write_bytes_to_buffer", sender.base, ONES, PAGE) == 0
    assert sender.process.call("transfer_submit_write", far.name, sender.base, far.base, PAGE) > 0
    eventually(lambda: relay.holds)
    sender.process.kill()
    assert far.process.call("write_bytes_to_buffer", far.base, bytes(PAGE), PAGE) == 0
    relay.deliver()
    if far.read(0, PAGE) == ONES:
        raise StillOpen("a dead sender's write overwrote the receiver's own bytes")
