from vllm.v1.worker.cpu_worker import CPUWorker


class Worker(CPUWorker):
    def execute_model(self, step: object) -> object:
        """vLLM's own returns None on ranks above 0, which breaks every KV connector."""
        return self.model_runner.execute_model(step, None)
