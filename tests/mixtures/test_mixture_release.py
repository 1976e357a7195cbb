"""The private mixture's cost, sensitivities, content and payload."""

import msgspec
import numpy as np
import pytest

from lattice_exchange.datasets.transform import fit_transform
from lattice_exchange.mixtures.clustering import Clustering
from lattice_exchange.mixtures.geometry import MixtureSpace
from lattice_exchange.mixtures.mechanism import Mechanism
from lattice_exchange.mixtures.payload import decode_mixture
from lattice_exchange.mixtures.release import release_mixture
from lattice_exchange.models.clipping import TrainingRows
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.valuation.statistics.context import build_context
from testing.in_process_market import GaussianClasses

CLASS_COUNT, RHO = 4, 0.16
FAMILY = GaussianClasses(CLASS_COUNT, width=24, separation=1.0)
REFERENCE, RECORDS = FAMILY.draw_records(800, 1), FAMILY.draw_records(9_000, 2, classes=[0, 1, 3])
CONTEXT = build_context(fit_transform(*REFERENCE, max_dimension=12), *REFERENCE, CLASS_COUNT)
SPACE = MixtureSpace.from_transform(CONTEXT.transform)


def release_records(features, labels, weights=None):
    weights, rng = np.ones(len(labels)) if weights is None else weights, np.random.default_rng(0)
    block = TrainingRows(CONTEXT.build_input_rows(features), labels, weights)
    return release_mixture(
        lambda: [block],
        SPACE,
        class_count=CLASS_COUNT,
        public_row_count=9_000,
        rho=RHO,
        sample_noise=np.random.default_rng(1).standard_normal,
        rng=rng,
    )


class AlignedGenerator(np.random.Generator):
    """Gives a row the same draws whether or not further rows follow it."""

    def random(self, size):
        return self._create_child().random(size)

    def gumbel(self, size):
        return self._create_child().gumbel(size=size)

    def _create_child(self):
        return np.random.Generator(np.random.PCG64(self.integers(2**62)))


@pytest.mark.parametrize("scale", [0, 1, 300])
@pytest.mark.parametrize("record_count", [1, 5])
def test_one_patient_moves_no_statistic_beyond_its_sensitivity(monkeypatch, scale, record_count):
    add_noise, transcript, ratios = Mechanism.add_noise, [], []
    monkeypatch.setattr(np.random, "default_rng", lambda x: AlignedGenerator(np.random.PCG64(x)))

    def record_release(mechanism, share, values, sensitivity):
        transcript.append(
            (values.copy(), sensitivity, add_noise(mechanism, share, values, sensitivity))
        )
        return transcript[-1][2][0].copy(), transcript[-1][2][1]

    def replay_release(_mechanism, _share, values, sensitivity):
        expected_values, expected_sensitivity, result = transcript[len(ratios)]
        assert sensitivity == expected_sensitivity
        ratios.append(np.linalg.norm(values - expected_values) / sensitivity)
        return result

    monkeypatch.setattr(Mechanism, "add_noise", record_release)
    payload = release_records(*RECORDS)
    monkeypatch.setattr(Mechanism, "add_noise", replay_release)
    neighbor_payload = release_records(
        np.vstack([RECORDS[0], *[scale * RECORDS[0][:1]] * record_count]),
        np.append(RECORDS[1], [3] * record_count),
        np.append(np.ones(len(RECORDS[1])), [1 / record_count] * record_count),
    )

    assert neighbor_payload == payload
    assert 0.99 < max(ratios) <= 1.0001
    costs = [(sensitivity / result[1]) ** 2 / 2 for _, sensitivity, result in transcript]
    assert 0.99 * RHO < sum(costs) <= RHO


def test_mixture_has_the_classes_means_and_label_errors_of_the_table():
    features, classes = RECORDS
    labels = np.where(np.arange(len(classes)) % 10 < 3, np.roll(classes, 1), classes)
    points = SPACE.build_points(CONTEXT.build_input_rows(features))

    mixture = decode_mixture(release_records(features, labels), SPACE, CLASS_COUNT)

    assert mixture.classes.tolist() == [0, 1, 3]
    expected_means = [points[labels == label].mean(axis=0) for label in mixture.classes]
    np.testing.assert_allclose(mixture.compute_label_means(), expected_means, atol=0.15)
    is_wrong = mixture.component_classes[:, None] != np.arange(3)
    error_rate = mixture.label_counts[is_wrong].sum() / mixture.counts.sum()
    assert error_rate == pytest.approx(np.mean(labels != classes), abs=0.05)


def test_rows_of_an_omitted_class_take_the_same_work_and_change_no_value(monkeypatch):
    draw_components, row_counts = Clustering.draw_components, set()

    def record_row_count(clustering, inputs, labels, rng):
        row_counts.add(len(inputs))
        return draw_components(clustering, inputs, labels, rng)

    monkeypatch.setattr(Clustering, "draw_components", record_row_count)
    is_omitted = np.arange(9_000) < 5
    labels = np.where(is_omitted, 2, RECORDS[1])

    payload = release_records(RECORDS[0], labels)

    assert payload == release_records(RECORDS[0] + 50 * is_omitted[:, None], labels)
    assert (payload.classes, row_counts) == ((0, 1, 3), {9_000})


def test_a_tiny_table_has_no_mixture():
    assert release_records(RECORDS[0][:9], RECORDS[1][:9]) is None


@pytest.mark.parametrize(
    ("name", "change_value"),
    [
        ("format_version", lambda _: 2),
        ("classes", lambda _: (0, 1, 4)),
        ("classes", lambda classes: classes[::-1]),
        ("component_classes", lambda classes: (-1, *classes[1:])),
        ("component_classes", lambda classes: classes * 9),
        ("metric", lambda _: b""),
        ("centers", lambda encoded: encoded[:-1]),
        ("centers", lambda encoded: np.float32("nan").tobytes() + encoded[4:]),
        ("variances", lambda encoded: bytes(len(encoded))),
        ("covariance", lambda encoded: np.float32(1e30).tobytes() + encoded[4:]),
        ("covariance_deviation", lambda _: float("nan")),
    ],
)
def test_an_invalid_payload_is_refused_by_field(name, change_value):
    payload = release_records(RECORDS[0][:3_000], RECORDS[1][:3_000])
    payload = msgspec.structs.replace(payload, **{name: change_value(getattr(payload, name))})

    with pytest.raises(LatticeError, match=f"mixture.{name} must"):
        decode_mixture(payload, SPACE, CLASS_COUNT)
