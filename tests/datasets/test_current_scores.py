"""The predictions of a buyer's own model, from each input form to the exchange's array."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from scipy.special import softmax
from scipy.stats import rankdata

from lattice_exchange import LatticeError
from lattice_exchange.datasets.current_scores import CurrentScoreEncoder
from lattice_exchange.exchange.tasks.task_validation import decode_task
from lattice_exchange.protocol.api import encode_dataset
from lattice_exchange.protocol.api_quotes import CurrentScores, TaskRequest

NAMES = ["bcc", "melanoma", "nevus"]
ROW_COUNT = 90
LOGITS = np.random.default_rng(0).normal(size=(ROW_COUNT, 3))
PROBABILITIES = softmax(LOGITS, axis=1)
FRAME = pd.DataFrame(PROBABILITIES, columns=NAMES)
PREDICTIONS = FRAME.idxmax(axis=1)
RISKS = PROBABILITIES[:, 1]
BINARY = np.stack([1 - RISKS, RISKS], axis=1)
GROUPS = {"label_groups": {"malignant": ["melanoma"], "benign": ["*"]}}
SENSITIVITY = {"metric": "sensitivity", "positive_label": "malignant", "specificity": 0.9}


def decode_scores(source, class_names=NAMES, has_text_labels=False, **options):
    rows = encode_dataset(np.zeros((ROW_COUNT, 1)), np.resize(class_names, ROW_COUNT))
    if not isinstance(source, CurrentScores):
        request = TaskRequest(rows, rows, **options)
        encoder = CurrentScoreEncoder(request, class_names, has_text_labels=has_text_labels)
        source = encoder.encode_scores(source)
    train = encode_dataset(np.ones((ROW_COUNT, 1)), rows.labels)
    request = TaskRequest(train, rows, current_scores=source, **options)
    return decode_task(request, 1, class_names)[0].current_model


def assert_scores_match(source, expected, **options):
    model = decode_scores(source, **options)
    np.testing.assert_array_equal(model.predictions, expected.argmax(axis=1))
    np.testing.assert_array_equal(model.scores + 1, rankdata(expected, "dense", axis=0))


@pytest.mark.parametrize(
    "source",
    [
        PROBABILITIES,
        PROBABILITIES.tolist(),
        100 * PROBABILITIES,
        LOGITS,
        np.log(PROBABILITIES),
        FRAME[NAMES[::-1]].rename(columns=str.upper),
        FRAME.assign(image_id=range(ROW_COUNT), label=np.resize(NAMES, ROW_COUNT)),
        pa.table(FRAME),
        dict(zip(NAMES, PROBABILITIES.T, strict=True)),
    ],
)
def test_forms_of_probabilities_give_the_same_array(source):
    assert_scores_match(source, PROBABILITIES, metric="auroc")


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"index": False},
        {"sep": ";", "decimal": ",", "encoding": "utf-8-sig"},
        {"sep": "\t", "encoding": "utf-16", "lineterminator": "\r\n\r\n"},
    ],
)
def test_csv_files_give_the_same_array(tmp_path, options):
    FRAME[NAMES[::-1]].to_csv(tmp_path / "probabilities.csv", **options)
    PREDICTIONS.to_csv(tmp_path / "predictions.csv", **options)

    assert_scores_match(tmp_path / "probabilities.csv", PROBABILITIES)
    predictions = decode_scores(tmp_path / "predictions.csv").predictions
    np.testing.assert_array_equal(predictions, PROBABILITIES.argmax(axis=1))


def test_first_column_wins_a_tie():
    model = decode_scores(pd.DataFrame(0.5, range(ROW_COUNT), ["nevus", "bcc"]))

    assert set(model.predictions) == {NAMES.index("nevus")}


def test_named_probabilities_of_0_and_1_are_not_read_as_labels():
    expected, options = BINARY.round(), {"class_names": ["0", "1"], "metric": "auroc"}

    assert_scores_match({1: expected[:, 1]}, expected, **options)


def test_npy_file_and_csv_file_with_a_title_are_read(tmp_path):
    np.save(tmp_path / "scores.npy", LOGITS)
    (tmp_path / "scores.csv").write_text(f"Model 7\n\n{FRAME.to_csv()}")

    for name in ("scores.npy", "scores.csv"):
        assert_scores_match(str(tmp_path / name), PROBABILITIES)


@pytest.mark.parametrize(
    ("source", "options"),
    [
        (PROBABILITIES, GROUPS),
        (BINARY, GROUPS),
        ({"malignant": RISKS}, GROUPS),
        ({"benign": 1 - RISKS}, GROUPS | SENSITIVITY),
        (RISKS, GROUPS | SENSITIVITY),
        (np.log(RISKS / (1 - RISKS)), GROUPS | SENSITIVITY),
        (1e3 * np.log(RISKS / (1 - RISKS)), GROUPS | SENSITIVITY),
        ({"p_malignant": RISKS}, GROUPS | SENSITIVITY),
        ({"malignant": RISKS, "label": ["benign", "malignant", "benign"] * 30}, GROUPS),
        (RISKS[:, None], {"class_names": ["0", "1"]}),
    ],
)
def test_scores_of_two_labels(source, options):
    assert_scores_match(source, BINARY, **options)


@pytest.mark.parametrize(
    ("source", "options", "expected_text"),
    [
        (PROBABILITIES[1:], {}, r"each of the 90 validation rows, got shape \(89, 3\)"),
        (0.87, {}, "each of the 90 validation rows"),
        (BINARY, {}, "name the columns"),
        (PROBABILITIES, {"class_names": NAMES[::-1]}, "name the columns"),
        (PROBABILITIES, {"class_names": ["1", "2", "10"], "has_text_labels": True}, "name the col"),
        (FRAME.rename(columns={"nevus": "naevus"}), {}, "got the columns .'naevus'"),
        (PREDICTIONS.replace("nevus", "naevus"), {}, "not one of the 3 accepted labels"),
        (PREDICTIONS, {"metric": "auroc"}, "needs a probability or a logit"),
        (RISKS, GROUPS, "name the column by its label"),
        (100 * RISKS, GROUPS | SENSITIVITY, "divide percentages"),
        (pd.DataFrame(RISKS), {"class_names": ["0", "1"]}, "a label or a default name"),
        (np.vstack([PROBABILITIES[1:], [[0, np.nan, 1]]]), {}, "data row 90 is NaN"),
        (0 * PROBABILITIES, {}, "data row 1 must be in .0, 1. and not all 0"),
        (CurrentScores(NAMES, b"1234"), {}, "has 4 bytes, expected 2160"),
        (CurrentScores(["other"], bytes(8 * ROW_COUNT)), {}, "has the label 'other'"),
        (CurrentScores(NAMES, LOGITS.astype("<f8").tobytes()), {}, "must be in .0, 1."),
        (CurrentScores(NAMES, predictions=[3] * ROW_COUNT), {}, "an index below 3"),
        (CurrentScores(NAMES, predictions=[0]), {}, "each of the 90 validation rows"),
        (CurrentScores(NAMES, predictions=[0] * ROW_COUNT), {"metric": "auroc"}, "has 0 bytes"),
        ({"p_benign": 1 - RISKS}, GROUPS | SENSITIVITY, "name the column by its label"),
        ({"nevus": 1 - RISKS}, GROUPS | SENSITIVITY, "name the column by its label"),
        (FRAME.assign(label=NAMES * 30).sort_values("bcc"), {}, "'label' differs from the valid"),
        (np.ma.masked_less(PROBABILITIES, 0.1), {}, "masked entries"),
        ("absent.csv", {}, "cannot read absent.csv"),
    ],
)
def test_ambiguous_or_invalid_scores_are_refused(source, options, expected_text):
    with pytest.raises(LatticeError, match=f"current_scores.*{expected_text}"):
        decode_scores(source, **options)


@pytest.mark.parametrize(
    ("content", "expected_text"),
    [
        (b"", "got 0 rows"),
        (FRAME.to_csv(header=False).encode(), "expected a header"),
        (FRAME.to_csv().replace("\n5,", "\n5,,").encode(), "row 7 has 5 fields"),
        (b"score\n" + b"a\n" * 1_000, "more rows than the 90"),
        (b"\x93NUMPY\x01\x00", "or an NPY file"),
        (b"\x80\x04\x95", "expected a CSV file"),
    ],
    ids=["empty", "no header", "extra field", "long", "truncated array", "pickle"],
)
def test_invalid_files_are_refused(tmp_path, content, expected_text):
    (tmp_path / "scores").write_bytes(content)

    with pytest.raises(LatticeError, match=f"invalid_file.*{expected_text}"):
        decode_scores(tmp_path / "scores")


@pytest.mark.parametrize("label", ["malignant", "benign"])
def test_one_column_of_tiny_probabilities_ranks_the_rows_for_both_labels(label):
    risks = np.repeat(np.logspace(-40, -0.1, ROW_COUNT // 2), 2)

    model = decode_scores({label: risks}, metric="auroc", **GROUPS)

    ranks = {tuple(rankdata(column)) for column in model.scores.T}
    assert ranks == {tuple(rankdata(risks)), tuple(rankdata(-risks))}


def test_booleans_under_the_label_false_are_ambiguous():
    is_high = RISKS > 0.3

    with pytest.raises(LatticeError, match="may have predictions, or mark the rows of that label"):
        decode_scores({False: ~is_high}, ["False", "True"])
    assert (
        decode_scores({True: is_high}, ["False", "True"]).predictions.tolist() == is_high.tolist()
    )


@pytest.mark.parametrize("values", [1 - RISKS, 1.0 * (RISKS < 0.3)], ids=["scores", "indicators"])
@pytest.mark.parametrize(
    ("class_names", "options"), [(["0", "1"], {}), (NAMES, GROUPS | SENSITIVITY)]
)
def test_column_named_false_is_not_read_as_the_positive_label(values, class_names, options):
    with pytest.raises(LatticeError, match="the column 'False' is named by none of the labels"):
        decode_scores(pd.Series(values, name=False), class_names, **options)


@pytest.mark.parametrize(
    "name",
    [
        *("non-malignant", "p_not_malignant", "nonmalignant", "isNotMalignant", "p_False"),
        *("proba_0", "p0", "class_0", "negative", "bening", 0, -1, "p_-1"),
    ],
)
def test_column_with_a_negative_name_is_not_read_as_the_positive_label(name):
    with pytest.raises(LatticeError, match="name the column by its label"):
        decode_scores({name: 1 - RISKS}, **GROUPS, **SENSITIVITY)


@pytest.mark.parametrize("name", ["healthy", "output_0", "p_normal", "malignant_free", 0])
@pytest.mark.parametrize("is_indicator", [False, True])
def test_column_that_is_lower_for_the_positive_label_needs_its_label(name, is_indicator):
    risks = (RISKS + 0.3 * (np.resize(NAMES, ROW_COUNT) == "melanoma")) / 1.3
    risks = 1.0 * (risks > 0.4) if is_indicator else risks
    expected, options = np.stack([1 - risks, risks], axis=1), GROUPS | SENSITIVITY

    with pytest.raises(LatticeError, match="is lower for the validation rows of 'malignant'"):
        decode_scores(pd.Series(1 - risks, name=name), **options)

    assert_scores_match(pd.Series(risks, name=name), expected, **options)
    assert_scores_match({"benign": 1 - risks}, expected, **options)
    assert_scores_match({"malignant": 1 - risks}, expected[:, ::-1], **options)


@pytest.mark.parametrize("separator", [".", ","])
@pytest.mark.parametrize("title", ["", "Scores of our model\n\n", "Scores, March\nModel 2\n"])
def test_single_column_may_have_a_title_and_decimal_commas(tmp_path, title, separator):
    cells = (repr(x).replace(".", separator) for x in RISKS.tolist())
    (path := tmp_path / "scores.csv").write_text("\n".join([f"{title}malignant", *cells]))

    assert_scores_match(path, BINARY, **GROUPS, **SENSITIVITY)


@pytest.mark.parametrize("first_cell", [".25", "0.", "-inf", "-Inf"])
def test_first_score_of_another_spelling_is_not_taken_for_a_header(tmp_path, first_cell):
    logits = np.append(float(first_cell), LOGITS[1:, 0].round(3))
    cells = [first_cell, *map(repr, logits[1:].tolist())]
    (path := tmp_path / "scores.csv").write_text("\n".join(["malignant", *cells]))

    np.testing.assert_array_equal(decode_scores(path, **GROUPS).predictions, logits > 0)


@pytest.mark.parametrize("first_cells", [["NA"], ["NA", "0.5"], []])
def test_missing_first_score_is_not_taken_for_a_header(tmp_path, first_cells):
    cells = [*first_cells, *map(repr, RISKS.tolist())][: ROW_COUNT - (not first_cells)]
    (path := tmp_path / "scores.csv").write_text("\n".join(["malignant", *cells]))

    with pytest.raises(LatticeError, match="one row for each"):
        decode_scores(path, **GROUPS, **SENSITIVITY)


def test_second_column_is_not_read_as_a_positive_label_that_sorts_first():
    with pytest.raises(LatticeError, match="name the column by its label"):
        decode_scores({"proba_1": RISKS}, **GROUPS, **SENSITIVITY | {"positive_label": "benign"})


@pytest.mark.parametrize(
    "name", ["risk", "p_malignant", "malignancy", "proba_1", "fold_0", "model-1", "notebook_score"]
)
def test_column_with_a_neutral_name_has_the_positive_label(name):
    assert_scores_match({name: RISKS}, BINARY, **GROUPS, **SENSITIVITY)


@pytest.mark.parametrize(
    "name",
    [
        *("class_0_prob", "class0_probability", "xgb_proba_0", "target_0_PREDICTION", "softmax_0"),
        *("0_probability", "prob_0.0", "probbenign", "1-p", "one_minus_risk"),
    ],
)
def test_negative_class_is_found_in_any_part_of_a_column_name(name):
    with pytest.raises(LatticeError, match="name the column by its label"):
        decode_scores({name: 1 - RISKS}, **GROUPS, **SENSITIVITY)


def test_negative_label_of_two_words_is_found_in_camel_case():
    options = SENSITIVITY | {"positive_label": "high risk"}

    with pytest.raises(LatticeError, match="name the column by its label"):
        decode_scores({"pLowRisk": 1 - RISKS}, ["high risk", "low risk"], **options)


@pytest.mark.parametrize(
    "name", ["class_1_prob", "fold_0_pred", "model_v1.0", "score_0_100", "1-year risk", "v2_0"]
)
def test_other_number_in_a_column_name_is_no_negative_class(name):
    assert_scores_match({name: RISKS}, BINARY, **GROUPS, **SENSITIVITY)


def test_column_name_of_repeated_words_is_matched_without_exponential_backtracking():
    assert_scores_match({"prob" * 60 + "_x": RISKS}, BINARY, **GROUPS, **SENSITIVITY)


@pytest.mark.parametrize(
    ("shift", "other_columns"),
    [
        (0, {"predicted_class_id": PREDICTIONS}),
        (1, {"pred_id": PREDICTIONS}),
        (0, {"guess_id": PREDICTIONS}),
        (0, {"output_id": 10 + PROBABILITIES.argmax(axis=1)}),
    ],
)
def test_true_labels_are_not_read_as_predictions(shift, other_columns):
    frame = pd.DataFrame({"image_id": range(ROW_COUNT), **other_columns})
    labels = np.roll(np.resize(NAMES, ROW_COUNT), shift)

    with pytest.raises(LatticeError, match="'label' may have the true labels"):
        decode_scores(frame.assign(label=labels))

    predictions = decode_scores(frame[["image_id"]].assign(label=PREDICTIONS)).predictions
    np.testing.assert_array_equal(predictions, PROBABILITIES.argmax(axis=1))


@pytest.mark.parametrize("id_names", [[], [""], ["image_id", "patient_id"]])
def test_perfect_predictions_may_be_named_label(id_names):
    columns = dict.fromkeys(id_names, range(ROW_COUNT)) | {"label": np.resize(NAMES, ROW_COUNT)}

    predictions = decode_scores(pd.DataFrame(columns)).predictions

    np.testing.assert_array_equal(predictions, np.arange(ROW_COUNT) % len(NAMES))


@pytest.mark.parametrize(("class_count", "decimals"), [(60, 2), (8, 1)])
def test_rounded_total_of_many_classes_is_counted_once(class_count, decimals):
    names = [f"c{index}" for index in range(class_count)]
    probabilities = np.random.default_rng(0).dirichlet(np.ones(class_count), ROW_COUNT)
    risks = probabilities[:, : class_count // 3].sum(axis=1)
    totals = {"malignant": risks.round(decimals), "benign": (1 - risks).round(decimals)}
    scores = dict(zip(names, probabilities.round(decimals).T, strict=True)) | totals
    groups = {"malignant": names[: class_count // 3], "benign": ["*"]}

    model, expected = (decode_scores(x, names, label_groups=groups) for x in (scores, totals))

    np.testing.assert_array_equal(model.scores, expected.scores)
    np.testing.assert_array_equal(model.predictions, expected.predictions)


@pytest.mark.parametrize("has_both_columns", [False, True])
def test_slightly_negative_probability_makes_no_logits(has_both_columns):
    def build_scores(first_risk):
        risks = np.append(first_risk, RISKS[1:])
        return {"malignant": risks} | ({"benign": 1 - risks} if has_both_columns else {})

    expected = np.vstack([[1, 0], BINARY[1:]])
    assert_scores_match(build_scores(-1e-16), expected, **GROUPS)
    with pytest.raises(LatticeError, match="rounded probabilities or logits"):
        decode_scores(build_scores(-0.001), **GROUPS)


def test_column_without_a_positive_value_is_refused_only_if_its_readings_differ():
    with pytest.raises(LatticeError, match="logits or log probabilities"):
        decode_scores({"malignant": np.log(RISKS)}, **GROUPS)

    assert not decode_scores({"malignant": np.log(RISKS / 2)}, **GROUPS).predictions.any()
