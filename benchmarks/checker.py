"""The checker's cost for one part of a large run. Run: python -m benchmarks.checker [DEVICE_COUNT]

The part has DEVICE_COUNT scrolling devices for 600 s: a sync every 60 s, a session every 300 s, an upload for
each session and a version every 60 s. The verdict merges as many such parts as make 3 million devices.
"""

import sys
import time
from random import Random

import psutil

from fixtures.recorded_run import InMemoryCluster
from fixtures.scripted_gateway import VirtualClock
from splitrank.protocol.messages import SYNC_PATH, UPLOADS_PATH, SyncRequest, UploadKind, UploadRequest
from splitrank.protocol.token_format import TOKEN_SIZE
from splitrank.protocol.wire import encode_message
from splitrank.simulation.checker import records
from splitrank.simulation.checker.part import PartChecker
from splitrank.simulation.checker.summary import decode_summary, encode_summary
from splitrank.simulation.checker.verdict import evaluate_run

SCROLLING_COUNT = int(sys.argv[1]) if len(sys.argv) > 1 else 10_000
MINUTE_COUNT = 10
SESSION_MINUTES = 5
PART_COUNT = 3_000_000 // SCROLLING_COUNT


def create_token(device):
    return (b"\1\1" + device.to_bytes(16, "little")).ljust(TOKEN_SIZE, b"\0")


def generate_history(cluster):
    random = Random(1)
    for minute in range(MINUTE_COUNT):
        model = cluster.model
        tags = model.weights_digest, model.feature_space, model.feature_space
        cursor = {
            "feature_space": model.feature_space,
            "library_id": b"library",
            "block_count": 2,
            "vector_block_count": 2,
        }
        slate = cluster.answer(SYNC_PATH, encode_message(SyncRequest(token=create_token(0), **cursor)))
        for index in range(SCROLLING_COUNT):
            now, device = (
                60 * (minute + index / SCROLLING_COUNT),
                minute // SESSION_MINUTES * SCROLLING_COUNT + index,
            )
            age, token = minute % SESSION_MINUTES, create_token(device)
            if age == 0:
                yield records.Registration(device)
                yield records.StateChange(device, now, records.Transition.SESSION_START)
            request = SyncRequest(token=token, model_version=model.version - 1, slate_counter=age, **cursor)
            end_time = now + random.lognormvariate(-5, 1)
            yield records.Exchange(device, SYNC_PATH, encode_message(request), now, end_time, *slate)
            yield records.Install(device, end_time, model.version, *tags)
            if age == index % SESSION_MINUTES:
                base_version = max(model.version - random.choice([0, 0, 0, 1, 2, 3]), 1)
                upload_id, payload = random.randbytes(16), bytes([random.randrange(16)])
                body = encode_message(
                    UploadRequest(token, upload_id, base_version, UploadKind.DELTA, payload)
                )
                yield records.Train(device, now, upload_id, UploadKind.DELTA, base_version, payload)
                end_time = now + random.lognormvariate(-2.5, 0.5)
                yield records.Exchange(
                    device, UPLOADS_PATH, body, now, end_time, *cluster.answer(UPLOADS_PATH, body)
                )
            if age == SESSION_MINUTES - 1:
                yield records.StateChange(device, now + 1, records.Transition.SESSION_END)
        cluster.clock.now = 60 * (minute + 1)
        cluster.fold()


def measure(function):
    start_time = time.process_time()
    return function(), time.process_time() - start_time


def main():
    cluster = InMemoryCluster(VirtualClock())
    cluster.group_count = 30
    history = list(generate_history(cluster))
    settings = records.RunSettings(start_time=0.0, end_time=60.0 * MINUTE_COUNT)
    checker, initial_bytes = PartChecker(settings), psutil.Process().memory_info().rss
    _, record_seconds = measure(lambda: all(checker.record(record) is None for record in history))
    retained_bytes = psutil.Process().memory_info().rss - initial_bytes
    summary, summary_seconds = measure(lambda: checker.summarize(cluster.manifests))
    encoded = encode_summary(summary)
    verdict = evaluate_run([summary], cluster.manifests)
    # Copies of one part cost as much to merge as distinct parts, but their verdict is meaningless.
    _, merge_seconds = measure(
        lambda: evaluate_run((decode_summary(encoded) for _ in range(PART_COUNT)), cluster.manifests)
    )
    print(f"violations: {verdict.metrics['safety_violation_count']}")
    print(f"record: {1e6 * record_seconds / len(history):.1f} µs each, {len(history)} records")
    print(f"share of one core during the run: {record_seconds / settings.end_time:.2%}")
    print(f"retained: {retained_bytes / 1e6:.0f} MB for {len(cluster.log)} devices, each with one upload")
    print(f"summarize: {summary_seconds:.2f} s; summary: {len(encoded) / 1e3:.0f} kB")
    print(f"{PART_COUNT} parts: {PART_COUNT * len(encoded) / 1e6:.0f} MB, verdict in {merge_seconds:.1f} s")


if __name__ == "__main__":
    main()
