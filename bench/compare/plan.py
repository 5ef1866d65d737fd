"""What the comparison runs, and what it hopes to see."""

from dataclasses import dataclass

PEERS = ("ucx", "libfabric", "ucx, spinning", "libfabric, spinning")
EARLIER = "stile, earlier"


@dataclass(frozen=True)
class Case:
    title: str
    figure: str  # The one that its plot shows.
    options: str  # Of `stile-bench pair`, for all of its entrants...
    entrants: dict  # ...and for each by name.


@dataclass(frozen=True)
class Target:
    """The median, over the rounds, of Stile's `figure` in `case` over a rival's."""

    title: str
    case: str
    figure: str
    rivals: tuple  # The one with the best median counts.
    bound: float | None
    rival_case: str = ""  # If it is another.


def higher_is_better(figure):
    return figure == "per_s"


def cases(stile_threads):
    stile = {"stile": "--via stile"}
    # Spinning is the peers' habit and may be faster, but sleeping may cost less. They get both.
    handoffs = {
        **stile,
        "sockets": f"--via sockets --threads {stile_threads}",
        "ucx": "--via ucx",
        "libfabric": "--via libfabric",
        "ucx, spinning": "--via ucx --busy-poll",
        "libfabric, spinning": "--via libfabric --busy-poll",
    }
    everyone = {via: f"--via {via}" for via in ("stile", "sockets", "ucx", "libfabric")}
    return {
        "rate": Case("Handoffs, depth 8", "per_s", "--depth 8", handoffs),
        "one-thread": Case(
            "Handoffs, depth 8, one I/O thread",
            "per_s",
            "--depth 8 --threads 1",
            {**stile, "sockets": "--via sockets"},
        ),
        "latency": Case("Handoffs, depth 1", "p50_us", "--depth 1", handoffs),
        "small": Case("Small handoffs, depth 256", "per_s", "--op small --depth 256", everyone),
        "fetch-add": Case("Fetch-add, depth 1", "p50_us", "--op fetch-add", everyone),
        "train": Case(
            "Handoffs, depth 64, 2 ms round trip",
            "per_s",
            "--depth 64 --rtt-us 2000",
            {**stile, "stile, no fences": "--no-fence", "sockets": handoffs["sockets"]},
        ),
        "cold": Case(
            "Cold handoffs",
            "us",
            "",
            {
                "stile": "--cold",
                "sockets": f"--cold {handoffs['sockets']}",
                "round trip": "--op fetch-add --no-busy-poll",
            },
        ),
    }


TARGETS = (
    Target("handoffs/s", "rate", "per_s", PEERS, 3),
    Target("handoffs/s", "rate", "per_s", ("sockets",), 0.9),
    Target("handoffs/s, one thread", "one-thread", "per_s", PEERS, 1.1, rival_case="rate"),
    Target("handoff p50", "latency", "p50_us", PEERS, 0.45),
    Target("CPU a handoff", "rate", "cpu_ms_per_op", PEERS, 0.75),
    Target("small handoffs/s", "small", "per_s", PEERS, 30),
    Target("fetch-add p50", "fetch-add", "p50_us", PEERS, 1.25),
    Target("train at 2 ms", "train", "per_s", ("stile, no fences",), 0.9),
)

# The first handoff after idling, over a warm one; and the first ever, less the
# round trips that connecting is allowed, over a warm one.
AFTER_IDLE_BOUND = 1.5
FIRST_BOUND = 2
FIRST_ROUND_TRIPS = 3
