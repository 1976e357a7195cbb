"""Fit the estimator's constants on the corpus, and report the errors on left-out sources."""

import re
from importlib import resources
from pathlib import Path
from types import ModuleType
from typing import Annotated

import msgspec
import typer
from threadpoolctl import threadpool_limits

from calibration.corpus.catalogue import is_available, list_market_names
from calibration.corpus.truth import TrueScores
from calibration.fit import fit_constants
from calibration.histories import HistoryKind
from calibration.parallel import map_in_parallel
from calibration.report import format_report, tabulate_errors
from calibration.requests import RequestBuilder
from calibration.samples import Sample, list_samples
from calibration.simulate import MarketSimulation
from lattice_exchange.valuation import estimation
from lattice_exchange.valuation.estimation.constants import CONSTANTS_FILE_NAME
from testing.caching import load_or_compute

_VARIED_MARKETS = re.compile(r"\w+-((resnet18|dinov2)-lean[0-2]|lean([0-9]|1[01]))")
_ERASURE_MARKETS = re.compile(
    r"\w+-(resnet18-lean[0-2]|lean[12]|narrow_mlp\d|separated0|weighted0)"
)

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
    dry_run: Annotated[bool, typer.Option(help="Change no constant.")] = False,
) -> None:
    """Refit both models on the unsealed markets, and rewrite the package's constants file.

    Delete CACHE_DIRECTORY/samples after a change to the estimator's measurements,
    and CACHE_DIRECTORY/evidence too after a change to sketches, pilots or the buyer's own models.
    """
    true_scores = TrueScores()

    def get_samples(key: tuple[str, bool, HistoryKind | None]) -> list[Sample]:
        name, is_varied, history_kind = key
        simulation = MarketSimulation(
            corpus_directory, cache_directory / "evidence", name, is_varied
        )
        suffix = f"-{history_kind}" if history_kind else simulation.suffix
        path = cache_directory / "samples" / f"{name}{suffix}.pickle"

        def build_samples() -> list[Sample]:
            builder = RequestBuilder(simulation, true_scores, history_kind)
            return [x for request in builder.iterate_requests() for x in list_samples(request)]

        return load_or_compute(path, build_samples) if path.exists() or not cached_only else []

    names = [name for name in list_market_names() if is_available(corpus_directory, name)]
    keys: list[tuple[str, bool, HistoryKind | None]] = [(name, False, None) for name in names]
    keys += [(name, True, None) for name in names if _VARIED_MARKETS.fullmatch(name)]
    keys += [(x, False, "selective_erasure") for x in names if _ERASURE_MARKETS.fullmatch(x)]
    samples = [sample for market in map_in_parallel(get_samples, keys) for sample in market]
    fit = fit_constants(samples)
    if not dry_run:
        write_constants(fit.constants)
    table = tabulate_errors(fit)
    table.to_parquet(cache_directory / "errors.parquet")
    print(format_report(table))


def write_constants(constants: msgspec.Struct, package: ModuleType = estimation) -> None:
    """Write the constants file of `package` as indented JSON in which each array has one line."""
    text = msgspec.json.format(msgspec.json.encode(constants), indent=1).decode()
    text = re.sub(r"\[[^]]*]", lambda match: "".join(match[0].split()), text)
    Path(str(resources.files(package) / CONSTANTS_FILE_NAME)).write_text(text + "\n")


if __name__ == "__main__":
    with threadpool_limits(1):
        app()
