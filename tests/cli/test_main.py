"""The root command: lazy imports, exit statuses and error output."""

import json
import subprocess
import sys

import pytest

from lattice_exchange import __version__
from lattice_exchange.cli.main import COMMAND_GROUPS
from lattice_exchange.cli.output import print_result
from testing.cli import call_lattice, run_lattice


@pytest.mark.parametrize("group_name", COMMAND_GROUPS)
def test_every_group_has_commands(group_name):
    expected = {"embed": "--output", "events": "--follow"}.get(group_name, "Commands")

    assert expected in call_lattice(group_name, "--help").stdout


def test_root_help_imports_no_group_and_no_heavy_library():
    code = "import sys, lattice_exchange.cli.main as m; m.build_app(None); print(*sys.modules)"

    modules = subprocess.check_output([sys.executable, "-c", code], text=True).split()

    assert {"aiohttp", "litestar", "numpy", "lattice_exchange.cli.buyer"}.isdisjoint(modules)


def test_version_option_prints_the_release():
    assert run_lattice("--version").stdout == f"{__version__}\n"


@pytest.mark.parametrize("command", ["status", "run"])
def test_missing_seller_configuration_names_the_next_step(tmp_path, command):
    process = run_lattice("seller", command, "--config", tmp_path / "seller.toml", check=False)

    assert process.returncode == 1
    assert "seller.toml does not exist: run `lattice seller join`" in process.stderr


def test_refusal_is_json_on_stderr_with_exit_status_1(tmp_path):
    process = run_lattice("cluster", "status", "--state", tmp_path, "--json", check=False)

    assert (process.returncode, process.stdout) == (1, "")
    assert json.loads(process.stderr)["code"] == "not_found"


def test_missing_file_is_a_message_and_not_a_traceback(tmp_path):
    process = run_lattice("buyer", "verify", tmp_path / "absent", "--public-key", "00", check=False)

    assert process.returncode == 1
    assert process.stderr == f"error: invalid_file: {tmp_path}/absent: No such file or directory\n"


def test_missing_connection_settings_are_named():
    process = run_lattice("buyer", "account", check=False, environment={"LATTICE_API_KEY": ""})

    assert process.returncode == 1
    assert "LATTICE_API_KEY" in process.stderr


def test_cluster_up_refuses_a_directory_without_a_market(tmp_path):
    arguments = ("--market", tmp_path, "--state", tmp_path / "state")

    process = run_lattice("cluster", "up", *arguments, check=False)

    assert "reference.npz" in process.stderr
    assert list(tmp_path.iterdir()) == []


def test_names_stay_text_in_tables(capsys):
    print_result([{"name": "[bold]a[/bold]"}, {"name": "\x1b[2Jb"}], as_json=False)

    rows = [line.strip() for line in capsys.readouterr().out.splitlines()]
    assert rows == ["name", "[bold]a[/bold]", "'\\x1b[2Jb'"]
