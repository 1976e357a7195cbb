"""The limits on an appended segment hold at their exact values."""

import pytest
from msgspec.structs import replace

from lattice_exchange.audit.header import ManifestHeader
from lattice_exchange.audit.segment_list import check_segment_list
from lattice_exchange.protocol.errors import LatticeError

FIRST = ManifestHeader("seller", 1, "schema", 8, 0.25, (0,), (100,), 1.25, bytes(32))
SECOND = replace(FIRST, sequence_number=2, tested_counts=(39_900,))


@pytest.mark.parametrize(
    ("earlier", "name", "valid_value", "invalid_value"),
    [
        ([FIRST], "tested_counts", (5_000,), (4_999,)),
        ([FIRST, SECOND], "tested_counts", (8_000,), (7_999,)),
        ([FIRST, replace(SECOND, rho=0.015)], "rho", 0.015, 0.008),
        ([FIRST, SECOND], "sequence_number", 3, 2),
    ],
)
def test_appended_segment_must_reach_each_minimum(earlier, name, valid_value, invalid_value):
    appended = replace(SECOND, sequence_number=3)

    check_segment_list([*earlier, replace(appended, **{name: valid_value})])
    with pytest.raises(LatticeError, match=name):
        check_segment_list([*earlier, replace(appended, **{name: invalid_value})])
