"""Everything known about one commitment, in the form that valuations read."""

import hashlib
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace

import numpy as np

from lattice_exchange.datasets.transform import MAX_ROW_NORM
from lattice_exchange.models.full_width import FullWidthModel
from lattice_exchange.models.input_map import get_input_scale
from lattice_exchange.models.network import compute_logits
from lattice_exchange.protocol.arrays import BoolArray, FloatArray
from lattice_exchange.protocol.specs import ModelKind
from lattice_exchange.valuation.market.appended_errors import estimate_appended_error_share
from lattice_exchange.valuation.market.label_confusion import build_confused_teachers
from lattice_exchange.valuation.market.label_errors import ErrorRates, estimate_error_rates
from lattice_exchange.valuation.market.pilot_mixing import PilotMixing
from lattice_exchange.valuation.market.synthetic_table import SyntheticTable, draw_synthetic_table
from lattice_exchange.valuation.market.teachers import (
    Teacher,
    build_linear_model,
    build_pilot_teachers,
    build_teachers,
    measure_error_rate,
)
from lattice_exchange.valuation.market.trained_classes import (
    compute_linear_untrained_share,
    compute_mlp_untrained_share,
    find_trained_classes,
)
from lattice_exchange.valuation.pilots.consistency import (
    MAX_SHARE_ERROR,
    compute_share_error,
    find_learned_classes,
)
from lattice_exchange.valuation.pilots.coordinator import PilotResult
from lattice_exchange.valuation.pilots.models import (
    PilotModel,
    SellerPilots,
    build_seller_pilots,
)
from lattice_exchange.valuation.pilots.operator_gain import measure_operator_gain
from lattice_exchange.valuation.statistics.clones import is_reference_copy
from lattice_exchange.valuation.statistics.context import MarketContext
from lattice_exchange.valuation.statistics.density import SiteDensity
from lattice_exchange.valuation.statistics.distance import (
    Embedding,
    QuantizedEmbedding,
    embed_moments,
)
from lattice_exchange.valuation.statistics.fingerprints import Fingerprint, build_fingerprint
from lattice_exchange.valuation.statistics.moments import ClassMeans, ClassMoments
from lattice_exchange.valuation.statistics.quadratic_classifier import RANKS, QuadraticClassifier
from lattice_exchange.valuation.statistics.reference_span import is_within_spans
from lattice_exchange.valuation.statistics.segments import TableSplit, build_table_splits
from lattice_exchange.valuation.statistics.sketch import (
    compute_variance_bound,
    decode_sketch,
    denoise_moments,
    measure_saturation,
)
from lattice_exchange.valuation.statistics.surrogate import train_surrogate
from lattice_exchange.valuation.types import MAX_ERASED_SHARE, ReleasedSketch

_MIN_LOGIT_RANGE = 0.01
# In units of the row norm's bound. Between them, a shift towards zero rules out a larger scale.
_SHIFTS = (0.05, 0.15)


@dataclass(frozen=True)
class SellerProfile:
    """One commitment's evidence. It depends on other sellers only through the market prior.

    Attributes:
        evidence_id: A cache key for the commitment, its denoised moments and its pilots. It
            does not cover `listing_sequence`.
        row_count: The audited size.
        fingerprint: The moments before shrinkage, for clone detection.
        table_splits: The same for the rows before each append, and for the remaining rows.
        is_reference_copy: Whether the table was made from the public reference set.
        class_row_counts: The tested counts. Training weights every row, so unlike `row_count`
            they are not discounted by the duplicate allowance.
        sketch_noise: The deviation of the privacy noise in a covariance entry of a typical row's
            class.
        erased_share: See `ReleasedSketch`, also for `erased_counts`.
        saturated_share: The share of the rows in segments that may have a far larger scale.
        variance_bound: See `compute_variance_bound`.
        linear_untrained_share: See `compute_linear_untrained_share`.
        mlp_untrained_share: See `compute_mlp_untrained_share`.
        sketch_error_rate: The share of the sketch's Gaussians that the linear teacher mislabels.
        is_sketch_refuted: Whether `teachers` are those of `build_pilot_teachers`.
        teachers: The label distribution that an estimate uses, by the kind of the task's model.
        pilot_mixings: Those teachers in terms of the logits of `pilots`.
        quadratic_classifier: Fitted to `synthetic_table`, with the classes that it was drawn from.
        error_rates: Unproven. None without label counts. They include `appended_error_share`.
        appended_error_share: See `estimate_appended_error_share`.
        operator_gain: See `measure_operator_gain`.
        pilot_share_errors: The result of `compute_share_error` for each kind that has a pilot.
        sketch_model: The logistic model of this sketch without the market prior, which would
            credit the seller with the other sellers' evidence.
        stored_profile: The same evidence with the unproven class counts of all stored records, if
            the sketches read only a part of them. No price, cap or rank may read it.
    """

    seller_id: str
    commitment_id: str
    listing_sequence: int
    evidence_id: str
    row_count: int
    moments: ClassMeans
    fingerprint: Fingerprint
    table_splits: tuple[TableSplit, ...]
    is_reference_copy: bool
    class_row_counts: FloatArray
    sketch_noise: float
    erased_share: float
    erased_counts: FloatArray | float
    saturated_share: float
    variance_bound: float
    linear_untrained_share: float
    mlp_untrained_share: float
    sketch_error_rate: float
    is_sketch_refuted: bool
    quantized_embedding: QuantizedEmbedding
    density: SiteDensity
    teachers: dict[ModelKind, Teacher]
    pilot_mixings: dict[ModelKind, PilotMixing]
    synthetic_table: SyntheticTable
    quadratic_classifier: QuadraticClassifier
    error_rates: ErrorRates | None
    appended_error_share: float
    operator_gain: float
    pilot_share_errors: dict[ModelKind, float]
    pilots: SellerPilots
    sketch_model: FullWidthModel
    stored_profile: "SellerProfile | None" = None

    @property
    def embedding(self) -> Embedding:
        """That of the denoised moments."""
        return self.quantized_embedding.restore_embedding()

    @property
    def has_unproven_rows(self) -> bool:
        """Whether training may read rows or labels that its screening interval leaves out."""
        is_confused = any(teacher.confusion is not None for teacher in self.teachers.values())
        return self.stored_profile is not None or self.erased_share > 0 or is_confused

    def get_stored_profile(self) -> "SellerProfile":
        """Return the profile of the whole table, for a prediction that decides no price or rank."""
        return self.stored_profile or self

    def remove_index_inputs(self) -> "SellerProfile":
        """Return the profile without the arrays that only the index and the clone test read.

        A valuation gets the teachers' residual logits from `pilot_mixings`.
        """
        return replace(
            self,
            fingerprint=self.fingerprint.remove_covariances(),
            table_splits=(),
            teachers={kind: x.remove_residual_weights() for kind, x in self.teachers.items()},
            stored_profile=self.stored_profile and self.stored_profile.remove_index_inputs(),
        )

    def get_sold_pilots(self) -> SellerPilots:
        """Return the pilots that are priced and delivered: none if one contradicts the sketch."""
        is_consistent = max(self.pilot_share_errors.values(), default=0.0) <= MAX_SHARE_ERROR
        return self.pilots if is_consistent else SellerPilots()

    def get_sold_operator_gain(self) -> float:
        """Return `operator_gain`, or 0 if it comes from pilots that are not sold."""
        return self.operator_gain if self.get_sold_pilots() is self.pilots else 0.0


def build_seller_profile(
    context: MarketContext,
    prior: ClassMoments,
    *,
    seller_id: str,
    commitment_id: str,
    listing_sequence: int,
    sketch: ReleasedSketch,
    pilots: Sequence[PilotResult],
    segments: Sequence[tuple[int, ReleasedSketch]] = (),
    pilot_sketches: Mapping[str, ReleasedSketch] | None = None,
    count_stored_rows: Callable[[FloatArray], FloatArray | None] = lambda _: None,
) -> SellerProfile:
    """Denoise `sketch` and attach the best pilot of each kind that ran on this commitment alone.

    `segments` are the parts of `sketch`. See `build_table_splits`. `pilot_sketches` has, by pilot
    ID, the part of `sketch` that a pilot from before an append trained on. `count_stored_rows`
    maps its counts to those of `stored_profile`, or to None if there is none.

    Raises:
        LatticeError: `numerical_failure` if the sketch gives no finite model.
    """
    noisy, task, pilot_sketches = decode_sketch(sketch), context.operator_task, pilot_sketches or {}
    sketched = denoise_moments(noisy, prior)
    # Neither the sketch's model nor the test for copies depends on other sellers.
    own_moments = denoise_moments(noisy, context.reference_moments)
    fingerprint = build_fingerprint(noisy, own_moments, context.reference_moments)
    table_splits = build_table_splits(segments, own_moments, context.reference_moments)
    is_public = is_reference_copy(fingerprint, context.reference_table_moments)
    is_public = is_public or is_within_spans(noisy, context.reference_spans)
    own_weights = train_surrogate(own_moments, task.train, task.baseline_weights)
    sketch_model = build_linear_model(own_weights)
    solo_results = [result for result in pilots if result.seller_ids == (seller_id,)]
    seller_pilots = _remove_constant_pilots(build_seller_pilots(solo_results), sketched.means)
    linear_models = [sketch_model, *filter(None, [seller_pilots.linear])]
    trained_masks = find_trained_classes(seller_pilots, sketch, pilot_sketches)
    untrained_share = compute_linear_untrained_share(seller_pilots, sketch, pilot_sketches)
    confused_teachers = build_confused_teachers(
        context, prior, seller_pilots, sketch, pilot_sketches
    )
    error_rates = estimate_error_rates(seller_pilots)
    error_share = estimate_appended_error_share(seller_pilots, sketch, pilot_sketches)
    saturated_share = _compute_saturated_share(context, [x for _, x in segments] or [sketch])

    def build_profile(moments: ClassMoments, weights: FloatArray) -> SellerProfile:
        class_masks = dict(trained_masks)
        share_errors = _compute_share_errors(seller_pilots, moments, prior, pilot_sketches)
        if sketch.erased_share <= MAX_ERASED_SHARE:
            class_masks |= _exclude_unlearned_classes(
                seller_pilots, moments, share_errors, class_masks
            )
        teachers = build_teachers(moments, weights, seller_pilots, class_masks, untrained_share)
        teachers |= confused_teachers
        sketch_error_rate = measure_error_rate(teachers["logistic_regression"], moments)
        pilot_teachers = None
        if (
            sketch.erased_share > MAX_ERASED_SHARE
            and error_rates is not None
            and not class_masks
            and (pilot_teachers := build_pilot_teachers(moments, weights, seller_pilots))
        ):
            teachers, sketch_error_rate = pilot_teachers, error_rates.overall
        table = draw_synthetic_table(moments, moments.counts, teachers["logistic_regression"])
        return SellerProfile(
            seller_id=seller_id,
            commitment_id=commitment_id,
            listing_sequence=listing_sequence,
            evidence_id=f"{commitment_id}-{_hash_evidence(moments, seller_pilots)}",
            row_count=sketch.credited_row_count,
            moments=ClassMeans(moments.counts, moments.means),
            fingerprint=fingerprint,
            table_splits=table_splits,
            is_reference_copy=is_public,
            class_row_counts=moments.counts,
            sketch_noise=float(moments.shares @ np.sqrt(noisy.covariance_variances)),
            erased_share=sketch.erased_share,
            erased_counts=sketch.erased_counts,
            saturated_share=saturated_share,
            variance_bound=compute_variance_bound(noisy),
            linear_untrained_share=untrained_share,
            mlp_untrained_share=compute_mlp_untrained_share(seller_pilots, sketch, pilot_sketches),
            sketch_error_rate=sketch_error_rate,
            is_sketch_refuted=pilot_teachers is not None,
            quantized_embedding=QuantizedEmbedding.from_embedding(embed_moments(moments)),
            density=SiteDensity.from_moments(moments),
            teachers=teachers,
            pilot_mixings={
                kind: PilotMixing.from_teacher(teacher, seller_pilots)
                for kind, teacher in teachers.items()
            },
            synthetic_table=table,
            quadratic_classifier=QuadraticClassifier.from_rows(
                table.restore_inputs(), table.labels, moments.counts, max(RANKS)
            ),
            error_rates=error_rates and error_rates.add_random_labels(error_share, moments.shares),
            appended_error_share=error_share,
            operator_gain=measure_operator_gain(context, linear_models, moments.counts),
            pilot_share_errors=share_errors,
            pilots=seller_pilots,
            sketch_model=sketch_model,
        )

    weights = train_surrogate(sketched, task.train, own_weights)
    profile = build_profile(sketched, weights)
    if (counts := count_stored_rows(sketched.counts)) is None:
        return profile
    stored = replace(sketched, counts=counts)
    stored_weights = train_surrogate(stored, task.train, weights)
    return replace(profile, stored_profile=build_profile(stored, stored_weights))


def _compute_saturated_share(context: MarketContext, segments: Sequence[ReleasedSketch]) -> float:
    """Exclude segments whose mean is nearer to zero features than the reference set's.

    Another site's offset saturates a table too, but a larger scale moves its mean away from zero.
    """
    origin = context.project_features(np.zeros((1, context.transform.input_width), np.float32))[0]
    direction = origin / max(float(np.linalg.norm(origin)), 1e-9)
    radius, saturated_count = MAX_ROW_NORM * get_input_scale(context.dimension), 0.0
    for segment in segments:
        if saturation := measure_saturation(segment):
            offsets = decode_sketch(segment).means - context.reference_table_moments.means
            shift = np.average(offsets @ direction, weights=segment.counts) / radius
            saturated_count += saturation * segment.counts.sum() * np.interp(shift, _SHIFTS, (1, 0))
    return float(saturated_count / sum(segment.counts.sum() for segment in segments))


def _compute_share_errors(
    pilots: SellerPilots,
    moments: ClassMoments,
    prior: ClassMoments,
    pilot_sketches: Mapping[str, ReleasedSketch],
) -> dict[ModelKind, float]:
    errors: dict[ModelKind, float] = {}
    for kind, pilot in pilots.get_models().items():
        sketch = pilot_sketches.get(pilot.pilot_id)
        trained = moments if sketch is None else denoise_moments(decode_sketch(sketch), prior)
        errors[kind] = compute_share_error(trained, pilot.architecture, pilot.parameters)
    return errors


def _exclude_unlearned_classes(
    pilots: SellerPilots,
    moments: ClassMoments,
    share_errors: Mapping[ModelKind, float],
    class_masks: Mapping[ModelKind, BoolArray],
) -> dict[ModelKind, BoolArray]:
    """Return the valid classes of each pilot that contradicts the class shares of `moments`.

    A pilot weighs patients, so it barely learns a class whose records belong to few of them.
    """
    masks = {
        kind: find_learned_classes(moments, pilot.architecture, pilot.parameters)
        & class_masks.get(kind, True)
        for kind, pilot in pilots.get_models().items()
        if share_errors[kind] > MAX_SHARE_ERROR
    }
    return {kind: mask for kind, mask in masks.items() if (mask != (moments.counts > 0)).any()}


def _remove_constant_pilots(pilots: SellerPilots, class_means: FloatArray) -> SellerPilots:
    """A pilot with equal logits at all `class_means` is no evidence, and narrows no interval."""

    def filter_pilot(pilot: PilotModel) -> PilotModel | None:
        logits = compute_logits(pilot.parameters, pilot.architecture, class_means)
        return pilot if np.ptp(logits, axis=1).max() > _MIN_LOGIT_RANGE else None

    return SellerPilots(*(pilot and filter_pilot(pilot) for pilot in (pilots.linear, pilots.mlp)))


def _hash_evidence(moments: ClassMoments, pilots: SellerPilots) -> str:
    digest = hashlib.sha256(moments.means.tobytes())
    digest.update(moments.covariances.tobytes())
    digest.update(moments.counts.tobytes())
    for pilot in pilots.get_models().values():
        digest.update(
            repr((pilot.pilot_id, pilot.effective_row_count, pilot.label_counts)).encode()
        )
    return digest.hexdigest()[:16]
