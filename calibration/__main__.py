"""Fit the estimator's constants on the corpus, and report the errors on left-out sources."""

import json
import re
from collections.abc import Collection
from importlib import resources
from pathlib import Path
from types import ModuleType
from typing import Annotated, Any, TypeVar

import msgspec
import typer
from threadpoolctl import threadpool_limits

from calibration.corpus.truth import TrueScores
from calibration.fit import fit_constants
from calibration.parallel import map_in_parallel
from calibration.report import format_report, tabulate_errors
from calibration.samples import Sample, SampleJob, list_sample_jobs
from lattice_exchange.valuation import estimation
from lattice_exchange.valuation.estimation.constants import CONSTANTS_FILE_NAME, Constants

RefitOption = Annotated[
    list[str] | None, typer.Option(help="With --extend, also fit this term or defect again.")
]
_Constants = TypeVar("_Constants", bound=msgspec.Struct)

app = typer.Typer(help=__doc__, add_completion=False, pretty_exceptions_enable=False)


@app.callback()
def select_command() -> None:
    """Make Typer require the name of the only command."""


@app.command("fit")
def calibrate_estimator(
    corpus_directory: Path,
    cache_directory: Annotated[Path, typer.Argument(help="Also gets errors.parquet.")],
    *,
    cached_only: Annotated[bool, typer.Option(help="Skip markets without samples.")] = False,
    extend: Annotated[
        Path | None, typer.Option(help="Keep this constants file's weights, and fit new terms.")
    ] = None,
    refit: RefitOption = None,
    dry_run: Annotated[bool, typer.Option(help="Change no constant.")] = False,
) -> None:
    """Refit both models on the unsealed markets, and rewrite the package's constants file.

    Delete CACHE_DIRECTORY/samples after a change to the estimator's measurements,
    and CACHE_DIRECTORY/evidence too after a change to sketches, pilots or the buyer's own models.
    """
    true_scores = TrueScores()

    def load_samples(job: SampleJob) -> list[Sample]:
        if cached_only and not job.get_path(cache_directory).exists():
            return []
        return job.get_samples(corpus_directory, cache_directory, true_scores)

    jobs = list_sample_jobs(corpus_directory)
    samples = [sample for market in map_in_parallel(load_samples, jobs) for sample in market]
    previous = load_previous_constants(extend, Constants, refit or ()) if extend else None
    fit = fit_constants(samples, previous)
    if not dry_run:
        write_constants(fit.constants)
    table = tabulate_errors(fit)
    table.to_parquet(cache_directory / "errors.parquet")
    print(format_report(table))


def load_previous_constants(
    path: Path, constants_type: type[_Constants], refitted_names: Collection[str]
) -> _Constants:
    """Read the constants at `path`, without the weights of the terms in `refitted_names`."""

    def remove_weights(document: dict[str, Any]) -> dict[str, Any]:
        for key in document.keys() & {"outputs", "defects"}:
            document[key] = {x: y for x, y in document[key].items() if x not in refitted_names}
        return document

    document = json.loads(path.read_bytes(), object_hook=remove_weights)
    return msgspec.convert(document, constants_type)


def write_constants(constants: msgspec.Struct, package: ModuleType = estimation) -> None:
    """Write the constants file of `package` as indented JSON in which each array has one line."""
    text = msgspec.json.format(msgspec.json.encode(constants), indent=1).decode()
    text = re.sub(r"\[[^]]*]", lambda match: "".join(match[0].split()), text)
    Path(str(resources.files(package) / CONSTANTS_FILE_NAME)).write_text(text + "\n")


if __name__ == "__main__":
    with threadpool_limits(1):
        app()
