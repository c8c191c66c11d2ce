"""The alert rules, evaluated by Prometheus's own promtool."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parents[2]
RULES_PATH = REPOSITORY / "deploy" / "prometheus-alerts.yml"
SYNCS = 'splitrank_gateway_syncs_total{slate="personalized"}'
ACKNOWLEDGED_UPLOADS = 'splitrank_gateway_uploads_total{result="acknowledged"}'
COMPLETED_HANDSHAKES = 'splitrank_gateway_handshakes_total{result="completed"}'
INVALID_TOKENS = 'splitrank_gateway_refusals_total{code="invalid_token"}'
# The first value of each series, and its increase in a minute.
HEALTHY_SERIES = {
    "up{}": (1, 0),
    SYNCS: (0, 6000),
    ACKNOWLEDGED_UPLOADS: (0, 600),
    COMPLETED_HANDSHAKES: (0, 3000),
    INVALID_TOKENS: (0, 6),
    'splitrank_gateway_handshakes_total{result="failed"}': (0, 30),
    'splitrank_gateway_request_seconds_bucket{le="0.1"}': (0, 600),
    'splitrank_gateway_request_seconds_bucket{le="0.25"}': (0, 600),
    'splitrank_gateway_request_seconds_bucket{le="+Inf"}': (0, 600),
    'splitrank_certificate_renewal_deadline_seconds{file="gateway.crt"}': (4 * 86400, 0),
    'splitrank_store_usage_fraction{group="0"}': (0.1, 0),
    "splitrank_gateway_ready{}": (1, 0),
    "splitrank_node_leaving{}": (0, 0),
    'splitrank_process_stalled{role="follower"}': (0, 0),
    "splitrank_store_members_not_voting{}": (0, 0),
    "splitrank_gateway_shed_level{}": (0, 0),
    "splitrank_store_available{}": (1, 0),
    "splitrank_last_publication_time_seconds{}": (0, 60),
    "splitrank_pending_uploads{}": (5, 0),
    "splitrank_quality_rollback_version{}": (0, 0),
}
# The expected alert, and the series that differ from the healthy ones. None is an absent series.
CASES = [
    (None, {}),
    (None, {SYNCS: None, ACKNOWLEDGED_UPLOADS: None, INVALID_TOKENS: (0, 0)}),
    ("NodeDown", dict.fromkeys(HEALTHY_SERIES) | {"up{}": (0, 0)}),
    (
        "NodeDown",
        dict.fromkeys(HEALTHY_SERIES) | {"up{}": "1 1 0x118", "splitrank_node_leaving{}": "0 0 stale"},
    ),
    (None, dict.fromkeys(HEALTHY_SERIES) | {"up{}": "1 1 0x118", "splitrank_node_leaving{}": "0 1 stale"}),
    ("NotScraped", dict.fromkeys(HEALTHY_SERIES)),
    ("GatewayNotReady", {"splitrank_gateway_ready{}": (0, 0)}),
    ("GatewayNotReady", {"splitrank_gateway_ready{}": None}),
    ("ProcessStalled", {'splitrank_process_stalled{role="follower"}': (1, 0)}),
    ("StoreMemberNotVoting", {"splitrank_store_members_not_voting{}": (1, 0)}),
    ("StoreUnavailable", {"splitrank_store_available{}": (0, 0)}),
    ("StoreFilling", {'splitrank_store_usage_fraction{group="0"}': (0.65, 0)}),
    ("Shedding", {"splitrank_gateway_shed_level{}": (1, 0)}),
    ("SlowRequests", {'splitrank_gateway_request_seconds_bucket{le="0.1"}': (0, 300)}),
    ("TokensRefused", {INVALID_TOKENS: (0, 600)}),
    ("TokensRefused", {SYNCS: None}),
    (
        "CertificateExpiring",
        {'splitrank_certificate_renewal_deadline_seconds{file="gateway.crt"}': (3600, 0)},
    ),
    ("HandshakesFailing", {COMPLETED_HANDSHAKES: None}),
    ("HandshakesFailing", {'splitrank_gateway_handshakes_total{result="abandoned"}': (0, 600)}),
    (
        "UploadsRefused",
        {ACKNOWLEDGED_UPLOADS: None, 'splitrank_gateway_uploads_total{result="refused"}': (0, 9)},
    ),
    ("PublicationStalled", {"splitrank_last_publication_time_seconds{}": (0, 0)}),
    ("QualityDegraded", {"splitrank_quality_rollback_version{}": (3, 0)}),
]


def test_every_alert_has_a_case_and_reads_exported_metrics():
    rules = RULES_PATH.read_text()
    assert set(re.findall(r"alert: SplitRank(\w+)", rules)) == {name for name, _ in CASES if name}
    source = "".join(path.read_text() for path in (REPOSITORY / "src").rglob("*.py"))
    for name in re.findall(r"splitrank_\w+", rules):
        assert f'"{re.sub("_(total|bucket)$", "", name)}"' in source


@pytest.mark.slow
@pytest.mark.skipif(not shutil.which("promtool"), reason="promtool is not on PATH; `make test` installs it")
@pytest.mark.parametrize(("expected_alert", "changed_series"), CASES)
def test_exactly_the_expected_alert_fires(tmp_path, expected_alert, changed_series):
    input_series = [
        {
            "series": name.replace("{", '{job="splitrank",instance="a",'),
            "values": values if isinstance(values, str) else "{}+{}x120".format(*values),
        }
        for name, values in (HEALTHY_SERIES | changed_series).items()
        if values
    ]
    query = {
        "expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
        "eval_time": "2h",
        "exp_samples": [{"labels": f'{{alertname="SplitRank{expected_alert}"}}', "value": 1}]
        * bool(expected_alert),
    }
    test = {"interval": "1m", "input_series": input_series, "promql_expr_test": [query]}
    (tmp_path / "test.yml").write_text(json.dumps({"rule_files": [str(RULES_PATH)], "tests": [test]}))
    subprocess.run(["promtool", "test", "rules", tmp_path / "test.yml"], check=True)
