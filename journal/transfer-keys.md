# Spellings of a transfer's key

**Problem.** Operators use a bank's reference as the key. With a trailing space, it credited twice.

| Option | Outcome |
| --- | --- |
| Accept only trimmed lower-case keys | Rejected. It refuses ordinary references, and the exact repeat of a stored one |
| Treat another spelling as a repeat | Rejected. If `aB1` and `Ab1` are distinct transfers of one amount, the second is dropped silently |
| Refuse another spelling, and name the first | Chosen. Neither mistake is silent |

The index is a hash of Unicode's compatibility caseless form, without spaces and invisible characters. Punctuation, leading zeros and
similar letters of other scripts still distinguish keys. Outcomes keep their exact keys, so stored ledgers verify unchanged, even one
that was credited twice. A migration indexes them, and replaces the scan of all transfers that each node made before its first one.
