# The console lost input, and had wrong links and messages

**Found by.** An independent model tester, in a browser.

**Symptom.** Ranking and a new quote cleared the budget, and ranking gave 404 after a form error. Reinstating erased
the note, and a cleared failure could be upheld. `external` and `market` were shown as parties. Errors gave cents,
named a missing field, and counted label groups as classes.

**Cause.** Links stood in for form submissions, and pages showed the API's names and messages unchanged.

**Fix.** Ranking submits the form, a quote's address carries its limits, and the review form carries the note. Cleared
failures have no Uphold button. The links and messages are corrected.

**Test.** The browser tests in `tests/system/test_client_contracts.py`.

**Cost.** None measured. A quote that is opened from the overview does not know its limits.
