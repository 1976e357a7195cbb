# `erase` destroyed records and then reported a refusal

**Found by** an independent model reviewer of [the documents' promises](../contradictory-promises.md).

**How it showed.** `erase --patient A --patient C`, with an unknown `C`, destroyed the records of `A`, blocked `C` for good, and exited with 1, which means that nothing has changed.

**Cause.** The command committed the erasure, and then turned its count of unmatched names into an error.

**Fix.** The request is refused before its commit, and the message starts with "nothing was erased". `--allow-unmatched` does what the command did, and exits with 0.
Exiting with 0 by default was rejected: a typing error would leave a patient's records unnoticed. The code is `invalid_request`, because a
program for 0.4.0 can take `not_found` to mean that the records are gone and the names blocked. The first fix kept `not_found` if no record matched, and a second
model tester showed that such a program then lost the block of a withdrawn patient unnoticed.

**Tests.** `test_erasure_with_an_unmatched_name_changes_nothing`, `test_allowed_unmatched_name_is_counted_and_blocked`.

**Cost.** A list that names unknown patients needs the option, and so does blocking a patient in advance. A refused erasure lists no new commitment, so an exchange
that knows of the command can tell that a name was unknown.
