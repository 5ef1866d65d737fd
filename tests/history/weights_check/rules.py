"""What docs/weights.md promises, as rules over a history, and a forgery that each must reject."""

from collections.abc import Callable, Iterator
from typing import Any

Event = dict[str, Any]
History = list[Event]


def _outcomes(history: History) -> Iterator[tuple[Event, Event]]:
    """Each wait, with its fetch."""
    fetches = {}
    for event in history:
        if event["verb"] == "fetch":
            fetches[event["node"]] = event
        elif event["verb"] == "wait":
            yield fetches[event["node"]], event


def _owners(history: History) -> dict[str, int]:
    return {event["address"]: event["node"] for event in history if event["verb"] == "hello"}


def _seeds_digests(history: History, fetch: Event, until: float) -> set[str]:
    """Of the offers of its version that its seeds had, at any time from its call until then."""
    digests: set[str] = set()
    for seed in {_owners(history)[address] for address in fetch["seeds"]}:
        verbs = "offer", "fetch", "kill", "abandon"
        own = [it for it in history if it["node"] == seed and it["verb"] in verbs]
        for event, end in zip(own, [*(it["at"] for it in own[1:]), until]):
            if event.get("version") != fetch["version"] or event["at"] > until or end < fetch["at"]:
                continue
            is_offer = event["verb"] == "offer"
            digests |= {event["digest"]} if is_offer else _seeds_digests(history, event, until)
    return digests


def success_is_every_byte_of_an_offer_of_its_own_seeds(history: History) -> Iterator[str]:
    for fetch, wait in _outcomes(history):
        digests = _seeds_digests(history, fetch, wait["at"])
        if wait["outcome"] == "ok" and wait["digest"] not in digests:
            yield f"{wait} after {fetch}"


def faults_of_others_cost_only_time(history: History) -> Iterator[str]:
    for fetch, wait in _outcomes(history):
        if wait["outcome"] != "ok" and not fetch.get("doom"):
            yield f"{wait} after {fetch}"


def unlike_tensors_and_stale_addresses_are_refused_unwritten(history: History) -> Iterator[str]:
    refusals = {"unlike": "InvalidArgument", "stale": "NotFound"}
    for fetch, wait in _outcomes(history):
        refusal = refusals.get(fetch.get("doom", ""))
        if refusal and (wait["outcome"], wait["digest"]) != (refusal, fetch["digest"]):
            yield f"{wait} after {fetch}"


def seeds_that_disagree_are_named(history: History) -> Iterator[str]:
    for fetch, wait in _outcomes(history):
        is_named = all(seed.split(",")[0] in wait.get("why", "") for seed in fetch["seeds"])
        if fetch.get("doom") == "disagreement" and not (is_named and "disagree" in wait["why"]):
            yield f"{wait} after {fetch}"


def nothing_lands_after_the_end(history: History) -> Iterator[str]:
    ends = {}
    for event in history:
        if event["verb"] in ("wait", "abandon", "change"):
            ends[event["node"]] = event
        elif event["verb"] == "audit" and event["digest"] != ends[event["node"]]["digest"]:
            yield f"{event} after {ends[event['node']]}"


def _is_now_a_neighbours(history: History, fetch: Event) -> bool:
    """The first lane of its seed's address is."""
    [seed] = fetch["seeds"]
    hellos = (it for it in history if it["verb"] == "hello" and it["at"] < fetch["at"])
    addresses = {it["node"]: it["address"] for it in hellos}
    del addresses[_owners(history)[seed]]
    return any(seed.split(",")[0] in address for address in addresses.values())


def _is_noticed(history: History, change: Event) -> bool:
    later = (it for it in history if it["node"] == change["node"] and it["at"] > change["at"])
    return bool(next(later, {}).get("closed"))


def exercised(history: History) -> dict[str, int]:
    def count(verb: str, of_seed: bool = False) -> int:
        each = (it for it in history if it["verb"] == verb and (it["node"] == 0) == of_seed)
        return sum(it["share"] < 1 for it in each)

    return {
        "fetches that succeeded": sum(wait["outcome"] == "ok" for _, wait in _outcomes(history)),
        "relays killed in mid-fetch": count("kill"),
        "relays paused in mid-fetch": count("pause"),
        "relays that began the next version in mid-fetch": count("overtake"),
        "relays that reused their memory in mid-fetch": count("abandon"),
        "seeds killed in mid-fetch": count("kill", of_seed=True),
        "relays that turned to another offer of one number in mid-fetch": count("repeat"),
        "stale addresses that led to a neighbour": sum(
            _is_now_a_neighbours(history, it) for it in history if it.get("doom") == "stale"
        ),
        "relays whose changed tensors were read": sum(
            _is_noticed(history, it) for it in history if it["verb"] == "change"
        ),
    }


def _forge(verb: str, was: str = "ok", **changes: Any) -> Callable[[History], History]:
    """Changes the first such event. Of waits, that is the first whose outcome is `was`."""

    def forge(history: History) -> History:
        at = next(
            at
            for at, event in enumerate(history)
            if event["verb"] == verb and event.get("outcome", was) == was
        )
        return [*history[:at], history[at] | changes, *history[at + 1 :]]

    return forge


FORGERIES = {
    success_is_every_byte_of_an_offer_of_its_own_seeds: _forge("wait", digest="other"),
    faults_of_others_cost_only_time: _forge("wait", outcome="PeerFailed"),
    unlike_tensors_and_stale_addresses_are_refused_unwritten: _forge(
        "wait", was="InvalidArgument", digest="other"
    ),
    seeds_that_disagree_are_named: lambda history: [it | {"why": ""} for it in history],
    nothing_lands_after_the_end: _forge("audit", digest="other"),
}
