"""A student imitates its teacher at every permitted width."""

import numpy as np
import pytest
from sklearn.metrics.pairwise import cosine_similarity

from lattice_exchange.models import distillation, mlp_training
from lattice_exchange.models.distillation import Distiller
from lattice_exchange.models.network import apply_layers


@pytest.mark.parametrize("max_float_width", [32, 0], ids=["float32", "8 bits"])
def test_wide_student_agrees_with_its_teacher_on_new_rows(max_float_width, monkeypatch):
    for module in (distillation, mlp_training):
        monkeypatch.setattr(module, "MAX_FLOAT_WIDTH", max_float_width)
    rng = np.random.default_rng(0)
    teacher = [(rng.normal(size=x) / 8, np.zeros(x[1])) for x in ((32, 128), (128, 12))]
    scored, other, new = (rng.normal(size=(count, 32)) for count in (2_000, 500, 20_000))

    student = Distiller(teacher, scored, [other], rng).train_student(1_024)

    predicted, expected = (apply_layers(x, new).argmax(axis=0) for x in (student, teacher))
    assert np.mean(predicted != expected) < 0.005


def test_retry_at_the_same_width_continues_the_student_and_fits_the_scored_rows_better():
    teacher, rows = draw_teacher_and_rows(width=32, unit_count=64)
    scored = rows[:300]
    distiller = Distiller(teacher, scored, [rows[300:]], np.random.default_rng(0))

    first, second = (distiller.train_student(32, oversamples_scored_rows=x) for x in (False, True))

    first_classes, second_classes, expected = (
        apply_layers(x, scored).argmax(axis=0) for x in (first, second, teacher)
    )
    assert np.mean(second_classes != expected) < np.mean(first_classes != expected)
    assert np.median(cosine_similarity(first[0][0].T, second[0][0].T).diagonal()) > 0.8


def draw_teacher_and_rows(width, unit_count):
    rng = np.random.default_rng(0)
    shapes = ((width, unit_count), (unit_count, 12))
    teacher = [(rng.normal(size=x) / 2, np.zeros(x[1])) for x in shapes]
    return teacher, rng.normal(size=(5_000, width))


def distill_teacher(teacher, rows, private_units):
    rng = np.random.default_rng(0)
    return Distiller(teacher, rows, [], rng, private_units=private_units).train_student(32)


@pytest.mark.parametrize(("width", "unit_count"), [(1, 64), (3, 64), (32, 8)])
def test_student_that_needs_the_private_directions_is_not_worsened(width, unit_count):
    teacher, rows = draw_teacher_and_rows(width, unit_count)

    student, control = (distill_teacher(teacher, rows, units) for units in (teacher[0][0], None))

    predicted, control_predicted, expected = (
        apply_layers(x, rows).argmax(axis=0) for x in (student, control, teacher)
    )
    assert np.mean(predicted != expected) < np.mean(control_predicted != expected) + 0.005


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="no other units imitate the teacher")
def test_student_relearns_no_unit_that_dominates_its_teacher():
    teacher, rows = draw_teacher_and_rows(width=32, unit_count=8)

    student = distill_teacher(teacher, rows, private_units=teacher[0][0])

    assert abs(cosine_similarity(teacher[0][0].T, student[0][0].T)).max() < 0.95
