#!/usr/bin/python3
"""Makes first contacts with a dozen late peers under faults, and judges the history."""

import argparse
import contextlib
import json
import os
import sys
from pathlib import Path

from checker.verdict import FAILED, MOST_EXCUSED, PASSED, SKIPPED
from contacts_check import episodes, rules
from driver.network import Network, Unavailable

# What it takes for a node to think of a full queue at all.
LEAST_LATE_PEERS = 8


def excused(events: list[rules.Event]) -> float:
    times = [contact["at_ns"] for contact in rules.of(events, "contact")]
    return float(rules.gaps(events).within(min(times), max(times)) / (max(times) - min(times)))


def judge(histories: dict[str, list[rules.Event]]) -> int:
    broken = unexercised = False
    for name, events in histories.items():
        contacts, late = rules.of(events, "contact"), rules.late_peers(events)
        failed = sum(contact["code"] != "ok" for contact in contacts)
        print(f"{name}: {len(contacts)} contacts, {failed} failed, {late} peers late")
        unexercised |= late < LEAST_LATE_PEERS
        for rule in rules.FORGERIES:
            if violations := list(rule(events)):
                broken = True
                print(f"    BROKEN {len(violations)} times: {rule.__name__}")
                print(*(f"        {each}" for each in violations[:3]), sep="\n")
    if broken:
        return FAILED
    if (share := max(map(excused, histories.values()))) > MOST_EXCUSED:
        print(f"Not judged: waits for a core excused {share:.1%} of an episode, over a tenth.")
        return SKIPPED
    with_stops = histories.get("peers_stop_behind_a_queue")
    for rule, forge in rules.FORGERIES.items():
        if with_stops and not list(rule(forge(with_stops))):
            print(f"BLIND: {rule.__name__}")
            return FAILED
    print("Too few peers were late." if unexercised else "Every rule was kept.")
    return FAILED if unexercised else PASSED


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("modules", type=Path, help="the folder that holds the package stile")
    parser.add_argument("directory", type=Path, help="where the history goes")
    parser.add_argument("--only", default="", help="the episodes with this in their names")
    options = parser.parse_args()
    os.environ["PYTHONPATH"] = f"{options.modules.resolve()}:{Path(__file__).resolve().parent}"
    (scratch := options.directory / "scratch").mkdir(parents=True, exist_ok=True)
    try:
        network = Network(scratch, episodes.shape)
    except Unavailable as why:
        print(f"Skipped: {why}. This test needs root, iproute2 and nftables.")
        return SKIPPED
    with contextlib.closing(episodes.Episodes(network)) as dealer:
        deck = [each for each in dealer.deck() if options.only in each.__name__]
        histories = {episode.__name__: dealer.play(episode) for episode in deck}
    (options.directory / "history.json").write_text(json.dumps(histories))
    return judge(histories)


if __name__ == "__main__":
    sys.exit(main())
