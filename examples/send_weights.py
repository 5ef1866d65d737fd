"""A trainer sends two versions of its weights to eight workers, of which one dies on the way.

Each node would be a process on a machine of its own. Here they share one.
"""

import contextlib
from typing import Any

import numpy as np
import stile
from numpy.typing import NDArray


def make_model() -> dict[str, NDArray[Any]]:
    """A torch `state_dict()` would do as well, on the host or on a GPU."""
    model = {f"layers.{n}.weight": np.zeros((512, 512), np.float32) for n in range(8)}
    model |= {f"layers.{n}.bias": np.zeros(512, np.float32) for n in range(8)}
    return model


with contextlib.ExitStack() as nodes:
    trainer, policy = nodes.enter_context(stile.Node()), make_model()
    workers = [(nodes.enter_context(stile.Node()), make_model()) for _ in range(8)]
    for version in (1, 2):
        for tensor in policy.values():  # A step of training. No offer is open, so they may change.
            tensor += np.random.default_rng(version).random(tensor.shape, np.float32)

        with trainer.offer("policy", policy, version=version):
            fetches = [
                node.fetch("policy", [trainer.address], into=model, version=version)
                for node, model in workers
            ]
            if version == 2:
                del fetches[3]
                workers.pop(3)[0].close()
            for fetch in fetches:
                fetch.wait(60)

        assert all((model[name] == policy[name]).all() for _, model in workers for name in policy)
        total_bytes = fetches[0].progress.total_bytes
        print(f"version {version}: {len(workers)} workers have all {total_bytes} bytes")
