"""512 nodes, and the three failures that appear only there. Each scenario runs its own controls."""

from plan import Case, Run, at, in_ms
from plots import Panel
from series import divide
from tables import against_targets, less, more

TITLE = "Scale"
PLOT = "scale.png"


def target(name, scale=1):
    return at(f"targets.{name}.value", scale)


def target_ms(name):
    return target(f"{name}_us", 1e-3)


def excess_percent(name):
    """One operation in thousands would be lost in rounding the share itself."""
    return lambda result: max(0, 100 * (target(name)(result) - 1))


def scenario(name, size, quick, figures, seconds=0):
    run = Run(f"scenario {name} --seed {{seed}} {{size}}", figures)
    return Case({"": run}, size, quick, seconds)


def storm_figures(prefix, variant):
    def bulk_share(result):
        bulk = result["targets"][f"{variant}bulk_per_s"]
        return divide(bulk["value"], bulk["at_least"] / 0.95)

    return {
        f"{prefix}.bulk": target(f"{variant}bulk_per_s"),
        f"{prefix}.kept": bulk_share,
        f"{prefix}.p99": target_ms(f"{variant}bulk_p99"),
        f"{prefix}.control": target_ms(f"{variant}control_bulk_p99"),
        f"{prefix}.late": target_ms(f"{variant}second_half_bulk_p99"),
        f"{prefix}.fences": target(f"{variant}fences_per_s", 1e-6),
        f"{prefix}.frames": target(f"{variant}control_frames_per_fence"),
        f"{prefix}.least": target(f"{variant}least_share"),
    }


def storm(options, seconds=1.5):
    return scenario(
        f"storm {options} --rounds 1",
        "--seconds {seconds}",
        "--nodes 8 --seconds 0.2 --block-bytes 131072",
        storm_figures("in", "") | storm_figures("out", "outward_"),
        seconds=seconds,
    )


def peer_failures(result):
    return sum(run.get("peer_failures", 0) for run in result.values())


def share_spread(result):
    return divide(result["overloaded"]["largest_share"], result["overloaded"]["least_share"])


STALL = {
    "operations": target("outstanding_operations"),
    "others": target_ms("others_p99"),
    "control": target_ms("control_others_p99"),
    "blocking": target_ms("blocking_others_p99"),
    "backlog": target_ms("backlog"),
    "absent": target_ms("absent_backlog"),
}
KILL = {
    "operations": target("unacknowledged_operations"),
    "p50": target_ms("recovery_p50"),
    "max": target_ms("recovery_max"),
    "control": target_ms("control_recovery_p50"),
    "again": excess_percent("reissued_share_max"),
    "kept": target("remembered_operations_max"),
    "growth": target("second_half_rss_growth_mib"),
    "port": target_ms("port_recovery_p50"),
    "port.control": target_ms("port_control_recovery_p50"),
    "port.again": excess_percent("port_reissued_share_max"),
}
CPU = {"cpu": at("control.cpu_us_per_handoff"), "few": at("few.cpu_us_per_handoff")}
MESH = {
    "rate": at("run.loaded_per_s"),
    "overrun": at("run.overrun_ms"),
    "p99": in_ms("run.train_us.all.p99"),
    "control": in_ms("control.train_us.all.p99"),
    "large": at("overloaded.loaded_per_s"),
    "sockets": at("sockets.loaded_per_s"),
    **CPU,
    "failures": peer_failures,
}
HOT = {
    "overrun": at("run.overrun_ms"),
    "p99": in_ms("run.train_us.all.p99"),
    "control": in_ms("control.train_us.all.p99"),
    "peak": at("peak.loaded_per_s"),
    "overloaded": at("overloaded.loaded_per_s"),
    "spread": share_spread,
    "memory": at("overloaded.receiver_peak_mib"),
    "tcp": at("overloaded.peak_tcp_mib"),
}
IDLE = {
    "cores": at("run.resting_cores"),
    "control": at("control.resting_cores"),
    "kib": at("run.kib_per_peer"),
    "worst": at("run.worst_kib_per_peer"),
    "heap": at("run.worst_heap_kib_per_peer"),
}
TIMED = "--seconds {seconds}"
TOY = "--nodes 12 --seconds 1"

CASES = {
    "stall": scenario("stall", "--rounds 3", "--nodes 2 --operations 2000 --rounds 1", STALL),
    "kill": scenario("kill", "", "--nodes 5 --rounds 4", KILL),
    "storm": storm(""),
    "storm-apart": storm("--own-cores"),
    "storm-paused": storm("--own-cores --pause-ms 300", seconds=3),
    "mesh": scenario("mesh", TIMED, f"{TOY} --scale 0.02", MESH, seconds=4),
    "mesh-2mib": scenario(
        "mesh --only control,few --block-bytes 2097152",
        f"{TIMED} --scale 0.05",
        f"{TOY} --scale 0.005",
        CPU,
        seconds=4,
    ),
    "hot": scenario("hot", TIMED, f"{TOY} --scale 0.05 --block-bytes 262144", HOT, seconds=3),
    "idle": scenario("idle", TIMED, TOY, IDLE, seconds=3),
}


def stall_table(stall):
    others, control = stall("others"), stall("control")
    return against_targets(
        "`stall`: a lane stalls for 50 ms under a backlog",
        more("Operations outstanding", stall("operations"), 60_000),
        less("Other peers' p99, ms", others),
        less("...in the control", control),
        less("...over 1.2 × that + 1 ms", others / (control * 1.2 + 1), 1),
        less("...with the all-lane blocking flush, ms", stall("blocking")),
        less("The backlog ends, ms", stall("backlog")),
        less("...with the lane cleanly absent", stall("absent")),
        less("...later than that by", stall("backlog") - stall("absent"), 10),
    )


def kill_table(kill):
    return against_targets(
        "`kill`: a lane is reset 100 times, and then a port toward 511 peers",
        more("Operations unacknowledged, at least", kill("operations"), 3000),
        less("From the reset until all are done, p50, ms", kill("p50")),
        less("...in the control", kill("control")),
        less("...the slowest of the 100", kill("max"), 10),
        less("Operations sent again beyond those on the lane, at most, %", kill("again"), 0),
        less("Results that the target keeps after a round, at most", kill("kept")),
        less("Its memory's growth over the last 50 rounds, MiB", kill("growth"), 1),
        less("A port dies: all are done, p50, ms", kill("port")),
        less("...in the control", kill("port.control")),
        less("...sent again beyond those on the port, at most, %", kill("port.again"), 0),
    )


def storm_table(results, way):
    def figure(name, case="storm"):
        return results[case](f"{way}.{name}")

    apart = figure("p99", "storm-apart") / figure("control", "storm-apart")
    paused = figure("late", "storm-paused") / figure("control", "storm-paused")
    return against_targets(
        f"`storm`, {way}ward: 500 peers fence beside bulk traffic",
        more("Bulk blocks/s", figure("bulk")),
        more("...over the control's", figure("kept"), 0.95),
        less("Their p99, ms", figure("p99")),
        less("...over the control's", figure("p99") / figure("control"), 3),
        less("...the same in the storm's second half", figure("late") / figure("control")),
        less("...the same when the 500 have cores of their own", apart, 3),
        less("...in the second half, after the hub was stopped for 300 ms", paused, 3),
        more("Million fences/s", figure("fences"), 2),
        less("Control frames a fence", figure("frames"), 0.1),
        more("The slowest peer's rate, over the mean", figure("least"), 0.5),
    )


def mesh_table(mesh, large):
    return against_targets(
        "`mesh`: 512 nodes, any to any, lanes flapping",
        # Trains are long, so a few more or fewer fall within the seconds that are counted.
        more("256 KiB handoffs/s, of 40,000 offered (95% is keeping up)", mesh("rate"), 38_000),
        less("The last train ends this long after it was due, ms", mesh("overrun")),
        less("Train p99, ms", mesh("p99")),
        less("...without faults", mesh("control")),
        more("2 MiB handoffs/s, overloaded", mesh("large")),
        more("...by plain sockets, without faults", mesh("sockets")),
        more("...the ratio", mesh("large") / mesh("sockets"), 0.8),
        less("CPU for a 256 KiB handoff, µs", mesh("cpu")),
        less("...over that among 8 nodes", mesh("cpu") / mesh("few"), 1.3),
        less("CPU for a 2 MiB handoff, at 2,000 a second, µs", large("cpu")),
        less("...over that among 8 nodes", large("cpu") / large("few"), 1.3),
        less("Peer failures", mesh("failures"), 0),
    )


def hot_table(hot):
    return against_targets(
        "`hot`: 200 senders, one receiver",
        less("The last burst of 1,000 blocks, one every 400 ms, takes, ms", hot("overrun"), 400),
        less("Train p99 in bursts, ms", hot("p99")),
        less("...at random times", hot("control")),
        more("Peak handoffs/s, from 8 senders", hot("peak")),
        more("Offered twice that by 200", hot("overloaded")),
        more("...the ratio", hot("overloaded") / hot("peak"), 0.9),
        less("...the largest sender's share over the least", hot("spread"), 2),
        less("...the receiver's memory besides its pool, MiB", hot("memory")),
        less("...TCP's buffers at both ends, MiB", hot("tcp")),
        less("...the two together, MiB", hot("memory") + hot("tcp"), 512),
    )


def idle_table(idle):
    return against_targets(
        "`idle`: 512 nodes, every pair connected",
        less("Cores in all", idle("cores"), 1),
        less("...never connected", idle("control")),
        less("Resident KiB for each peer, median node", idle("kib"), 16),
        less("...the worst node", idle("worst"), 16),
        less("...still allocated, the worst node", idle("heap")),
    )


def tables(results):
    yield stall_table(results["stall"])
    yield kill_table(results["kill"])
    yield storm_table(results, "in")
    yield storm_table(results, "out")
    yield mesh_table(results["mesh"], results["mesh-2mib"])
    yield hot_table(results["hot"])
    yield idle_table(results["idle"])


def panels(results):
    def bars(case, **labels):
        return {label: results[case](name.replace("_", ".")) for name, label in labels.items()}

    def storm_bars(case):
        inward = bars(case, in_p99="inward", out_p99="outward")
        return inward | bars(case, in_control="inward, no storm", out_control="outward, no storm")

    shown = bars("stall", others="lane stalled", control="no stall", blocking="blocking flush")
    yield Panel("stall: the other peers", "p99, ms", shown)
    shown = bars("stall", backlog="lane stalled", absent="lane absent")
    yield Panel("stall: the backlog", "ms until it ends", shown)
    shown = bars("kill", max="slowest of 100", p50="median", control="no reset")
    yield Panel("kill: one lane", "ms until all are done", shown, target=10, ours=2)
    shown = bars("kill", port="port dies", port_control="no reset")
    yield Panel("kill: a port toward 511 peers", "ms until all are done, p50", shown)
    yield Panel("storm: bulk blocks", "p99, ms", storm_bars("storm"), ours=2)
    yield Panel("storm, on cores of its own", "p99, ms", storm_bars("storm-apart"), ours=2)
    shown = bars("mesh", large="Stile, lanes flapping", sockets="plain sockets")
    yield Panel("mesh: overloaded", "2 MiB handoffs a second", shown)
    for case, size in (("mesh", "256 KiB"), ("mesh-2mib", "2 MiB")):
        shown = bars(case, cpu="512 nodes", few="8 nodes")
        yield Panel(f"mesh: CPU, {size} blocks", "µs a handoff", shown)
    shown = bars("hot", overloaded="offered twice its peak", peak="its peak")
    yield Panel("hot: one receiver", "2 MiB handoffs a second", shown)
    shown = bars("idle", kib="median node", worst="worst node")
    yield Panel("idle: memory", "resident KiB for each peer", shown, target=16, ours=2)
    shown = bars("idle", cores="connected", control="never connected")
    yield Panel("idle: CPU", "cores in all", shown, target=1)
