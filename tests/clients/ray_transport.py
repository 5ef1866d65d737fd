"""Ray's own NIXL transport moves tensors between actors. `./dev ray` runs this under faults."""

import os
import random
import socket
import tempfile
import time
from typing import Any

# By default Ray finds its address by way of a public DNS server, and its dashboard's process asks
# the clouds' metadata addresses even with statistics off. These lines, and main()'s first, stop it.
os.environ.update(RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER="0", RAY_USAGE_STATS_ENABLED="0")

import ray  # noqa: E402
import ray._private.node  # noqa: E402
import torch  # noqa: E402

TIMEOUT_S = 120
MIB_OF_FLOATS = 1 << 18


def pattern(seed: int, count: int) -> torch.Tensor:
    return torch.rand(count, generator=torch.Generator().manual_seed(seed))


@ray.remote(num_cpus=0, enable_tensor_transport=True)
class Actor:
    def __init__(self) -> None:
        self._weights = torch.zeros(MIB_OF_FLOATS)

    @ray.method(tensor_transport="nixl")
    def make(self, seed: int, count: int) -> torch.Tensor:
        return pattern(seed, count)

    @ray.method(tensor_transport="nixl")
    def update_weights(self, seed: int) -> torch.Tensor:
        return self._weights.copy_(pattern(seed, MIB_OF_FLOATS))

    @ray.method(tensor_transport="nixl")
    def make_state(self) -> dict[str, torch.Tensor]:
        return {
            "weights": torch.ones(9, 9, dtype=torch.bfloat16),
            "step": torch.tensor(3),
            "mask": torch.ones(4, dtype=torch.bool),
        }

    def matches(self, tensor: torch.Tensor, seed: int, count: int) -> bool:
        return bool(torch.equal(tensor, pattern(seed, count)))

    def sum_up(self, state: dict[str, torch.Tensor]) -> dict[str, float]:
        return {name: tensor.sum().item() for name, tensor in state.items()}


def get(reference: Any) -> Any:
    return ray.get(reference, timeout=TIMEOUT_S)


def tensors_of_any_size_arrive(source: Any, sink: Any) -> None:
    for seed, count in enumerate([1, 1000, *[256 * MIB_OF_FLOATS] * 3]):
        assert get(sink.matches.remote(source.make.remote(seed, count), seed, count))


def a_state_of_several_types_arrives(source: Any, sink: Any) -> None:
    sums = get(sink.sum_up.remote(source.make_state.remote()))
    assert sums == {"weights": 81, "step": 3, "mask": 4}


def an_older_object_outlasts_weights_that_are_published_again(source: Any, sink: Any) -> None:
    weights, older = source.update_weights.remote(1), source.make.remote(5, 1000)
    assert get(sink.matches.remote(weights, 1, MIB_OF_FLOATS))
    del weights
    time.sleep(1)  # For Ray to deregister them. The scene holds whether it has or not.
    assert get(sink.matches.remote(source.update_weights.remote(2), 2, MIB_OF_FLOATS))
    assert get(sink.matches.remote(older, 5, 1000))


def objects_are_taken_in_any_order(source: Any, sink: Any) -> None:
    draw, made = random.Random(1), {}
    for seed in range(300):
        made[seed] = source.make.remote(seed, MIB_OF_FLOATS)
        if len(made) > 8:
            taken = draw.choice(list(made))
            assert get(sink.matches.remote(made.pop(taken), taken, MIB_OF_FLOATS))


def main() -> None:
    ray._private.node.Node.start_api_server = lambda *arguments, **keywords: None
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "use ./dev ray"
    with tempfile.TemporaryDirectory() as scratch:
        ray.init(
            num_cpus=2,
            num_gpus=0,
            include_dashboard=False,
            object_store_memory=256 << 20,
            log_to_driver=False,
            _node_ip_address="127.0.0.1",
            _temp_dir=scratch,
        )
        try:
            for scene in (
                tensors_of_any_size_arrive,
                a_state_of_several_types_arrives,
                an_older_object_outlasts_weights_that_are_published_again,
                objects_are_taken_in_any_order,
            ):
                scene(Actor.remote(), Actor.remote())
                print(f"Ray {ray.__version__}: {scene.__name__}", flush=True)
        finally:
            ray.shutdown()


if __name__ == "__main__":
    main()
