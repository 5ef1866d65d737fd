"""What is asked of a prefill and a decode server. Each scene asserts, and says what it saw."""

import json
import random
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection

from driver.network import FABRIC, FALLBACK, LANES, Network, run
from model import ANSWER_TOKENS, CACHE_BYTES_PER_TOKEN, Model
from server import Server, eventually

PREFILL, DECODE = NODES = 0, 1
LENGTHS = 5, 16, 17, 32, 100, 333, 512, 1000, 1500, 64, 200
LONG = 1500
LONG_BYTES = LONG * CACHE_BYTES_PER_TOKEN
# What vLLM's proxy gives prefill.
UNSET = {f"remote_{field}": None for field in ("engine_id", "block_ids", "host", "port")}
WISH = {"do_remote_decode": True, "do_remote_prefill": False, **UNSET}


def arrived_bytes() -> list[int]:
    """On each lane of the decode host."""
    links = {each["ifname"]: each for each in json.loads(run("ip", "-json", "-stats", "link"))}
    return [links[f"port{DECODE}{lane}"]["stats64"]["tx"]["bytes"] for lane in LANES]


def both_ways(lanes: range | list[int]) -> list[tuple[int, int, int]]:
    return [(*pair, lane) for pair in (NODES, NODES[::-1]) for lane in lanes]


class Scenes:
    def __init__(self, model: Model, network: Network, prefill: Server, decode: Server):
        self._model, self._network, self._prefill, self._decode = model, network, prefill, decode
        self._random = random.Random(1)
        self._idle_cache = prefill.cache_in_use()

    def _hand_off(self, prompt: list[int], cached: list[int] | None = None) -> HTTPConnection:
        name = uuid.uuid4().hex  # Decode's notification names the request, so both need one name.
        reply = Server.reply(self._prefill.begin(name, cached or prompt, 1, WISH))
        assert self._prefill.cache_in_use() > self._idle_cache, "prefill has kept no cache"
        if cached:
            del reply["kv_transfer_params"]["stile_prompt"]  # Or the plugin would notice.
        return self._decode.begin(name, prompt, ANSWER_TOKENS, reply["kv_transfer_params"])

    def _check(self, request: HTTPConnection, *prompts: list[int]) -> None:
        for choice, prompt in zip(Server.reply(request)["choices"], prompts, strict=True):
            tokens = [int(word) for word in choice["text"].split("t")[1:]]
            expected = self._model.answer(prompt)
            assert tokens == expected, f"a prompt of {len(prompt)} gave {tokens}, not {expected}"

    def _in_mid_transfer(self) -> tuple[HTTPConnection, list[int]]:
        prompt, before = self._model.new_prompt(LONG), sum(arrived_bytes())
        request = self._hand_off(prompt)
        eventually("a transfer", lambda: sum(arrived_bytes()) - before > LONG_BYTES // 20)
        assert sum(arrived_bytes()) - before < LONG_BYTES // 2, "the fault would come too late"
        return request, prompt

    def prompts_are_handed_off_while_lanes_stall_and_die(self) -> str:
        prompts = [self._model.new_prompt(length) for length in LENGTHS]
        faults = resets = 0
        with ThreadPoolExecutor(4) as pool:
            work = [pool.submit(lambda p=p: self._check(self._hand_off(p), p)) for p in prompts]
            while not all(each.done() for each in work):
                stalled, killed, unplugged = self._random.sample(FABRIC, 3)
                node = self._random.choice(NODES)
                self._network.filter("drop", both_ways([stalled]), self._random.randint(50, 400))
                resets += self._network.reset_connections(node, [killed])
                self._network.cable(node, unplugged, plugged=False)
                time.sleep(self._random.uniform(0.05, 0.3))
                self._network.cable(node, unplugged, plugged=True)
                time.sleep(self._random.uniform(0.1, 0.5))
                faults += 1
        for each in work:
            each.result()
        assert resets > 0
        return f"{len(prompts)} prompts; {faults} stalls, as many pulled cables, {resets} resets"

    def a_prefix_that_decode_has_is_not_needed_again(self) -> str:
        first = self._model.new_prompt(320)
        for prompt in (first, first + self._model.new_prompt(50), first):
            self._check(self._hand_off(prompt), prompt)
        return "3 prompts"

    def the_fallback_finishes_a_transfer_whose_fabric_dies(self) -> str:
        request, prompt = self._in_mid_transfer()
        before = arrived_bytes()[FALLBACK]
        for lane in FABRIC:
            self._network.cable(PREFILL, lane, plugged=False)
        self._check(request, prompt)
        for lane in FABRIC:
            self._network.cable(PREFILL, lane, plugged=True)
        carried = arrived_bytes()[FALLBACK] - before
        assert carried > LONG_BYTES // 10
        return f"it carried {carried >> 20} MiB"

    def a_transfer_outlasts_three_seconds_with_no_lane(self) -> str:
        request, prompt = self._in_mid_transfer()
        self._network.filter("drop", both_ways(LANES), 3000)
        self._check(request, prompt)
        return "1 prompt"

    def a_request_that_is_aborted_in_mid_transfer_harms_no_other(self) -> str:
        prompts = [self._model.new_prompt(length) for length in (40, 700)]
        self._in_mid_transfer()[0].close()
        for prompt in prompts:
            self._check(self._hand_off(prompt), prompt)
        eventually("the abort", lambda: "Aborted request" in self._decode.log.read_text())
        return "2 prompts"

    def given_another_prompts_cache_decode_gives_that_prompts_tokens(self) -> str:
        cached, asked = self._model.new_prompt(300), self._model.new_prompt(300)
        asked[-1] = cached[-1]  # Decode computes the last token again.
        assert self._model.answer(asked) != self._model.answer(cached)
        self._check(self._hand_off(asked, cached), cached)
        return "so the cache is used, and not computed again"

    def prefill_is_told_to_free_every_block(self) -> str:
        eventually("freeing", lambda: self._prefill.cache_in_use() == self._idle_cache)
        log = self._prefill.log.read_text()
        assert "expired KV blocks" not in log and "unrecognized request" not in log
        return "once each, and none by its timeout"


class ScenesWithAFullCache(Scenes):
    DECODE_BLOCKS = 128  # Of 16 tokens, so that no two long prompts fit.

    def an_aborted_requests_read_lands_in_nobodys_blocks(self) -> str:
        idle_cache, prompt = self._decode.cache_in_use(), self._model.new_prompt(1000)
        request, _ = self._in_mid_transfer()
        self._network.filter("drop", both_ways(LANES), 5000)
        request.close()
        eventually("the abort", lambda: "Aborted request" in self._decode.log.read_text())
        for _ in ("computed", "from the blocks that decode has kept"):
            self._check(self._decode.begin(uuid.uuid4().hex, prompt, ANSWER_TOKENS, None), prompt)
            eventually("the read", lambda: self._prefill.cache_in_use() == self._idle_cache)
            eventually("freeing", lambda: self._decode.cache_in_use() == idle_cache)
        return "decode's own prompt was right before and after it"


class ScenesWithOddHandoffs(Scenes):
    """They come last, since prefill keeps a handoff that nobody asks for until its timeout."""

    def _ask(self, prompts: list[list[int]], prefill_tokens: int) -> None:
        name = uuid.uuid4().hex
        reply = Server.reply(self._prefill.begin(name, prompts, prefill_tokens, WISH))
        request = self._decode.begin(name, prompts, ANSWER_TOKENS, reply["kv_transfer_params"])
        self._check(request, *prompts)

    def no_prompt_of_a_list_gets_the_first_ones_cache(self) -> str:
        self._ask([self._model.new_prompt(100) for _ in range(3)], prefill_tokens=1)
        return "3 prompts"

    def a_block_beyond_the_prompt_is_not_handed_off(self) -> str:
        self._ask([self._model.new_prompt(96)], prefill_tokens=2)
        return "1 prompt"


def play(stage: Scenes) -> None:
    for name, scene in vars(type(stage)).items():
        if callable(scene) and not name.startswith("_"):
            print(f"  ok  {name}: {scene(stage)}", flush=True)
