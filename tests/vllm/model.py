"""A small Llama with random weights, and the tokens that one process gets from it."""

import random
from pathlib import Path

import tokenizers
import torch
import transformers

WORDS, ANSWER_TOKENS = 2048, 12
CACHE_BYTES_PER_TOKEN = 32 << 10


class Model:
    def __init__(self, folder: Path):
        torch.manual_seed(0)
        torch.set_num_threads(1)
        shape = {"hidden_size": 512, "intermediate_size": 1024, "num_hidden_layers": 8}
        shape |= {"num_attention_heads": 8, "num_key_value_heads": 8, "head_dim": 64}
        config = transformers.LlamaConfig(
            vocab_size=WORDS, max_position_embeddings=4096, initializer_range=0.08, **shape
        )
        self._model = transformers.LlamaForCausalLM(config)
        self._model.save_pretrained(folder)
        self._model.generation_config.eos_token_id = None
        vocabulary = {f"t{word}": word for word in range(WORDS)}
        words = tokenizers.Tokenizer(tokenizers.models.WordLevel(vocabulary, "t0"))
        words.pre_tokenizer = tokenizers.pre_tokenizers.WhitespaceSplit()
        transformers.PreTrainedTokenizerFast(tokenizer_object=words).save_pretrained(folder)
        self._random = random.Random(1)

    def new_prompt(self, length: int) -> list[int]:
        return [self._random.randrange(3, WORDS) for _ in range(length)]

    def answer(self, prompt: list[int]) -> list[int]:
        tokens = self._model.generate(
            torch.tensor([prompt]),
            attention_mask=torch.ones(1, len(prompt)),
            max_new_tokens=ANSWER_TOKENS,
            do_sample=False,
            pad_token_id=0,
        )
        return tokens[0, len(prompt) :].tolist()
