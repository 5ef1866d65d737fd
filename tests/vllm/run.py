"""Real vLLM servers hand off their cache over Stile, under real faults. It needs root."""

import argparse
import contextlib
import os
from pathlib import Path

import stile
import stile.compat
from driver.network import LANES, Network

LINK_MBIT_S = 50  # So that faults find transfers under way.


def set_environment(work: Path) -> None:
    # Left alone, vLLM reports its use, and opens a socket to a public address to learn its own.
    os.environ.update(VLLM_NO_USAGE_STATS="1", DO_NOT_TRACK="1", HF_HUB_OFFLINE="1")
    os.environ.update(VLLM_HOST_IP="127.0.0.1", GLOO_SOCKET_IFNAME="lo", VLLM_SLEEP_WHEN_IDLE="1")
    os.environ.update(VLLM_CPU_OMP_THREADS_BIND="|".join(["all"] * 8), VLLM_CPU_KVCACHE_SPACE="1")
    os.environ.update(OMP_NUM_THREADS="1", TORCHDYNAMO_DISABLE="1", PYTHONDONTWRITEBYTECODE="1")
    os.environ.update(dict.fromkeys(["VLLM_CACHE_ROOT", "VLLM_CONFIG_ROOT", "HF_HOME"], str(work)))
    rig = Path(__file__).resolve().with_name("rig")
    os.environ["PYTHONPATH"] = f"{stile.compat.folder()}:{rig}:{Path(stile.__file__).parents[1]}"


def main() -> None:
    parser = argparse.ArgumentParser(prog="./dev vllm", description=__doc__)
    parser.add_argument("--logs", type=Path, default=Path("build/vllm"))
    parser.add_argument(
        "sizes",
        nargs="*",
        default=["1", "2", "8", "2:8"],
        help="tensor-parallel sizes: of both servers, or PREFILL:DECODE",
    )
    options = parser.parse_args()
    work = options.logs.resolve() / "scratch"
    work.mkdir(parents=True, exist_ok=True)
    network = Network(work)  # From here on, nothing outside can be reached.
    set_environment(work)

    # Only now: they start threads, which would stay outside the namespaces.
    import scenes
    from model import Model
    from server import Server, eventually

    model = Model(work / "model")
    stile.ClusterKey.generate().save(work / "cluster.key")
    for node in scenes.NODES:
        for lane in LANES:
            network.shape(node, lane, LINK_MBIT_S)
    for sizes in options.sizes:
        ranks = [int(sizes.split(":")[at]) for at in (0, -1)]
        print(f"Prefill on {ranks[0]} rank(s), and decode on {ranks[1]}:", flush=True)
        with contextlib.ExitStack() as stack:
            servers = []
            for node, role in zip(scenes.NODES, ("prefill", "decode")):
                log = options.logs / f"{role}-{sizes}.log"
                servers.append(Server(work, node, ranks[node], log))
                stack.callback(servers[-1].close)
            eventually("the start", lambda: all([server.is_up() for server in servers]))
            scenes.play(scenes.Scenes(model, network, *servers))

            prefill, decode = servers
            decode.close()
            full, log = scenes.ScenesWithAFullCache, options.logs / f"small-decode-{sizes}.log"
            decode = Server(work, scenes.DECODE, ranks[1], log, full.DECODE_BLOCKS)
            stack.callback(decode.close)
            eventually("the start", decode.is_up)
            scenes.play(full(model, network, prefill, decode))
            scenes.play(scenes.ScenesWithOddHandoffs(model, network, prefill, decode))
    print("Every answer had the tokens that one process gives.")


if __name__ == "__main__":
    main()
