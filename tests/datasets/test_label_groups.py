"""Label groups as users type them."""

import pytest

from lattice_exchange.datasets.label_groups import parse_label_groups, resolve_label_groups
from lattice_exchange.protocol.errors import LatticeError

CLASS_NAMES = ("BCC", "Melanoma", "Nevus", "Nevus, blue")


@pytest.mark.parametrize(
    "lines",
    [
        ["malignant=BCC,Melanoma", 'benign=Nevus,"Nevus, blue"'],
        ["", " benign = *", "malignant = melanoma ,  bcc, "],
        ["malignant=Melanoma", "benign=*", "malignant=BCC"],
    ],
)
def test_spellings_of_one_partition_resolve_equally(lines):
    groups = resolve_label_groups(parse_label_groups(lines), CLASS_NAMES)

    assert list(groups.items()) == [
        ("benign", ["Nevus", "Nevus, blue"]),
        ("malignant", ["BCC", "Melanoma"]),
    ]


@pytest.mark.parametrize(
    ("lines", "cause"),
    [
        (["malignant: BCC"], "expected GROUP=CLASS,CLASS"),
        (["all=*"], "at least 2 groups"),
        (["a=BCC", "A=Nevus", "b=*"], "different, non-empty names"),
        (["a=SCC", "b=*"], "'scc' in 'a' is not a class"),
        (["a=BCC", "b=BCC,*"], "'bcc' is in 'a' and in 'b'"),
        (["a=BCC", "b=Nevus"], "2 classes are in no group: Melanoma, Nevus, blue"),
        (["a=", "b=*"], "'a' has no class"),
        (["nevus=BCC", "other=*"], "'Nevus' is ambiguous"),
    ],
)
def test_an_invalid_partition_is_refused_with_its_cause(lines, cause):
    with pytest.raises(LatticeError, match=f"label_groups: .*{cause}"):
        resolve_label_groups(parse_label_groups(lines), CLASS_NAMES)
