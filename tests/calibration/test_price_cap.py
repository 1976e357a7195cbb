"""The choice of the price cap from cheats' and honest sellers' offers."""

from types import SimpleNamespace

from calibration.price_cap import Case, evaluate_cap, format_report

UNCERTAIN = SimpleNamespace(predicted_gain=10.0, cap_gain=-10.0)


def choose_cap(true_gain, honest_margin):
    cheats = [Case("padding", 10.0, UNCERTAIN, true_gain), *[Case("unsold", 0.0, None, 0.0)] * 99]
    honest = [Case("real", honest_margin, UNCERTAIN, honest_margin)]
    report = format_report([evaluate_cap(index / 10, cheats, honest) for index in range(11)])
    return report.splitlines()[-1]


def test_the_cap_is_in_the_middle_of_the_range_that_every_group_allows():
    assert choose_cap(true_gain=7.6, honest_margin=4.9) == "CAP_SHARE = 0.6 meets both limits"


def test_conflicting_limits_give_the_highest_cap_that_protects_buyers():
    assert choose_cap(true_gain=2.6, honest_margin=9.0) == "CAP_SHARE = 0.3 misses a limit"
