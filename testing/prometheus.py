"""Runs a real Prometheus with the configuration and the alert rules in `deploy/`."""

import json
import re
import shutil
import subprocess
from contextlib import contextmanager

import httpx

from lattice_exchange.simulation.cluster.ports import LOOPBACK_HOST, reserve_port
from testing.guides import REPOSITORY_DIRECTORY, build_environment

DEPLOY_DIRECTORY = REPOSITORY_DIRECTORY / "deploy"
_SHORT_TIMES = {
    # It is also a scrape's timeout, and a scrape takes 3 s while the store has no majority.
    r"scrape_interval: \w+": "scrape_interval: 5s",
    r"evaluation_interval: \w+": "evaluation_interval: 1s",
    r"for: \w+": "for: 1s",
    r"\[\d+m\]": "[12s]",
    r"(_seconds.*\n.*\n\s*\) > )\d+(?=\n)": r"\g<1>5",
}


def locate_program(name):
    """Return the path of a program that `scripts/test` installs."""
    path = shutil.which(name, path=build_environment({})["PATH"])
    assert path is not None, f"{name} is not on the path; see CONTRIBUTING.md"
    return path


def list_alert_names():
    return re.findall(r"- alert: (\w+)", (DEPLOY_DIRECTORY / "prometheus/alerts.yml").read_text())


def write_configuration(directory, state, api_key, *, is_accelerated):
    """Copy the shipped files for the cluster `state`. Accelerated rules differ only in times."""
    targets = json.dumps([url.removeprefix("https://") for url in state.api_urls])
    replacements = {"targets: .*": f"targets: {targets}"}
    for name in ("prometheus.yml", "alerts.yml"):
        text = (DEPLOY_DIRECTORY / "prometheus" / name).read_text()
        for pattern, value in (replacements | (_SHORT_TIMES if is_accelerated else {})).items():
            text = re.sub(pattern, value, text)
        (directory / name).write_text(text)
    (directory / "lattice-api-key").write_text(api_key + "\n")
    shutil.copy(state.ca_file, directory / "lattice-ca.pem")


@contextmanager
def run_prometheus(directory):
    """Run Prometheus on loopback, and yield a function that returns the firing alerts by name."""
    address = f"{LOOPBACK_HOST}:{reserve_port()}"
    options = ["--config.file=prometheus.yml", "--storage.tsdb.path=data"]
    command = [locate_program("prometheus"), f"--web.listen-address={address}", *options]

    def get_firing_alerts():
        try:
            response = httpx.get(f"http://{address}/api/v1/alerts", timeout=60, trust_env=False)
            alerts = response.raise_for_status().json()["data"]["alerts"]
        except httpx.HTTPError:  # It is still starting.
            return {}
        return {item["labels"]["alertname"]: item for item in alerts if item["state"] == "firing"}

    with (
        (directory / "prometheus.log").open("w") as log_file,
        subprocess.Popen(command, cwd=directory, stderr=log_file) as process,
    ):
        try:
            yield get_firing_alerts
        finally:
            process.terminate()
