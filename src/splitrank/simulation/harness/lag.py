"""Which results the simulator's own lag invalidates. The lag counts toward every measured duration."""

from splitrank.simulation.workload import Workload

LAG_BOUND = "max_generator_lag_p99_ms"
_LAG_METRIC = "generator_lag_p99_ms"
_MAX_DEFAULT_LAG_MS = 1000.0
_MAX_SHARE_OF_BOUND = 0.5
_NEGLIGIBLE_LAG_MS = 10.0
_MAX_SHARE_OF_METRIC = 0.1
_COMPUTING_METRICS = ("rerank_p99_ms", "rerank_max_ms")  # They omit every wait for the simulator.
_MAX_LEARNING_LAG_MS = 1000.0  # With more, sessions are lost, and so the uploads that the model learns from.
_LIFT_METRICS = ("model_lift", "late_cohort_lift", "control_gain_ratio")


def _convert_durations(values: dict[str, float], time_scale: float) -> dict[str, float]:
    """Return the metrics in `values` that include the lag, in milliseconds of wall time."""
    factors = {"_sim_s": 1000 / time_scale, "_ms": 1.0, "_s": 1000.0}
    return {
        name: value * next(factor for suffix, factor in factors.items() if name.endswith(suffix))
        for name, value in values.items()
        if name.endswith(tuple(factors)) and name not in (_LAG_METRIC, *_COMPUTING_METRICS)
    }


def get_effective_bounds(workload: Workload) -> dict[str, float]:
    """Return the workload's bounds. One on a duration implies one on the lag, if that is not set."""
    limits = {name[4:]: limit for name, limit in workload.bounds.items() if name.startswith("max_")}
    if not (limits_ms := _convert_durations(limits, workload.run.time_scale)):
        return workload.bounds
    max_lag_ms = max(_MAX_SHARE_OF_BOUND * min(limits_ms.values()), _NEGLIGIBLE_LAG_MS)
    return {LAG_BOUND: min(max_lag_ms, _MAX_DEFAULT_LAG_MS), **workload.bounds}


def list_lagging_metrics(metrics: dict[str, float], time_scale: float) -> list[str]:
    """Return the durations of which the lag may be a large part, and the gains that it may have reduced."""
    lag_ms = metrics.get(_LAG_METRIC, 0.0)
    return [
        name
        for name, duration_ms in _convert_durations(metrics, time_scale).items()
        if lag_ms > max(_NEGLIGIBLE_LAG_MS, _MAX_SHARE_OF_METRIC * duration_ms)
    ] + [name for name in _LIFT_METRICS if name in metrics and lag_ms > _MAX_LEARNING_LAG_MS]
