"""A vLLM server on a host of its own, which gets to Stile through its environment alone."""

import contextlib
import json
import os
import re
import signal
import subprocess
import sys
import time
import uuid
from collections.abc import Callable
from http.client import HTTPConnection
from pathlib import Path

from driver.network import FALLBACK, LANES, host, inside

PORT, PATIENCE_S = 8000, 600


def eventually(what: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < deadline, f"{what} did not happen"
        time.sleep(0.01)


class Server:
    def __init__(self, work: Path, node: int, ranks: int, log: Path, blocks: int = 2048):
        self._host, self.log, self._is_closed = host(node, FALLBACK), log, False
        lane = '[[lane]]\nlisten = "%lane{}:0"\nfallback = {}\n'
        lanes = "".join(lane.format(each, json.dumps(each == FALLBACK)) for each in LANES)
        config = work / f"stile-{node}.toml"
        config.write_text(f'key_file = "cluster.key"\n{lanes}')

        connector = {"kv_connector": "NixlConnector", "kv_role": "kv_both"}
        connector["kv_buffer_device"] = "cpu"
        command = [*inside(node), sys.executable, "-m", "vllm.entrypoints.openai.api_server"]
        command += ["--model", str(work / "model"), "--host", self._host, "--port", str(PORT)]
        command += ["--dtype", "float32", "--enforce-eager", "--max-num-batched-tokens", "32768"]
        command += ["--num-gpu-blocks-override", str(blocks), "--tensor-parallel-size", str(ranks)]
        command += ["--kv-transfer-config", json.dumps(connector), "--enable-log-requests"]
        ours = {"STILE_CONFIG": str(config), "VLLM_NIXL_SIDE_CHANNEL_HOST": self._host}
        with open(log, "w") as file:
            self._process = subprocess.Popen(
                command, env=os.environ | ours, stdout=file, stderr=file, start_new_session=True
            )

    def close(self) -> None:
        if self._is_closed:
            return
        self._is_closed = True
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self._process.pid, signal.SIGTERM)  # So that it removes its shared memory.
            with contextlib.suppress(subprocess.TimeoutExpired):
                self._process.wait(10)
            os.killpg(self._process.pid, signal.SIGKILL)
        self._process.wait()

    def is_up(self) -> bool:
        assert self._process.poll() is None, f"a server has died: see {self.log}"
        with contextlib.suppress(ConnectionError):
            return self._send("GET", "/health").getresponse().status == 200
        return False

    def begin(self, name: str, prompt: object, tokens: int, cache: object) -> HTTPConnection:
        """Closing the connection aborts the request."""
        body = {"prompt": prompt, "max_tokens": tokens, "temperature": 0, "ignore_eos": True}
        body["kv_transfer_params"] = cache
        return self._send("POST", "/v1/completions", json.dumps(body), name)

    @staticmethod
    def reply(connection: HTTPConnection) -> dict:
        with contextlib.closing(connection):
            response = connection.getresponse()
            assert response.status == 200, response.read()
            return json.load(response)

    def cache_in_use(self) -> float:
        """As a fraction. An idle server takes no notifications, so it is given a step to do."""
        self.reply(self.begin(uuid.uuid4().hex, [3], 1, None))
        metrics = self._send("GET", "/metrics").getresponse().read().decode()
        return float(re.search(r"(?m)^vllm:kv_cache_usage_perc\S* (\S+)", metrics)[1])

    def _send(self, method: str, path: str, body: str = "", name: str = "") -> HTTPConnection:
        connection = HTTPConnection(self._host, PORT, timeout=PATIENCE_S)
        headers = {"Content-Type": "application/json", "X-Request-Id": name}
        connection.request(method, path, body, headers)
        return connection
