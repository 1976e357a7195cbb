"""Renyi differential privacy costs of the releases that a seller makes.

Neighboring tables differ by adding or removing one privacy unit. A cost is a `Curve`: the Renyi
divergence at each of `ORDERS`. A budget is enforced at one order, fixed by the ceiling, because
divergences at a fixed order add even when each release is chosen after seeing the earlier ones
(Feldman and Zrnic, 2021). "rho" is that divergence divided by the order, which for a Gaussian
mechanism without subsampling is its zCDP parameter.
"""

import math

ORDERS = (2, 3, 4, 5, 6, 8, 10, 12, 16, 24, 32, 48, 64)
DEFAULT_EPSILON = 10.0
DEFAULT_DELTA = 1e-6
DEFAULT_ORDER = 4  # The result of `select_order(DEFAULT_EPSILON, DEFAULT_DELTA)`.
MIN_NOISE_MULTIPLIER = 0.3

# The part of delta that covers each enrollment's `ENROLLMENT_DELTA`.
RESERVED_DELTA_SHARE = 0.5

Curve = tuple[float, ...]
ZERO_CURVE: Curve = (0.0,) * len(ORDERS)


def compute_training_rho(
    sampling_rate: float, noise_multiplier: float, step_count: int, order: int = DEFAULT_ORDER
) -> float:
    """Return the rho of `step_count` Gaussian steps, each on a secret Poisson sample."""
    return step_count * _compute_step_divergence(sampling_rate, noise_multiplier, order) / order


def calibrate_noise_multiplier(
    sampling_rate: float, step_count: int, rho: float, order: int = DEFAULT_ORDER
) -> float:
    """Return the least noise multiplier, within 0.01%, for which training costs at most `rho`."""
    if not rho > 0:
        raise ValueError(f"rho must be positive, got {rho}")
    lower = MIN_NOISE_MULTIPLIER
    # Subsampling never raises the cost, so the multiplier for the whole table is an upper bound.
    upper = max(lower, 1.0001 * math.sqrt(step_count / (2 * rho)))
    while upper > lower * 1.0001:
        middle = math.sqrt(lower * upper)
        if compute_training_rho(sampling_rate, middle, step_count, order) <= rho:
            upper = middle
        else:
            lower = middle
    return upper


def compute_training_curve(sampling_rate: float, noise_multiplier: float, step_count: int) -> Curve:
    """Return the cost of `step_count` Gaussian steps, each on a secret Poisson sample."""
    return tuple(
        step_count * _compute_step_divergence(sampling_rate, noise_multiplier, order)
        for order in ORDERS
    )


def compute_gaussian_curve(rho: float) -> Curve:
    """Return the cost of a release that satisfies `rho`-zCDP."""
    return tuple(rho * order for order in ORDERS)


def add_curves(*curves: Curve) -> Curve:
    """Return the cost of making all of the releases."""
    return tuple(map(math.fsum, zip(ZERO_CURVE, *curves, strict=True)))


def get_rho(curve: Curve, order: int) -> float:
    """Return the rho of `curve` at `order`."""
    return curve[ORDERS.index(order)] / order


def compute_total_rho(epsilon: float, delta: float, order: int) -> float:
    """Return the largest rho at `order` that implies (`epsilon`, `delta`)-privacy."""
    return (epsilon - _compute_epsilon_offset(delta, order)) / order


def select_order(epsilon: float, delta: float) -> int:
    """Return the order that allows the largest rho under the ceiling (`epsilon`, `delta`)."""
    return max(ORDERS, key=lambda order: compute_total_rho(epsilon, delta, order))


def compute_epsilon(curve: Curve, delta: float) -> float:
    """Return the epsilon at `delta` of a fixed sequence of releases that costs `curve`."""
    if not any(curve):
        return 0.0
    return min(
        divergence + _compute_epsilon_offset(delta, order)
        for order, divergence in zip(ORDERS, curve, strict=True)
    )


def _compute_epsilon_offset(delta: float, order: int) -> float:
    """Return epsilon minus the divergence (Canonne, Kamath and Steinke, 2020)."""
    usable_delta = delta * (1 - RESERVED_DELTA_SHARE)
    return math.log1p(-1 / order) - math.log(usable_delta * order) / (order - 1)


def _compute_step_divergence(sampling_rate: float, noise_multiplier: float, order: int) -> float:
    """Return the divergence of one sampled Gaussian step (Mironov, Talwar and Zhang, 2019).

    It is log(E[exp(k(k - 1) / (2 sigma^2))]) / (order - 1) for k ~ Binomial(order, rate). The
    expectation is summed as its excess over 1, so that a tiny cost is not rounded to zero.
    """
    if not (0 < sampling_rate <= 1 and 0 < noise_multiplier < math.inf):
        raise ValueError(
            "expected 0 < sampling_rate <= 1 and a finite positive noise_multiplier, "
            f"got {sampling_rate=}, {noise_multiplier=}"
        )
    scale = 1 / (2 * noise_multiplier**2)
    if sampling_rate == 1:
        return order * scale
    log_terms = [
        math.log(math.comb(order, k))
        + k * math.log(sampling_rate)
        + (order - k) * math.log1p(-sampling_rate)
        + k * (k - 1) * scale
        + math.log(-math.expm1(-k * (k - 1) * scale))
        for k in range(2, order + 1)
    ]
    shift = max(0.0, *log_terms)
    excess = math.fsum(math.exp(term - shift) for term in log_terms)
    return (shift + math.log1p(excess + math.expm1(-shift))) / (order - 1)
