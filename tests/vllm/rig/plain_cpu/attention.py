"""Paged attention in plain PyTorch."""

from typing import Any

import torch
from torch import Tensor
from torch.nn.functional import scaled_dot_product_attention
from vllm.v1.attention.backends.cpu_attn import TorchSDPABackend, TorchSDPABackendImpl


class Attention(TorchSDPABackendImpl):
    def forward(
        self, _: object, query: Tensor, key: Tensor, value: Tensor, cache: Tensor, batch: Any
    ) -> Tensor:
        if batch is None:
            return query
        # Within a block the heads come first, which unequal tensor-parallel sizes need.
        tokens, heads, size = cache.shape[2:]
        cache = cache.view(2, -1, heads, tokens, size).transpose(2, 3)
        block, place = batch.slot_mapping // tokens, batch.slot_mapping % tokens
        cache[:, block, place] = torch.stack([key, value]).reshape(2, -1, heads, size)

        query = query.reshape(-1, self.num_heads, size)
        out, starts = torch.empty_like(query), batch.query_start_loc.tolist()
        tables = torch.cat([batch.prefill_block_tables, batch.block_tables]).long()
        for table, length, start, end in zip(tables, batch.seq_lens, starts, starts[1:]):
            past = cache[:, table[: -(-length // tokens)]].flatten(1, 2)[:, :length].transpose(1, 2)
            mask = torch.arange(length) <= torch.arange(length - (end - start), length)[:, None]
            asked = query[start:end].transpose(0, 1)[None]
            found = scaled_dot_product_attention(asked, past[:1], past[1:], mask, scale=self.scale)
            out[start:end] = found[0].transpose(0, 1)
        return out.flatten(1)


class Backend(TorchSDPABackend):
    @staticmethod
    def get_impl_cls() -> type:
        return Attention

    @staticmethod
    def get_kv_cache_shape(blocks: int, tokens: int, heads: int, size: int) -> tuple[int, ...]:
        return 2, blocks, tokens, heads, size
