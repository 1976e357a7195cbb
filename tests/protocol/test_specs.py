"""The validation and the encoding of `ModelSpec`."""

import msgspec
import pytest

from lattice_exchange import BoostingSpec, LatticeError, ModelSpec


def test_model_with_a_fast_estimate_has_the_encoding_of_earlier_releases():
    expected = b'{"kind":"mlp","hidden_units":64,"l2_penalty":1.0,"class_weight":null}'

    assert msgspec.json.encode(ModelSpec("mlp", 64)) == expected
    assert msgspec.json.encode(ModelSpec("mlp", hidden_layer_sizes=[64])) == expected


@pytest.mark.parametrize(
    ("model", "expected_nearest"),
    [
        (ModelSpec("mlp", hidden_layer_sizes=(64, 32), l2_penalty=3), ModelSpec("mlp", 64, 3)),
        (ModelSpec("gradient_boosting", 128, 0, "balanced"), ModelSpec("mlp", 128, 1, "balanced")),
    ],
)
def test_other_model_has_a_nearest_fast_model(model, expected_nearest):
    assert msgspec.json.decode(msgspec.json.encode(model), type=ModelSpec) == model
    assert not model.has_fast_estimate
    assert model.get_nearest_fast_model() == expected_nearest


@pytest.mark.parametrize(
    ("arguments", "expected_name"),
    [
        ({"hidden_layer_sizes": (64, 64)}, "kind"),
        ({"kind": "mlp", "hidden_layer_sizes": ()}, "hidden_layer_sizes"),
        ({"kind": "mlp", "hidden_layer_sizes": (64,) * 4}, "hidden_layer_sizes"),
        ({"kind": "mlp", "hidden_layer_sizes": (64, 64), "hidden_units": 32}, "hidden_units"),
        ({"kind": "mlp", "boosting": BoostingSpec()}, "boosting"),
        ({"kind": "mlp", "l2_penalty": 0}, "l2_penalty"),
        ({"kind": "gradient_boosting", "l2_penalty": -1}, "l2_penalty"),
    ],
)
def test_inconsistent_model_is_refused_by_parameter_name(arguments, expected_name):
    with pytest.raises(LatticeError, match=f"invalid_request: {expected_name} must be"):
        ModelSpec(**arguments)
