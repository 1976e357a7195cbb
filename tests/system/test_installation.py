"""A wheel and a git URL, each installed outside the checkout, run the main job."""

import json
import shutil
import subprocess
import sys
import venv

import httpx
import pytest

from lattice_exchange.protocol.network.tls import create_anonymous_context
from lattice_exchange.simulation.cluster import read_state
from testing.clusters import write_buyer_files
from testing.guides import REPOSITORY_DIRECTORY, build_environment, run_code
from testing.markets import generate_test_market

SERVER_PACKAGES = {"coincurve", "litestar", "opendp", "pymongo", "uvicorn", "websockets"}
MAIN_JOB = """
task_id=$(lattice buyer create-task --train train.npz --validation validation.npz --id-only)
quote_id=$(lattice buyer quote "$task_id" --max-sellers 2 --id-only)
lattice buyer pay "$quote_id" --json
"""


def run_command(*arguments):
    process = subprocess.run(list(map(str, arguments)), capture_output=True, text=True)
    assert process.returncode == 0, process.stderr
    return process.stdout


def install_package(directory, requirement):
    """Install `requirement` into a new environment in `directory`, and return its package names."""
    venv.create(directory, symlinks=True)
    pip = [sys.executable, "-m", "pip", "--python", directory / "bin" / "python"]
    lock_file = REPOSITORY_DIRECTORY / "requirements.lock"
    run_command(*pip, "install", "--no-compile", "--constraint", lock_file, requirement)
    return {
        entry["name"].lower() for entry in json.loads(run_command(*pip, "list", "--format=json"))
    }


def build_installed_environment(directory):
    """Packages are installed uncompiled, so let the first import of a module cache its bytecode."""
    return build_environment({"PYTHONDONTWRITEBYTECODE": "", "PYTHONPATH": ""}, directory / "bin")


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("installation")
    yield directory
    shutil.rmtree(directory)  # The environments take a gigabyte.


@pytest.fixture(scope="module")
def source_directory(directory):
    """A git repository with the working tree's package sources."""
    source = directory / "source"
    shutil.copytree(REPOSITORY_DIRECTORY / "src", source / "src")
    for name in ("pyproject.toml", "README.md", ".gitignore"):
        shutil.copy(REPOSITORY_DIRECTORY / name, source)
    git = ["git", "-C", source, "-c", "user.name=test", "-c", "user.email=test@localhost"]
    for arguments in (["init"], ["add", "."], ["commit", "--no-gpg-sign", "-m", "Add sources"]):
        run_command(*git, *arguments)
    return source


@pytest.fixture(scope="module")
def buyer_exports(directory, source_directory):
    """The buyer's variables for a cluster that runs from an installed wheel."""
    run_command(
        sys.executable, "-m", "pip", "wheel", "--no-deps", "-w", directory, source_directory
    )
    (wheel,) = directory.glob("*.whl")
    install_package(directory / "server", f"{wheel}[all]")
    write_buyer_files(generate_test_market(directory / "market", seller_count=2), directory)
    environment = build_installed_environment(directory / "server")
    try:
        start_command = "lattice cluster up --market market --state state --replicas 1 --workers 1"
        run_code(start_command, "sh", directory, environment)
        yield run_code("lattice cluster env --state state b0000", "sh", directory, environment)
    finally:
        run_code("lattice cluster down --state state", "sh", directory, environment)


def test_wheel_runs_the_main_job_and_serves_the_console(directory, buyer_exports):
    environment = build_installed_environment(directory / "server")
    state = read_state(directory / "state")

    payment = json.loads(run_code(buyer_exports + MAIN_JOB, "sh", directory, environment))
    tls_context = create_anonymous_context(state.ca_file)
    page = httpx.get(f"{state.api_urls[0]}/console/sign-in", verify=tls_context, timeout=60).text

    assert payment["status"] == "settled"
    assert "Sign in" in page


def test_git_install_runs_the_main_job_without_server_dependencies(
    directory, source_directory, buyer_exports
):
    git_url = f"git+{source_directory.as_uri()}"
    environment = build_installed_environment(directory / "buyer")

    base_packages = install_package(directory / "buyer", git_url)
    payment = json.loads(run_code(buyer_exports + MAIN_JOB, "sh", directory, environment))
    message = run_code("! lattice cluster up --help 2>&1", "sh", directory, environment)

    assert base_packages.isdisjoint(SERVER_PACKAGES | {"pandas", "scipy"})
    assert payment["status"] == "settled"
    assert "extra [all]" in message
