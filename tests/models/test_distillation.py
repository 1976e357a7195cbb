"""A student imitates its teacher at every permitted width."""

import numpy as np

from lattice_exchange.models.distillation import distill_network
from lattice_exchange.models.network import apply_layers


def test_wide_student_agrees_with_its_teacher_on_new_rows():
    rng = np.random.default_rng(0)
    teacher = [(rng.normal(size=x) / 8, np.zeros(x[1])) for x in ((32, 128), (128, 12))]
    scored, other, new = (rng.normal(size=(count, 32)) for count in (2_000, 500, 20_000))

    student = distill_network(teacher, 1_024, scored, [other], rng)

    predicted, expected = (apply_layers(x, new).argmax(axis=0) for x in (student, teacher))
    assert np.mean(predicted != expected) < 0.005
