#!/usr/bin/env python3
"""Prefill hands a Llama's KV cache to decode, layer by layer, while a lane is killed.

The model is small and has random weights, so nothing is downloaded. It runs on a GPU if torch has
one, and else on the CPU. Decode's tokens must equal those of one process that does both.

    python examples/llama_handoff.py        # needs torch, and transformers 4.56 or later
"""

import multiprocessing
import sys
from multiprocessing.connection import Connection
from typing import Any

import stile
import torch
from transformers import DynamicCache, LlamaConfig, LlamaForCausalLM

LAYERS, KV_HEADS, HEAD_SIZE, VOCABULARY = 8, 4, 64, 4096
PROMPT_TOKENS, NEW_TOKENS = 1024, 24
LAYER_SHAPE = 2, 1, KV_HEADS, PROMPT_TOKENS, HEAD_SIZE  # Keys and values, of one request.
DEVICE = "cuda" if torch.cuda.is_available() else "cpu"
TIMEOUT_S = 120


def make_model() -> Any:
    """The same in every process."""
    torch.manual_seed(0)
    torch.set_grad_enabled(False)
    config = LlamaConfig(
        vocab_size=VOCABULARY,
        hidden_size=8 * HEAD_SIZE,
        intermediate_size=1024,
        num_hidden_layers=LAYERS,
        num_attention_heads=8,
        num_key_value_heads=KV_HEADS,
        initializer_range=0.2,  # So that every layer's cache matters to the tokens.
    )
    return LlamaForCausalLM(config).to(DEVICE).eval()


def next_token(model: Any, tokens: list[int], cache: Any) -> int:
    output = model(torch.tensor([tokens], device=DEVICE), past_key_values=cache)
    return int(output.logits[0, -1].argmax())


def generate(model: Any, first: int, cache: Any) -> list[int]:
    tokens = [first]
    while len(tokens) < NEW_TOKENS:
        tokens.append(next_token(model, tokens[-1:], cache))
    return tokens


def decode(prefill: Connection) -> None:
    model, cache = make_model(), DynamicCache()
    layers = torch.zeros(LAYERS, *LAYER_SHAPE, device=DEVICE)
    with stile.Node() as node:
        prefill.send((str(node.address), str(node.register(layers).handle)))
        # Each notification follows its own layer's bytes. The last has the first token.
        notes = [node.notifications.receive(TIMEOUT_S).data for _ in range(LAYERS + 1)]
        for index, (keys, values) in enumerate(layers):
            cache.update(keys, values, index)
        prefill.send(generate(model, int(notes[-1]), cache))
        prefill.recv()  # Stay until it has our answers.


def prefill(decoder: Connection) -> bool:
    model, cache = make_model(), DynamicCache()
    prompt = torch.randint(VOCABULARY, (PROMPT_TOKENS,)).tolist()
    address, handle = decoder.recv()
    remote = stile.RegionHandle.parse(handle)
    transfers: list[stile.Transfer] = []

    with stile.Node() as node:

        def send_layer(*_: object) -> None:
            """Returns at once. On a GPU, the layer leaves when its kernels have run."""
            index = len(transfers)
            layer = torch.stack((cache.layers[index].keys, cache.layers[index].values))
            pages = [(layer, remote.at(index * layer.nbytes))]
            transfers.append(node.push(address, pages, notify=b"layer %d" % index))
            if index == LAYERS // 2:
                node.inject(stile.Fault.KILL, lane=0)

        hooks = [layer.register_forward_hook(send_layer) for layer in model.model.layers]
        first = next_token(model, prompt, cache)
        for hook, transfer in zip(hooks, transfers, strict=True):
            hook.remove()
            transfer.wait(TIMEOUT_S)
        node.push(address, [], notify=b"%d" % first).wait(TIMEOUT_S)

    decoded: list[int] = decoder.recv()
    decoder.send(None)
    alone = generate(model, first, cache)
    print(f"On {DEVICE}, two processes: {decoded}\nOn {DEVICE}, one process:   {alone}")
    return decoded == alone


if __name__ == "__main__":
    ours, theirs = multiprocessing.Pipe()
    child = multiprocessing.get_context("spawn").Process(target=decode, args=(theirs,), daemon=True)
    child.start()
    theirs.close()
    same = prefill(ours)
    child.join()
    sys.exit(0 if same else "The tokens differ.")
