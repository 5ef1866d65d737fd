"""Tensors that NIXL's agent must not take at their addresses' word."""

from collections.abc import Callable

import pytest
import torch
from stile import nixl


def shrunk() -> torch.Tensor:
    tensor = torch.zeros(8)
    tensor.untyped_storage().resize_(4)
    return tensor


@pytest.mark.parametrize(
    "make, words",
    [
        (lambda: torch.tensor([1 + 2j]).conj(), "conjugated"),
        (lambda: torch.tensor([1 + 2j]).conj().imag, "negated"),
        (lambda: torch.quantize_per_tensor(torch.ones(64), 1, 0, torch.quint4x2), "storage"),
        (shrunk, "shrunk"),
    ],
)
def test_one_whose_bytes_are_not_its_values_is_refused(
    make: Callable[[], torch.Tensor], words: str
) -> None:
    with nixl.nixl_agent("owner") as agent:
        assert agent.get_xfer_descs([make()]) is None
        with pytest.raises(nixl.nixlInvalidParamError, match=words):
            agent.register_memory([make()])
