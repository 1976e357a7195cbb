# `verify` accepted altered list prices and scores

**Found by** an independent model tester of the clients.

**Symptom.** A saved quote passed with list prices of 0, or with any scores beside a `free_score` of NaN.

**Cause.** The file was decoded as a quote before the comparison, and decoding derives those fields for earlier formats.

**Fix.** The saved values are also compared with the signed ones before any decoding.

**Tests.** `test_saved_field_that_decoding_would_derive_again_must_be_the_signed_one`.

**Cost.** None.
