"""Whether the name of a single column of scores contradicts the positive label."""

import re
from collections.abc import Sequence
from difflib import get_close_matches

from lattice_exchange.datasets.columns import normalize_name

_NEGATING_WORDS = frozenset(
    {"no", "non", "not", "neg", "negative", "negatives", "false", "without", "absent", "other"}
)
_NEGATING_PREFIXES = "non?|not|un|in|ab"
# A class's index, as in `proba_0`, `p1` or `class_1`, but not a number as in `fold_0`.
_INDEX_PATTERN = re.compile(
    r"(?:(?:p|y|prob[a-z]*|pred[a-z]*|class|label|target|scores?|logits?)_?)*([01])"
)
_MIN_MISSPELLING_RATIO = 0.8


def may_name_other_label(column_name: str, key: str, sorted_keys: Sequence[str]) -> bool:
    """Return whether `column_name`, which is no label, may describe the label other than `key`.

    Args:
        sorted_keys: Both labels, in the order of a scikit-learn model's columns.
    """
    own_name = normalize_name(key)
    if re.search(r"(?:^|[\W_])-1$", column_name):
        return key != "-1"
    name = normalize_name(re.sub("(?<=[a-z])(?=[A-Z])", "_", column_name))
    if (match := _INDEX_PATTERN.fullmatch(name)) and match[1] != key:
        return match[1] == "0" or key != sorted_keys[-1]
    if re.search(f"(?:^|_)(?:{_NEGATING_PREFIXES}){re.escape(own_name)}(?:_|$)", name):
        return True
    words = f"_{name}_".replace(f"_{own_name}_", "_").split("_")
    names = list(map(normalize_name, sorted_keys))
    return not _NEGATING_WORDS.isdisjoint(words) or any(
        get_close_matches(word, names, 1, _MIN_MISSPELLING_RATIO) not in ([], [own_name])
        for word in words
    )
