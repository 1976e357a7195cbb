# The console named wrong causes

**Found by** an independent model tester of the console, in a browser.

**How it showed.** A payment under a pause was "audited". A clinic's own pause looked like the operator's. `alice@clinic.org` was refused
for spaces. A monthly limit was shown in cents, and `apr_` IDs were reworded as if they were parameters.

**Cause.** Fixed texts, and a rule that relabelled any first word of an error.

**Fix.** Each text now follows the state or the rule. The Cluster page still names no replica without a majority, because a session is read
from the store.

**Test.** `test_pages_name_who_has_paused`, `test_errors_of_the_key_form_state_the_rule_in_its_units` and
`test_error_that_starts_with_an_id_keeps_its_spelling`.

**Cost.** None.
