#!/usr/bin/python3
"""Runs four nodes under load and real faults, keeps their history, and judges it."""

import argparse
import itertools
import os
import random
import shutil
import sys
import time
from pathlib import Path

import checker
from checker.verdict import SKIPPED
from driver import congestion, damage, saturation
from driver.cluster import Cluster
from driver.direct import Direct
from driver.episodes import Episodes, sleep_ms
from driver.mishaps import Damage, Mishaps
from driver.network import NODES, Network, Unavailable
from driver.one_host import OneHost
from driver.rails import Rails
from driver.wide import Wide

FULL_LOAD_CORES = 8
# Trains never pause. At this, all the other work takes about a third of a shaped link.
CONGESTED_SLOWDOWN = 12
# The same, for the work that goes on beside a wide train. That needs the cores.
WIDE_SLOWDOWN = 8
# And beside a crowd. The saturated thread must have a core to itself, or its delays are excused.
SATURATED_SLOWDOWN = 8
# Half of what an emulated guest of four cores carries with no faults (journal/rdma-lanes.md).
RDMA_SLOWDOWN = 100
# That guest counts time in instructions, and so seems faster.
DIRECT_SLOWDOWN = 40
RDMA_WARM_UP_S = 15  # The emulator translates code as it first runs.


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("client", type=Path, help="the stile-history-client program")
    parser.add_argument("directory", type=Path, help="where the history goes, replacing any other")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=0, help="go on dealing faults this long")
    parser.add_argument("--slowdown", type=float, default=1, help="lighten the load by this factor")
    parser.add_argument(
        "--untimed", action="store_true", help="for TSan: leave out the rules that measure time"
    )
    parser.add_argument(
        "--omit-fences", action="store_true", help="the control: passes if order is seen to break"
    )
    mode = parser.add_mutually_exclusive_group()
    mode.add_argument(
        "--congested", action="store_true", help="shape the links, and overload them with trains"
    )
    mode.add_argument(
        "--wide", action="store_true", help="give the nodes threads, and strike extra streams"
    )
    mode.add_argument(
        "--saturated", action="store_true", help="leave one node's only I/O thread no time to spare"
    )
    mode.add_argument("--rdma", action="store_true", help="in ./dev rdma: the fabric is Soft-RoCE")
    mode.add_argument(
        "--one-host", action="store_true", help="the nodes share a host, and so use movers"
    )
    parser.add_argument("--direct", action="store_true", help="with --rdma: the cards READ")
    parser.add_argument(
        "--no-faults", action="store_true", help="with --rdma: to see what load the guest carries"
    )
    parser.add_argument(
        "--whole-crowd", action="store_true", help="with --saturated: whatever the slowdown"
    )
    parser.add_argument(
        "--batch", type=int, help="with --saturated: this many puts in a batch, on any machine"
    )
    return parser.parse_args()


def deal(episodes, cluster, deck, seconds, before_each=lambda: None):
    """Plays one whole deck, and then more until the time is up."""
    end = time.monotonic() + seconds
    more = itertools.chain.from_iterable(iter(episodes.deck, None))
    for episode in itertools.chain(
        deck, itertools.takewhile(lambda _: time.monotonic() < end, more)
    ):
        episodes.flap()
        if not cluster.all_alive():
            return
        before_each()
        episode()
    episodes.flap()


def play(options, network, cluster):
    """Growth is measured only over the first part, where like is compared with like."""
    episodes = Episodes(network, cluster, options.seed)
    deck = [episodes.flap] * 4 if options.omit_fences else episodes.deck()
    deal(episodes, cluster, deck, options.seconds, cluster.measure)
    for part in [] if options.omit_fences else [Mishaps, Damage]:
        episodes = part(network, cluster, options.seed)
        deal(episodes, cluster, episodes.deck(), options.seconds / 4)


def play_congested(options, network, cluster):
    """The shortest run has no time for what follows the deck."""
    episodes = congestion.Congestion(network, cluster, options.seed)
    deal(episodes, cluster, episodes.deck(short=not options.seconds), options.seconds)
    if options.seconds and cluster.all_alive():
        episodes.siege()
        deal(episodes, cluster, [episodes.mute_a_sender] * 4, 0)


def play_wide(options, network, cluster):
    episodes = Wide(network, cluster, options.seed)
    end = time.monotonic() + options.seconds

    def decks():
        yield episodes.first_deck() + episodes.deck()
        while time.monotonic() < end:
            yield episodes.deck()
        yield episodes.last_deck()

    for episode in itertools.chain.from_iterable(decks()):
        if not cluster.all_alive():
            return
        episode()


def play_rdma(options: argparse.Namespace, network: Network, cluster: Cluster) -> None:
    """The mishaps and the damage are left out, since most pick their packets by TCP's header."""
    episodes = Episodes(network, cluster, options.seed)
    time.sleep(RDMA_WARM_UP_S)
    if options.no_faults:
        time.sleep(options.seconds)
    else:
        deal(episodes, cluster, episodes.deck(), options.seconds)


def play_direct(options: argparse.Namespace, network: Rails, cluster: Cluster) -> None:
    """Given time, the usual episodes follow its own."""
    direct = Direct(network, cluster, options.seed)
    for episode in direct.own_deck():
        if cluster.all_alive():
            episode()
    if options.seconds:
        deal(direct, cluster, direct.deck(), options.seconds)


def play_on_one_host(options: argparse.Namespace, network: Network, cluster: Cluster) -> None:
    """No node has a card of its own to lose. A pause or a kill is all that strikes a pull."""
    episodes = Episodes(network, cluster, options.seed, has_cards=False)
    deal(episodes, cluster, episodes.deck(), options.seconds)


def crowd_of(options):
    return saturation.crowd(1 if options.whole_crowd else options.slowdown)


def play_saturated(options, network, cluster):
    episodes = saturation.Saturation(network, cluster, options.seed)
    sleep_ms(saturation.GATHERING_MS)
    puts = options.batch or episodes.size_batches(crowd_of(options))
    cluster.record("sizing", puts=puts)
    episodes.calm()
    episodes.calm()
    deal(episodes, cluster, episodes.deck(), options.seconds)


def record(options, network, scratch):
    # A machine that cannot keep up excuses so much time that the deadlines mean nothing.
    cores = len(os.sched_getaffinity(0))
    slowdown = options.slowdown * max(1, FULL_LOAD_CORES / cores)
    if options.congested:
        slowdown = max(slowdown, CONGESTED_SLOWDOWN)
    if options.wide:
        slowdown = max(slowdown, WIDE_SLOWDOWN)
    if options.saturated:
        slowdown = max(slowdown, SATURATED_SLOWDOWN)
    if options.rdma:
        slowdown = max(slowdown, DIRECT_SLOWDOWN if options.direct else RDMA_SLOWDOWN)
    print(f"On {cores} cores, with a slowdown of {slowdown:g}", flush=True)
    command = [options.client, "--seed", str(options.seed), "--slowdown", str(slowdown)]
    command += ["--omit-fences"] * options.omit_fences + ["--congested"] * options.congested
    command += ["--wide"] * options.wide + ["--rdma"] * options.rdma
    command += ["--direct"] * options.direct
    if options.saturated:
        command += ["--crowd", str(crowd_of(options))]
    cluster = Cluster(command, scratch)
    try:
        if options.untimed:
            cluster.record("untimed")
        if options.congested:
            cluster.record("shaping")
        elif options.wide:
            cluster.record("widening", cores=cores)
        elif options.saturated:
            cluster.record("saturation")
            cluster.announce("batch", options.batch or saturation.FIRST_BATCH)
        elif options.rdma:
            cluster.record("direct" if options.direct else "rdma")
        elif options.one_host:
            cluster.record("one_host")
        else:
            counted, received = damage.rehearse(random.Random(options.seed))
            cluster.record("rehearsal", counted=counted, received=received)
        for node in NODES:
            cluster.start(node)
        for node in NODES:
            cluster.await_work(node)
        mode = play_wide if options.wide else play_congested if options.congested else play
        mode = play_saturated if options.saturated else play_rdma if options.rdma else mode
        mode = play_on_one_host if options.one_host else mode
        mode = play_direct if options.direct else mode
        mode(options, network, cluster)
    finally:
        cluster.finish()
        for file in itertools.chain(scratch.glob("*.jsonl"), scratch.glob("*.stderr")):
            shutil.move(file, options.directory)


def main():
    options = parse_arguments()
    # The nodes write to memory, so that a busy disk cannot pass for a slow transport.
    scratch = options.directory / "scratch"
    scratch.mkdir(parents=True, exist_ok=True)
    for pattern in ("driver.jsonl", "life-*.jsonl", "life-*.stderr"):
        for file in options.directory.glob(pattern):
            file.unlink()
    try:
        plain = Rails if options.rdma else OneHost if options.one_host else Network
        network = Network(scratch, congestion.shape) if options.congested else plain(scratch)
    except Unavailable as why:
        print(f"Skipped: {why}. This test needs root, iproute2 and nftables.")
        return SKIPPED
    print(f"Seed {options.seed}; the history goes to {options.directory}", flush=True)
    record(options, network, scratch)
    history = checker.load(options.directory)
    return checker.report_control(history) if options.omit_fences else checker.report(history)


if __name__ == "__main__":
    sys.exit(main())
