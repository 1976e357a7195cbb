"""What determines a seller's profile, and its build from the stored evidence."""

import asyncio
import hashlib
from collections.abc import Awaitable, Callable
from typing import NamedTuple, Self, TypeVar

import msgspec

from lattice_exchange.exchange.errors import WorkerCrashError
from lattice_exchange.exchange.market.evidence import EvidenceStore
from lattice_exchange.exchange.market.market_jobs import ProfileSources
from lattice_exchange.exchange.workers.cache_files import CacheFile, compute_code_fingerprint
from lattice_exchange.exchange.workers.worker_pool import WorkerPool
from lattice_exchange.ledger.types import Listing
from lattice_exchange.protocol.errors import ErrorCode, LatticeError

ResultT = TypeVar("ResultT")


class ProfileBuildError(LatticeError):
    """The job on a seller's evidence has failed. An error of the store or the prior is not one."""

    def __init__(self, cause: LatticeError) -> None:
        super().__init__(cause.code, cause.message)
        self.crash = cause if isinstance(cause, WorkerCrashError) else None


class Prior(NamedTuple):
    """The files that a profile is built with."""

    context_file: CacheFile
    file: CacheFile

    def has_all_files(self) -> bool:
        """Return False if a file was deleted."""
        return self.context_file.exists() and self.file.exists()


class LazyPrior(NamedTuple):
    """A prior that is fitted only if it is needed.

    Attributes:
        sample_id: Identifies its commitments.
        refit_count: The priors that came before it.
        segment_ids: The first segment of each sampled commitment.
    """

    sample_id: str
    get_prior: Callable[[], Awaitable[Prior]]
    refit_count: int = 0
    segment_ids: frozenset[str] = frozenset()


class ProfileInputs(NamedTuple):
    """Everything that determines a seller's profile.

    Attributes:
        content_id: A hash of the statistics that a commitment has released. A reissue keeps it, and
            so does an erasure that changes no erased count.
        pilot_results_id: A hash of the results of `solo_pilot_ids`.
    """

    seller_id: str
    content_id: str
    solo_pilot_ids: tuple[str, ...]
    listing_sequence: int
    prior_sample_id: str
    pilot_results_id: str = ""

    def compute_profile_id(self) -> str:
        """Hash the inputs and the code. Processors round differently, so the bytes may vary."""
        return f"{compute_code_fingerprint()}-{_hash_value(self)}"

    def compute_table_id(self) -> str:
        """Hash only what the test for copies depends on."""
        table = self._replace(solo_pilot_ids=(), prior_sample_id="", pilot_results_id="")
        return table.compute_profile_id()


class ProfileQuery(NamedTuple):
    """`commitment_id` is any commitment whose `segment_ids` have the `content_id` of `inputs`."""

    inputs: ProfileInputs
    commitment_id: str
    segment_ids: tuple[str, ...] | None = None

    def select_prior(self, prior: LazyPrior) -> Self:
        """Return the query for the same evidence with `prior`."""
        return self._replace(inputs=self.inputs._replace(prior_sample_id=prior.sample_id))


class ProfileBuilder:
    """Reads a seller's evidence and runs a job on it, at most two for each worker at a time."""

    def __init__(self, evidence: EvidenceStore, workers: WorkerPool) -> None:
        self._evidence = evidence
        self._workers = workers
        # Indexed by `is_urgent`.
        self._slots = [asyncio.Semaphore(2 * workers.worker_count) for _ in range(2)]

    async def create_query(
        self,
        listing: Listing,
        *,
        segment_ids: tuple[str, ...] | None = None,
        pilot_ids: tuple[str, ...] | None = None,
    ) -> ProfileQuery:
        """Describe the profile of `listing`, without a prior.

        `segment_ids` and `pilot_ids` select a part of the evidence. None selects all.
        """
        commitment = await self._evidence.select_segments(listing.commitment_id, segment_ids)
        if pilot_ids is None:
            pilot_ids = self._evidence.get_solo_pilot_ids(listing.commitment_id)
        content = (
            commitment.credited_segment_ids,
            commitment.row_count,
            commitment.erased_counts,
            commitment.stored_counts,
        )
        inputs = ProfileInputs(
            listing.seller_id,
            _hash_value(content),
            pilot_ids,
            self._evidence.compute_enrollment_sequence(listing.commitment_id),
            "",
            _hash_value(list(map(self._evidence.get_pilot_entry, pilot_ids))),
        )
        return ProfileQuery(inputs, listing.commitment_id, segment_ids)

    async def run_build(
        self,
        job: Callable[[ProfileSources, CacheFile], ResultT],
        query: ProfileQuery,
        lazy_prior: LazyPrior,
        output_file: CacheFile,
        *,
        is_urgent: bool,
    ) -> ResultT:
        """Return the result of `job` on the evidence of `query`."""
        inputs, prior = query.inputs, await lazy_prior.get_prior()
        async with self._slots[is_urgent]:
            sources = ProfileSources(
                prior.context_file,
                prior.file,
                inputs.seller_id,
                inputs.content_id,
                inputs.listing_sequence,
                await self._evidence.get_sketch(query.commitment_id, query.segment_ids),
                await self._evidence.get_pilot_results(inputs.solo_pilot_ids),
            )
            run_job = self._workers.run_urgent if is_urgent else self._workers.run_job
            try:
                return await run_job(job, sources, output_file)
            except LatticeError as error:
                if error.code is ErrorCode.UNAVAILABLE:
                    raise
                raise ProfileBuildError(error) from error


def _hash_value(value: object) -> str:
    return hashlib.sha256(msgspec.msgpack.encode(value)).hexdigest()[:32]
