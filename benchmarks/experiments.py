"""The error rates of an experiment's report, and the cost of experiments and campaigns for a sync.

Run: python -m benchmarks.experiments
"""

import time

import numpy as np
from scipy.stats import ttest_ind

from fixtures.catalog import create_item
from fixtures.feed_settings import LocalShop, create_experiment
from splitrank.feed_settings.experiment_report import estimate_metric
from splitrank.protocol.messages import SyncRequest
from splitrank.protocol.wire import decode_request


def simulate_reports(trial_count, fraction, sigma, gain=0.0, order_gain=0.0, device_count=20_000):
    """5% of devices buy, and their revenue is log-normal.

    `gain` raises the arm's conversion, and `order_gain` the size of its orders.
    """
    rng, outcomes = np.random.default_rng(1), []
    for _ in range(trial_count):
        arm_size = rng.binomial(device_count, fraction)
        sizes = np.array([device_count - arm_size, arm_size])
        indexes = np.repeat([0, 1], rng.binomial(sizes, [0.05, 0.05 * (1 + gain)]))
        revenues = rng.lognormal(3, sigma, len(indexes)) * (1 + order_gain * indexes)
        conversion, revenue = (
            estimate_metric(indexes, values, sizes.astype(float), device_count, True)[1]
            for values in (np.ones(len(indexes)), revenues)
        )
        samples = [np.pad(revenues[indexes == arm], (0, sizes[arm]))[: sizes[arm]] for arm in (0, 1)]
        lift = (1 + gain) * (1 + order_gain) - 1
        mean = 0.05 * (1 + lift) * np.exp(3 + sigma**2 / 2)
        outcomes.append(
            {
                "conversion": conversion.is_significant,
                "revenue": revenue.is_significant,
                "welch_revenue": ttest_ind(*samples, equal_var=False).pvalue < 0.05,
                "lift_coverage": revenue.lift.lower_bound <= lift <= revenue.lift.upper_bound,
                "mean_coverage": revenue.per_device.lower_bound <= mean <= revenue.per_device.upper_bound,
            }
        )
    return {name: sum(bool(each[name]) for each in outcomes) / trial_count for name in outcomes[0]}


def measure_sync(experiment_count, promoted_count):
    shop = LocalShop()
    shop.settings.experiments = {name: create_experiment(name, a=0.5) for name in "abcd"[:experiment_count]}
    shop.set_campaign(
        "a", "boost", range(1088, 1088 + promoted_count)
    ) if promoted_count else shop.apply_settings()
    phone = shop.open_phone(unit_code=0x9E3779B1)
    phone.sync_again()
    body, index, claims, model = phone.sent[-1][1].body, shop.catalog.get_index(), phone.claims, shop.model
    request, answer_sync = decode_request(body, SyncRequest), shop.catalog.assembler.answer_sync

    def time_syncs(count, has_variant):
        start_time = time.thread_time()
        for _ in range(count):
            answer_sync(index, request, claims, model, variants=shop.selector if has_variant else None)
        return (time.thread_time() - start_time) / count * 1e6

    without_us, with_us = np.min([[time_syncs(10_000, each) for each in (False, True)] for _ in range(15)], 0)
    shop.catalog.apply_changes([create_item(1088, price="1.00")])
    phone.sync_again()
    print(
        f"{experiment_count} experiments, {promoted_count} items: {without_us:.2f} -> {with_us:.2f} us, "
        f"request {len(body)} B, promoted bytes (first, unchanged, one price)",
        [len(each.promoted_updates) for each in shop.responses],
    )


if __name__ == "__main__":
    for counts in [(0, 0), (1, 16), (4, 512)]:
        measure_sync(*counts)
    cases = [(fraction, sigma) for fraction in (0.5, 0.1, 0.01) for sigma in (1, 2)]
    cases += [(0.5, 1, 0.3)] + [
        (0.1, sigma, *gains) for sigma in (1, 2) for gains in ((0.3, 0), (0, 0.3), (0, 1))
    ]
    for case in cases:
        print("fraction, sigma, gain, order gain:", case, simulate_reports(2000, *case))
