"""Restates a decoder's validation error, so that it names the parameter and its limit."""

import re

import msgspec

from lattice_exchange.protocol.errors import ErrorCode, LatticeError

_MAX_MESSAGE_LENGTH = 500
_BOUND_PATTERN = re.compile(r"Expected `(\w+)`( of length)? ([<>]=?) (\S+)")
_RELATIONS = {"<=": "at most", ">=": "at least", "<": "below", ">": "above"}
_LENGTH_UNITS = {"str": "characters", "bytes": "bytes"}


def convert_validation_error(error: msgspec.ValidationError) -> LatticeError:
    """Return `limit_exceeded` for a value that is too long or wide, else `invalid_request`."""
    problem, _, path = str(error).partition(" - at `$")
    parameter = path.strip(".`") or "the request"
    message, is_over_limit = f"{parameter} is invalid: {problem}", parameter.endswith(".width")
    if match := _BOUND_PATTERN.fullmatch(problem):
        type_name, length, relation, bound = match.groups()
        limit = f"{_RELATIONS[relation]} {bound}"
        unit = _LENGTH_UNITS.get(type_name, "items")
        message = f"{parameter} must " + (f"have {limit} {unit}" if length else f"be {limit}")
        is_over_limit |= bool(length) and relation == "<="
    code = ErrorCode.LIMIT_EXCEEDED if is_over_limit else ErrorCode.INVALID_REQUEST
    return LatticeError(code, message[:_MAX_MESSAGE_LENGTH])
