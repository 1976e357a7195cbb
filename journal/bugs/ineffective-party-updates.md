# Updates without effect succeeded, and a bad path raised a raw error

**Found by.** Independent model testers of the clients.

**Symptom.** `pause-seller` on a buyer and `set-quota` on a seller succeeded, and did nothing. `download_model` raised
`ValueError` for a NUL in its path.

**Cause.** The route ignored the party's role. Only `OSError` was converted.

**Fix.** Both updates fail with `invalid_request`. `resume-seller` still clears a buyer's old flag. The path raises `InputError`.

**Test.** `test_pause_and_quota_are_refused_for_the_other_role` and
`test_download_to_a_path_with_a_nul_raises_an_input_error`.

**Cost.** These updates read the directory once more.

**Related leads.** A payment's `rate_limited` is not stored for its key, as `docs/internals/ledger.md` specifies: the SDK retries it
with that key. Two NPZ files of 65 KB that decode to 508 MiB are refused since the console
[limits decoded values](forms-fill-memory.md). A process that parsed them peaked at 797 MiB, and at 545 MiB for the largest accepted pair.
