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


def success_is_every_byte_of_one_offer_of_that_version(history: History) -> Iterator[str]:
    offers = {(each["version"], each["digest"]) for each in history if each["verb"] == "offer"}
    for fetch, wait in _outcomes(history):
        if wait["outcome"] == "ok" and (fetch["version"], wait["digest"]) not in offers:
            yield f"{wait} after {fetch}"


def faults_of_others_cost_only_time(history: History) -> Iterator[str]:
    for fetch, wait in _outcomes(history):
        if wait["outcome"] != "ok" and not fetch.get("unlike"):
            yield f"{wait} after {fetch}"


def unlike_tensors_are_refused_unwritten(history: History) -> Iterator[str]:
    for fetch, wait in _outcomes(history):
        refusal = "InvalidArgument", fetch["digest"]
        if fetch.get("unlike") and (wait["outcome"], wait["digest"]) != refusal:
            yield f"{wait} after {fetch}"


def nothing_lands_after_the_end(history: History) -> Iterator[str]:
    ends = {}
    for event in history:
        if event["verb"] in ("wait", "abandon"):
            ends[event["node"]] = event
        elif event["verb"] == "audit" and event["digest"] != ends[event["node"]]["digest"]:
            yield f"{event} after {ends[event['node']]}"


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
    success_is_every_byte_of_one_offer_of_that_version: _forge("wait", digest="other"),
    faults_of_others_cost_only_time: _forge("wait", outcome="PeerFailed"),
    unlike_tensors_are_refused_unwritten: _forge("wait", was="InvalidArgument", digest="other"),
    nothing_lands_after_the_end: _forge("audit", digest="other"),
}
