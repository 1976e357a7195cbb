"""Whether the name of a single column of scores contradicts the positive label."""

import re
from collections.abc import Collection, Sequence
from difflib import get_close_matches

from lattice_exchange.datasets.columns import normalize_name

_NEGATING_WORDS = frozenset(
    {"no", "non", "not", "neg", "negative", "negatives", "false", "without", "absent", "other"}
    | {"minus", "complement"}
)
_NEGATING_PREFIXES = "non?|not|un|in|ab"
# `[a-z]*` is outside the repetition, because backtracking would take exponential time.
_SCORE_WORD_PATTERN = re.compile(
    "(?:p|y|class|label|target|scores?|logits?|softmax)*(?:(?:prob|pred)[a-z]*)?"
)
_MIN_MISSPELLING_RATIO = 0.8


def may_name_other_label(
    column_name: str, key: str, sorted_keys: Sequence[str], listed_second_keys: Collection[str]
) -> bool:
    """Return whether `column_name`, which is no label, may describe the label other than `key`.

    Args:
        sorted_keys: Both labels, in the order of a scikit-learn model's columns.
        listed_second_keys: The label with the index 1, if the table has a list of two classes.
    """
    own_name = normalize_name(key)
    if re.search(r"(?:^|[\W_])-1$", column_name):
        return key != "-1"
    name = normalize_name(re.sub("(?<=[a-z])(?=[A-Z])", "_", column_name.removesuffix(".0")))
    if (index := _find_class_index(name)) is not None:
        if re.match(r"1\s*-", column_name):  # A complement, as in `1-p`.
            return True
        if index != key and (index == "0" or {sorted_keys[-1], *listed_second_keys} != {key}):
            return True
    if re.search(f"(?:^|_)(?:{_NEGATING_PREFIXES}){re.escape(own_name)}(?:_|$)", name):
        return True
    remainder = f"_{name}_".replace(f"_{own_name}_", "_")
    words, names = remainder.split("_"), list(map(normalize_name, sorted_keys))
    return (
        not _NEGATING_WORDS.isdisjoint(words)
        or any(_contains_label(remainder, x) for x in names if x not in ("", own_name))
        or any(
            get_close_matches(word, names, 1, _MIN_MISSPELLING_RATIO) not in ([], [own_name])
            for word in words
        )
    )


def _find_class_index(name: str) -> str | None:
    """Return the 0 or 1 of `xgb_proba_0`, `p1` or `class_0_prob`, but not that of `fold_0`."""
    words = re.findall(r"\d+|[^\d_]+", name)
    while words and _SCORE_WORD_PATTERN.fullmatch(words[-1]):
        words.pop()
    if words[-1:] not in (["0"], ["1"]):
        return None
    return words[-1] if all(map(_SCORE_WORD_PATTERN.fullmatch, words[-2:-1])) else None


def _contains_label(name: str, label: str) -> bool:
    """Return whether `label` is in `name` as whole words, or ends a word such as `probbenign`."""
    return f"_{label}_" in name or any(
        word.endswith(label) and _SCORE_WORD_PATTERN.fullmatch(word.removesuffix(label))
        for word in name.split("_")
    )
