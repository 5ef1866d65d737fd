"""Keys to some pages of a region."""

import dataclasses
import gc
import weakref

import numpy as np
import pytest
import stile
from stile import Direction, Fault, Rights
from support import MIB, eventually, noise, run_program

PAGE = 4096


def test_a_grant_opens_only_its_pages_and_only_until_it_is_revoked(pair):
    page = noise(PAGE)
    with pair.region.grant([(3 * PAGE, PAGE), (PAGE, PAGE)]) as grant:
        assert dataclasses.replace(grant.handle, key=pair.region.handle.key) == pair.region.handle
        assert f"{grant.handle.key:x}" not in repr(grant)
        pair.peer.put(page, grant.handle.at(3 * PAGE)).wait()
        with pytest.raises(stile.OutOfBounds, match="grant"):
            pair.peer.put(page, grant.handle.at(PAGE + 1)).wait()
    pair.peer.reset()
    with pytest.raises(stile.BadKey):
        pair.peer.put(page, grant.handle.at(PAGE)).wait()
    assert (pair.memory[3 * PAGE : 4 * PAGE] == page).all() and not pair.memory[: 3 * PAGE].any()


def test_a_put_that_is_half_received_goes_no_further_after_a_revocation(pair):
    grant = pair.region.grant([(0, MIB)])
    pair.origin.inject(Fault.STALL, direction=Direction.SENT, after_bytes=30_000)
    put = pair.peer.put(noise(MIB), grant.handle.at(0))
    eventually(pair.memory.any)
    grant.revoke()
    pair.memory[:] = 0
    pair.origin.clear_faults()
    with pytest.raises(stile.Cancelled):
        put.wait()
    assert not pair.memory.any()


def test_120_000_ranges_may_come_as_a_list_an_iterator_or_an_array(pair):
    offsets = np.random.default_rng(1).permutation(120_000).astype(np.int32) * 32
    array = np.stack([offsets, np.full_like(offsets, 16)], axis=1)
    for value, ranges in enumerate([array, array.tolist(), ((at, 16) for at in offsets)], 1):
        with pair.region.grant(ranges) as grant:
            for at in offsets[::-997]:
                pair.peer.put(bytes([value]) * 16, grant.handle.at(at)).wait()
                assert pair.memory[at + 15] == value


def test_ranges_and_rights_that_make_no_sense_are_refused(pair):
    for outside in ((4 * MIB - 1, 2), (-1, 1), (1, -1), (2**64, 0)):
        with pytest.raises(stile.OutOfBounds, match="not inside the region"):
            pair.region.grant([(0, 1), outside])
    for no_range in (5, (1,), (1, 2, 3), (0.5, 1), "12"):
        with pytest.raises(TypeError, match="offset and length"):
            pair.region.grant([no_range])
    readable = pair.target.register(b"constant", Rights.READ)
    assert readable.grant([(0, 1)]).handle.rights == Rights.READ
    with pytest.raises(stile.InvalidArgument, match="right"):
        readable.grant([(0, 1)], Rights.WRITE)


def test_a_grant_lasts_until_it_or_its_region_is_revoked_and_is_then_let_go(pair):
    first, second = (weakref.ref(pair.region.grant([(0, 8)])) for _ in range(2))
    gc.collect()
    at = second().handle.at(0)
    first().revoke()
    pair.peer.add(at, 1).wait()
    pair.region.revoke()
    assert first() is second() is None
    with pytest.raises(stile.BadKey):
        pair.peer.add(at, 1).wait()
    with pytest.raises(stile.Closed):
        pair.region.grant([(0, 8)])
    assert pair.memory[0] == 1


def test_a_fork_leaves_its_parents_grants_alone():
    run_program(
        """
        import os, sys, stile
        node = stile.Node()
        grant = node.register(bytearray(8)).grant([(0, 8)])
        if os.fork() == 0:
            sys.exit(grant.revoke())
        assert os.wait()[1] == 0
        node.connect(node.address).put(b"x", grant.handle.at(0)).wait()
        """
    )
