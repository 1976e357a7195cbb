"""The systemd units and the Prometheus files pass their own tools."""

import json
import re
import shlex
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import pytest

from lattice_exchange.exchange.tasks.store_space import MAX_HEADROOM_BYTES
from testing.cli import call_lattice
from testing.guides import REPOSITORY_DIRECTORY
from testing.prometheus import (
    DEPLOY_DIRECTORY,
    list_alert_names,
    locate_program,
    write_configuration,
)

UNIT_FILES = sorted((DEPLOY_DIRECTORY / "systemd").iterdir())
parametrize_by_unit = pytest.mark.parametrize("unit_file", UNIT_FILES, ids=lambda path: path.name)


def run_program(name, *arguments):
    """Return the exit code and all output."""
    process = subprocess.run([locate_program(name), *arguments], capture_output=True, text=True)
    return process.returncode, process.stdout + process.stderr


@parametrize_by_unit
def test_systemd_accepts_the_unit_without_a_warning(unit_file, tmp_path):
    path = tmp_path / unit_file.name.replace("@", "@instance")
    text = unit_file.read_text().replace("/opt/lattice/bin", str(Path(sys.executable).parent))

    def verify_unit(content):
        path.write_text(content)
        return run_program("systemd-analyze", "verify", "--recursive-errors=no", path)

    assert verify_unit(text) == (0, "")
    assert "Restrat" in verify_unit(text.replace("Restart=", "Restrat="))[1]


@parametrize_by_unit
def test_units_command_gets_as_far_as_its_configuration(unit_file, tmp_path):
    (command,) = re.findall(r"^ExecStart=\S+ (.*)", unit_file.read_text(), re.MULTILINE)

    process = call_lattice(*shlex.split(command.replace("/var/lib", str(tmp_path))))

    assert process.returncode == 1
    assert str(tmp_path) in process.stderr


def test_promtool_accepts_the_configuration_and_every_rule(tmp_path):
    (tmp_path / "ca.pem").touch()
    state = SimpleNamespace(api_urls=["https://node0.example:8443"], ca_file=tmp_path / "ca.pem")
    write_configuration(tmp_path, state, "key", is_accelerated=False)

    exit_code, output = run_program("promtool", "check", "config", tmp_path / "prometheus.yml")

    assert exit_code == 0, output
    assert f"SUCCESS: {len(list_alert_names())} rules found" in output


def check_rules(directory, **test):
    """Run one promtool `test` of the shipped rules, on samples that are a minute apart."""
    rule_test = {
        "rule_files": [str(DEPLOY_DIRECTORY / "prometheus/alerts.yml")],
        "tests": [{"interval": "1m", **test}],
    }
    (path := directory / "test.yml").write_text(json.dumps(rule_test))
    exit_code, output = run_program("promtool", "test", "rules", path)
    assert exit_code == 0, output


def test_low_store_space_fires_an_alert_until_it_is_enlarged(tmp_path):
    """It fires before any buyer is refused for the headroom."""
    series = {
        "series": 'lattice_store_spare_bytes{job="lattice", store="main"}',
        "values": f"{2**34}x4 {MAX_HEADROOM_BYTES + 2**29}x4 {2**34}x4",
    }
    alert = {
        "exp_labels": {"job": "lattice", "store": "main", "severity": "warning"},
        "exp_annotations": {"summary": "The store main has 4.5GiB left for uploads."},
    }
    checks = [
        {"eval_time": time, "alertname": "LatticeStoreSpaceLow", "exp_alerts": alerts}
        for time, alerts in [("4m", []), ("8m", [alert]), ("12m", [])]
    ]

    check_rules(tmp_path, input_series=[series], alert_rule_test=checks)


@pytest.mark.parametrize(
    ("name", "metric", "bad_value", "good_value"),
    [
        ("LatticeObjectSpaceLow", "object_spare_bytes", MAX_HEADROOM_BYTES + 2**29, 2**34),
        ("LatticeObjectsLost", "lost_groups", 1, 0),
        ("LatticeObjectServerDegraded", "object_server_damaged_objects", 1, 0),
    ],
)
def test_object_alert_follows_its_gauge(tmp_path, name, metric, bad_value, good_value):
    series = {
        "series": f'lattice_{metric}{{job="lattice"}}',
        "values": f"{good_value}x9 {bad_value}x9 {good_value}x9",
    }
    expression = f'count(ALERTS{{alertname="{name}", alertstate="firing"}}) or vector(0)'
    checks = [
        {"expr": expression, "eval_time": time, "exp_samples": [{"labels": "{}", "value": count}]}
        for time, count in [("9m", 0), ("19m", 1), ("25m", 0)]
    ]

    check_rules(tmp_path, input_series=[series], promql_expr_test=checks)


JOB_ALERTS = [
    ("LatticeReplicaDown", "store_unavailable_replicas{", 1, 0),
    ("LatticeStoreSpaceLow", "store_spare_bytes{", 0, 2**34),
    ("LatticeArchiveLagging", "archive_lag_seconds{", 100, 1),
    ("LatticePaymentHeld", 'oldest_open_payment_age_seconds{state="held", ', 300, 0),
    ("LatticeAuditFailed", "unreviewed_failed_audits{", 1, 0),
]


def check_alert_counts(directory, name, values_by_series, counts_by_time):
    series = [
        {"series": f'lattice_{key}, job="lattice"}}', "values": values}
        for key, values in values_by_series.items()
    ]
    expression = f'count(ALERTS{{alertname="{name}", alertstate="firing"}}) or vector(0)'
    checks = [
        {"expr": expression, "eval_time": time, "exp_samples": [{"labels": "{}", "value": count}]}
        for time, count in counts_by_time.items()
    ]
    check_rules(directory, input_series=series, promql_expr_test=checks)


@pytest.mark.parametrize(("name", "metric", "bad_value", "good_value"), JOB_ALERTS)
def test_outage_without_a_majority_resolves_no_alert(tmp_path, name, metric, bad_value, good_value):
    """Node `b` is removed while its value is bad, which must not prolong the alert."""
    values_by_series = {
        f'{metric}instance="a"': f"{bad_value}x19 stale _x39 {good_value}x9",
        'store_has_majority{store="main", instance="a"': "1x19 0x39 1x9",
        f'{metric}instance="b"': f"{bad_value}x4 stale",
        'store_has_majority{store="main", instance="b"': "1x4 stale",
    }

    check_alert_counts(tmp_path, name, values_by_series, {"19m": 1, "21m": 1, "59m": 1, "61m": 0})


@pytest.mark.parametrize("is_last_value_bad", [False, True])
@pytest.mark.parametrize(("name", "metric", "bad_value", "good_value"), JOB_ALERTS)
def test_current_values_override_those_of_a_node_without_a_majority(
    tmp_path, name, metric, bad_value, good_value, is_last_value_bad
):
    """Node `b` loses the majority at minute 5, and node `a` from minute 20 to minute 29."""
    values_by_series = {
        f'{metric}instance="a"': f"{good_value}x9 {bad_value}x9 stale _x9 {good_value}x9",
        'store_has_majority{store="main", instance="a"': "1x19 0x9 1x9",
        f'{metric}instance="b"': f"{bad_value if is_last_value_bad else good_value}x4 stale",
        'store_has_majority{store="main", instance="b"': "1x4 0x34",
    }

    check_alert_counts(tmp_path, name, values_by_series, {"9m": 0, "19m": 1, "29m": 1, "31m": 0})


QUOTE_LABELS = 'method="POST", route="/v1/quotes", status='
USER_ALERTS = {
    "LatticeRequestsFailing": {
        f'http_request_seconds_count{{{QUOTE_LABELS}"200"': "0+100x400",
        f'http_request_seconds_count{{{QUOTE_LABELS}"503"': "0+1x99 100+9x199 1900+0x100",
    },
    "LatticeQuotesSlow": {
        f'http_request_seconds_count{{{QUOTE_LABELS}"200"': "0+100x400",
        f'http_request_seconds_bucket{{le="30.0", {QUOTE_LABELS}"200"': (
            "0+100x99 10000+95x199 29000+100x100"
        ),
    },
    "LatticeSellersOffline": {
        'listed_sellers{state="offline"': "20x99 120x199 20x100",
        'listed_sellers{state="ready"': "380x99 280x199 380x100",
    },
    # It starts with a backlog that shrinks.
    "LatticePilotsStuck": {'listed_sellers{state="awaiting_pilots"': "33-1x30 3x268 0x100"},
    "LatticeDeliveryLate": {
        'oldest_open_payment_age_seconds{state="undelivered"': "60x99 60+60x199 0x100"
    },
}


@pytest.mark.parametrize("name", USER_ALERTS)
def test_alert_fires_only_while_users_are_affected(tmp_path, name):
    check_alert_counts(tmp_path, name, USER_ALERTS[name], {"99m": 0, "299m": 1, "330m": 0})


def test_promtool_accepts_each_query_of_the_dashboard(tmp_path):
    panels = json.loads((DEPLOY_DIRECTORY / "grafana/lattice.json").read_text())["panels"]
    queries = [x["expr"].replace("$__rate_interval", "1m") for y in panels for x in y["targets"]]
    rules = [{"record": f"query_{index}", "expr": query} for index, query in enumerate(queries)]
    (path := tmp_path / "rules.yml").write_text(
        json.dumps({"groups": [{"name": "dashboard", "rules": rules}]})
    )

    assert f"SUCCESS: {len(queries)} rules" in run_program("promtool", "check", "rules", path)[1]


def test_accelerated_rules_have_short_thresholds_of_time(tmp_path):
    (tmp_path / "ca.pem").touch()
    state = SimpleNamespace(api_urls=[], ca_file=tmp_path / "ca.pem")

    write_configuration(tmp_path, state, "key", is_accelerated=True)

    assert (tmp_path / "alerts.yml").read_text().count(") > 5\n") == 2


def test_guide_explains_every_alert():
    guide = (REPOSITORY_DIRECTORY / "docs" / "operating/monitoring.md").read_text()

    assert sorted(re.findall(r"^\| `(Lattice\w+)`", guide, re.MULTILINE)) == sorted(
        list_alert_names()
    )
