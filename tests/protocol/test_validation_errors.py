"""A value outside its limit is refused with the parameter's name and the limit."""

import msgspec
import numpy as np
import pytest

from lattice_exchange.protocol.api import encode_dataset
from lattice_exchange.protocol.api_operator import SchemaRequest
from lattice_exchange.protocol.errors import LatticeError
from lattice_exchange.protocol.validation_errors import convert_validation_error


@pytest.mark.parametrize(
    ("fields", "expected_text"),
    [
        ({"max_dimension": 384}, "invalid_request: max_dimension must be at most 256"),
        ({"encoder": "x" * 201}, "limit_exceeded: encoder must have at most 200 characters"),
        ({"class_names": ["a"]}, "invalid_request: class_names must have at least 2 items"),
        ({"encoder": 1}, "invalid_request: encoder is invalid: Expected `str`, got `int`"),
    ],
)
def test_message_names_the_parameter_and_the_limit(fields, expected_text):
    with pytest.raises(msgspec.ValidationError) as raised:
        msgspec.msgpack.decode(msgspec.msgpack.encode(fields), type=SchemaRequest)

    assert str(convert_validation_error(raised.value)) == expected_text


def test_dataset_beyond_a_limit_is_refused_before_it_is_sent():
    with pytest.raises(LatticeError, match="825,000, above the limit of 800,000"):
        encode_dataset(np.zeros((825_000, 1)), np.zeros(825_000))
    with pytest.raises(LatticeError, match=r"groups\[1\] must have at most 200 characters"):
        encode_dataset(np.zeros((2, 1)), [0, 1], ["a", "b" * 230])
