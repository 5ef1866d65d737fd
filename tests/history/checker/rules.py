"""The promises, as docs/promises.md numbers them, and the register of rules that judge them."""

from enum import Enum


class Promise(Enum):
    ORDER = "1. Order"
    COMPLETION = "2. Completion means applied"
    EXACTLY_ONCE = "3. Atomics happen exactly once"
    NO_LATE_WRITES = "4. No late writes"
    NOTHING_BLOCKS = "5. Nothing blocks"
    NOTHING_HANGS = "6. Nothing hangs"
    DEATH = "7. Death means error"
    ERRORS_STICK = "8. If an operation is not applied, nothing fenced behind it is"
    DOUBT_ENDS = "9. Both sides can end the doubt"
    DAMAGE = "10. Damage is never announced"
    SHARING = "Nobody starves on a full link"
    BATCHES = "A batch may be of any length"
    WIDTH = "Streams and threads are bounded, and given back"
    IDENTITY = "Only the peer answers for the peer"
    OPERATIONS = "A node knows when its own port is down"
    BAD_INPUT = "Bad input gets an error and nothing else"
    ENDURANCE = "No crash and no growth"


# Each kind of run leaves out the promises that it puts to no test.
ONLY_CONGESTED = (Promise.SHARING, Promise.BATCHES)
NEVER_CONGESTED = (Promise.IDENTITY, Promise.OPERATIONS)
ONLY_WIDE = (Promise.WIDTH,)
RULES = []


def promises_tested(history):
    untested = NEVER_CONGESTED if history.congested else ONLY_CONGESTED
    untested += NEVER_CONGESTED if history.wide else ONLY_WIDE
    untested += NEVER_CONGESTED if history.saturated else ()
    return [promise for promise in Promise if promise not in untested]


def rules_judged(history):
    promises = promises_tested(history)
    return [r for r in RULES if r.promise in promises and not (r.timed and history.untimed)]


def rule(promise, timed=False):
    """Marks a function of a history that yields the evidence of each violation.

    A timed rule is one that a correct transport would break if only it ran slowly enough. An
    `--untimed` run leaves out those and no others.
    """

    def register(function):
        function.promise, function.timed = promise, timed
        RULES.append(function)
        return function

    return register
