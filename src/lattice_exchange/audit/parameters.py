"""Protocol constants, and the integers that prover and verifier must both derive exactly."""

import math
from dataclasses import dataclass
from fractions import Fraction

PROTOCOL_VERSION = 1
SEED_SIZE = 32

MAX_VECTOR_LENGTH = 1024
NORM_BOUND = 127
NORM_PADDING_COLUMN_COUNT = 4
SLACK_ENTRY_COUNT = 16

MAX_DIMENSION = 256
MAX_CLASS_COUNT = 512
MAX_ROW_COUNT = 2**21
MIN_TESTED_COUNT = 32
MAX_MANIFEST_SIZE = 24 * 2**20
MAX_ANSWER_SIZE = 40 * 2**20
MAX_UPDATE_SIZE = MAX_MANIFEST_SIZE + 2**20

# Shares of a sketch's rho. The manifest releases the counts, and the answer releases the others.
COUNT_RHO_SHARE = Fraction(4, 100)
SUM_RHO_SHARE = Fraction(32, 100)
MOMENT_RHO_SHARE = Fraction(64, 100)
# The duplicate test's verdict costs this share in addition; see `verdict`.
VERDICT_RHO_SHARE = Fraction(4, 100)
# So do the counts of erased rows, over the segment's lifetime; see `erasure_proof`.
ERASURE_RHO_SHARE = 2 * COUNT_RHO_SHARE
# Covers the truncation of all noise, and a table that fails although its noisy verdict passed.
ENROLLMENT_DELTA = 3e-8

PROJECTION_COUNT = 32
RESIDUE_MODULUS = 4093
RESIDUE_VARIANCE = (RESIDUE_MODULUS**2 - 1) // 12
DUPLICATE_ALLOWANCES = (1.25, 2.5, 5.0, 10.0)
DEFAULT_DUPLICATE_ALLOWANCE = DUPLICATE_ALLOWANCES[0]
EXCESS_STEPS_PER_DEVIATION = 64
# An upper bound on the variance of the square of a uniform residue.
_SQUARED_RESIDUE_VARIANCE = Fraction(RESIDUE_MODULUS**4, 180)
# In deviations of the verdict's noise: from an honest table's statistic to the threshold of the
# seller's decision, and from there to the limit that the proof enforces.
_THRESHOLD_DEVIATION_COUNT = 5
_LIMIT_DEVIATION_COUNT = 6

# Entry C - 1 bounds the squared norm of an honest table's m = 32 C quantized excesses by
# floor((64 sqrt(T) + sqrt(m))^2), where the squared positive parts of m standard normals sum to
# more than T with probability 1e-8. A table keeps floating point out of the protocol.
# fmt: off
_HONEST_BOUNDS = (
    313_774, 442_700, 557_836, 665_759, 769_046, 869_029, 966_501, 1_061_982,
    1_155_833, 1_248_319, 1_339_638, 1_429_945, 1_519_365, 1_607_997, 1_695_925, 1_783_216,
    1_869_930, 1_956_118, 2_041_821, 2_127_078, 2_211_921, 2_296_380, 2_380_481, 2_464_247,
    2_547_698, 2_630_853, 2_713_728, 2_796_340, 2_878_703, 2_960_828, 3_042_728, 3_124_413,
    3_205_894, 3_287_180, 3_368_278, 3_449_198, 3_529_947, 3_610_531, 3_690_957, 3_771_230,
    3_851_358, 3_931_344, 4_011_194, 4_090_912, 4_170_504, 4_249_973, 4_329_323, 4_408_558,
    4_487_682, 4_566_697, 4_645_608, 4_724_417, 4_803_127, 4_881_742, 4_960_262, 5_038_692,
    5_117_033, 5_195_289, 5_273_460, 5_351_549, 5_429_559, 5_507_491, 5_585_347, 5_663_129,
    5_740_838, 5_818_477, 5_896_046, 5_973_548, 6_050_983, 6_128_354, 6_205_662, 6_282_908,
    6_360_093, 6_437_218, 6_514_285, 6_591_295, 6_668_250, 6_745_149, 6_821_994, 6_898_787,
    6_975_528, 7_052_218, 7_128_857, 7_205_448, 7_281_991, 7_358_486, 7_434_935, 7_511_338,
    7_587_696, 7_664_010, 7_740_281, 7_816_509, 7_892_694, 7_968_839, 8_044_943, 8_121_006,
    8_197_030, 8_273_016, 8_348_963, 8_424_872, 8_500_744, 8_576_580, 8_652_380, 8_728_144,
    8_803_874, 8_879_568, 8_955_229, 9_030_856, 9_106_451, 9_182_012, 9_257_542, 9_333_039,
    9_408_506, 9_483_941, 9_559_346, 9_634_721, 9_710_066, 9_785_382, 9_860_669, 9_935_928,
    10_011_158, 10_086_360, 10_161_535, 10_236_682, 10_311_803, 10_386_897, 10_461_965, 10_537_007,
)
# fmt: on


@dataclass(frozen=True)
class NoiseParameters:
    """Variances of the sketch noise, and the proven bounds on its squared norm.

    Attributes:
        sum_variance: Variance of each entry of the per-class sums.
        moment_variance: Variance of each off-diagonal second moment; the diagonal has twice this.
        sum_bound: Bound on the squared norm of the noise on all sums.
        moment_bound: Bound on the squared norm of the noise on all upper triangles.
    """

    sum_variance: int
    moment_variance: int
    sum_bound: int
    moment_bound: int


def choose_vector_length(entry_count: int) -> int:
    """Return the length of the vectors into which `entry_count` committed entries are cut.

    The fixed cost of an enrollment is proportional to the length, and the number of commitments
    to its inverse. The limits are where the two balance (journal/audit-speed.md).
    """
    if entry_count < 1_500_000:
        return 256
    return 512 if entry_count < 6_000_000 else MAX_VECTOR_LENGTH


def compute_count_variance(rho: float) -> int:
    """Return the variance of the noise on each class's row count."""
    return math.ceil(1 / (2 * COUNT_RHO_SHARE * _convert_decimal(rho)))


def compute_count_margin(rho: float) -> int:
    """Return the bound on the count noise: six standard deviations, rounded up."""
    return _compute_ceiling_root(6**2 * compute_count_variance(rho))


def compute_noise_parameters(rho: float, class_count: int, dimension: int) -> NoiseParameters:
    """Calibrate the sketch noise to `rho`, for adding or removing one record.

    The bounds are the chi-square tail bounds of Laurent and Massart (2000) at exp(-28).
    """
    sum_variance = math.ceil(NORM_BOUND**2 / (2 * SUM_RHO_SHARE * _convert_decimal(rho)))
    moment_variance = math.ceil(NORM_BOUND**4 / (4 * MOMENT_RHO_SHARE * _convert_decimal(rho)))
    sum_count = class_count * dimension
    sum_tail = _compute_ceiling_root(112 * sum_count) + 56
    moment_tail = _compute_ceiling_root(56 * sum_count * (dimension + 7)) + 112
    return NoiseParameters(
        sum_variance=sum_variance,
        moment_variance=moment_variance,
        sum_bound=sum_variance * (sum_count + sum_tail),
        moment_bound=moment_variance * (sum_count * (dimension + 3) // 2 + moment_tail),
    )


def compute_excess_steps(tested_counts: tuple[int, ...], duplicate_allowance: float) -> list[int]:
    """Return the unit of each class's excesses: 1/64 of the allowed deviation of a residue sum.

    A class below the mean size gets the unit of the mean size, which bounds one row's influence.
    """
    mean_count = Fraction(sum(tested_counts), len(tested_counts))
    row_variance = Fraction(duplicate_allowance) * _SQUARED_RESIDUE_VARIANCE
    counts = [max(mean_count, Fraction(count)) for count in tested_counts]
    step_variance = row_variance / EXCESS_STEPS_PER_DEVIATION**2
    return [_compute_ceiling_root(step_variance * count) for count in counts]


def compute_verdict_deviation(min_excess_step: int, rho: float) -> int:
    """Return the standard deviation, in steps, of the noise on the duplicate statistic.

    It is calibrated to the mean squared change of a class's excesses when one row is replaced.
    """
    squared_change = PROJECTION_COUNT * 2 * _SQUARED_RESIDUE_VARIANCE / min_excess_step**2
    return _compute_ceiling_root(squared_change / (2 * VERDICT_RHO_SHARE * _convert_decimal(rho)))


def compute_statistic_limit(class_count: int, verdict_deviation: int) -> int:
    """Return the norm of the excesses, before rounding, up to which a proof always succeeds."""
    excess_count = PROJECTION_COUNT * class_count
    honest_mean = _compute_ceiling_root(EXCESS_STEPS_PER_DEVIATION**2 * excess_count // 2)
    honest_bound = math.isqrt(get_honest_bound(class_count)) - _compute_ceiling_root(excess_count)
    threshold = max(honest_bound, honest_mean + _THRESHOLD_DEVIATION_COUNT * verdict_deviation)
    return threshold + _LIMIT_DEVIATION_COUNT * verdict_deviation


def compute_excess_bound(class_count: int, verdict_deviation: int) -> int:
    """Return the proven bound on the squared norm of all excesses, each rounded up."""
    rounding_norm = _compute_ceiling_root(PROJECTION_COUNT * class_count)
    return (compute_statistic_limit(class_count, verdict_deviation) + rounding_norm) ** 2


def get_honest_bound(class_count: int) -> int:
    """Return the squared norm that an honest table's excesses exceed with probability 1e-8.

    The bound is concave in `class_count`. Beyond the table, its tangent is at most 3% above it.
    """
    if (extra_count := class_count - len(_HONEST_BOUNDS)) <= 0:
        return _HONEST_BOUNDS[class_count - 1]
    return _HONEST_BOUNDS[-1] + extra_count * (_HONEST_BOUNDS[-1] - _HONEST_BOUNDS[-2])


def _convert_decimal(value: float) -> Fraction:
    return Fraction(str(value))


def _compute_ceiling_root(value: int | Fraction) -> int:
    return math.isqrt(math.ceil(value) - 1) + 1
