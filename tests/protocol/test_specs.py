"""Validation of a model specification."""

import math

import pytest

from lattice_exchange import LatticeError, ModelSpec


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("kind", "logistic"),
        ("hidden_units", 8),
        ("hidden_units", 128.0),
        ("hidden_units", "128"),
        ("l2_penalty", 0),
        ("l2_penalty", math.nan),
        ("l2_penalty", None),
    ],
)
def test_invalid_field_is_refused_by_name(name, value):
    with pytest.raises(LatticeError, match=f"invalid_request: {name}"):
        ModelSpec(**{name: value})
