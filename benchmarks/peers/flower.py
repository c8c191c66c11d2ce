"""The Flower peer: FedAvg over plaintext gRPC, in memory, with no deduplication and no evaluation.

It uses `start_server`, whose persistent streams are Flower's cheapest transport, and clients that answer at
once. Usage: flower.py server|clients PORT WEIGHT_COUNT CLIENT_COUNT SECONDS
"""

import logging
import os
import sys
import threading
import time

import flwr
import numpy as np
from flwr.common import ndarrays_to_parameters

_WARMUP_ROUND_COUNT = 20


class TimedFedAvg(flwr.server.strategy.FedAvg):
    """Prints the updates per CPU second of this process once `seconds` have passed after the warm-up."""

    def __init__(self, weight_count: int, client_count: int, seconds: float) -> None:
        super().__init__(
            fraction_evaluate=0.0,
            min_fit_clients=client_count,
            min_available_clients=client_count,
            initial_parameters=ndarrays_to_parameters([np.zeros(weight_count, np.float32)]),
        )
        self._seconds = seconds
        self._update_count, self._cpu_start, self._end_time = 0, 0.0, np.inf

    def aggregate_fit(self, server_round, results, failures):
        if failures:
            raise RuntimeError(f"round {server_round} had failures: {failures}")
        aggregate = super().aggregate_fit(server_round, results, failures)
        self._update_count += len(results)
        if server_round == _WARMUP_ROUND_COUNT:
            self._update_count, self._cpu_start = 0, time.process_time()
            self._end_time = time.monotonic() + self._seconds
        if time.monotonic() > self._end_time:
            print(self._update_count / (time.process_time() - self._cpu_start), flush=True)
            self._end_time = np.inf
        return aggregate


class ConstantClient(flwr.client.NumPyClient):
    def fit(self, parameters, config):
        return [parameters[0] + np.float32(0.001)], 1, {}


def main() -> None:
    role, address = sys.argv[1], f"127.0.0.1:{sys.argv[2]}"
    weight_count, client_count, seconds = int(sys.argv[3]), int(sys.argv[4]), float(sys.argv[5])
    logging.disable(logging.WARNING)
    # One core each: threads that pass the GIL between cores cost Flower more CPU time.
    os.sched_setaffinity(0, [sorted(os.sched_getaffinity(0))[-1 if role == "server" else 0]])
    if role == "server":
        strategy = TimedFedAvg(weight_count, client_count, seconds)
        config = flwr.server.ServerConfig(num_rounds=10**9)
        flwr.server.start_server(server_address=address, config=config, strategy=strategy)
        return
    time.sleep(2)  # The server imports as long as this process does, and then listens.
    options = {"server_address": address, "client": ConstantClient().to_client(), "insecure": True}
    threads = [threading.Thread(target=flwr.client.start_client, kwargs=options) for _ in range(client_count)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


if __name__ == "__main__":
    main()
