"""Which text is ordinary in Windows-1252, as opposed to another code page's bytes read as it."""

import re

# The accented letters of each language of Windows-1252, besides `_SHARED_LETTERS`.
_ALPHABETS = (
    "äößàèçâêô",  # German, with Swiss names
    "àâæçèêëîïôœùûÿ",  # French
    "áíñóúàçèïò",  # Spanish and Catalan
    "áàâãçêíóôõú",  # Portuguese
    "àèìíîòóùú",  # Italian
    "áèëïíóöúäêôû",  # Dutch
    "åäöæøóòôšž",  # Danish, Norwegian, Swedish and Finnish
    "äöõšž",  # Estonian
    "áæðíóöúýþ",  # Icelandic
)
_SHARED_LETTERS = "éü"
_LETTER = "[À-ÖØ-öø-ÿŠšŽžŒœŸ]"
_WORD_PATTERN = re.compile(f"(?:[A-Za-z]|{_LETTER})+")
# Cyrillic, Greek, Hebrew and Arabic words have no ASCII letter. Initials such as ÅÖ have none too.
_OTHER_SCRIPT_PATTERN = re.compile(f"(?![ÄÅÆÉÖØÜäåæéöøü]{{2,3}}$){_LETTER}{{2,}}")
# In Windows-1250, these symbols are the letters Ł, Ą, Ż, ł, ą and Ľ.
_SYMBOL_PATTERN = re.compile(f"[£¥¯³¹¼](?:[a-z]|{_LETTER})|[£¥¯][A-Z]|[a-z]{{3}}[³¹]")


def has_western_spelling(text: str) -> bool:
    """Return whether each word of `text` can be written in one language of Windows-1252."""
    return not _SYMBOL_PATTERN.search(text) and all(
        map(_is_western_word, _WORD_PATTERN.findall(text))
    )


def _is_western_word(word: str) -> bool:
    letters = {x for x in word.lower() if not x.isascii()}.difference(_SHARED_LETTERS)
    has_alphabet = any(letters.issubset(alphabet) for alphabet in _ALPHABETS)
    return has_alphabet and not _OTHER_SCRIPT_PATTERN.fullmatch(word)
