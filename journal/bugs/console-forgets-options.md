# The console forgot options, and misreported nodes and audits

**Found by.** Independent model testers, in a browser.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| An oversized upload lost the form | Litestar refuses it before any field is read | The files are the form's last fields, and the text before them is read and shown again | `test_browser_keeps_every_field_of_an_oversized_upload` |
| "Request a new quote" dropped `ignore_purchases`, and the budget of a quote from the overview | Only the address after a request carried the limits | The quote records all three options | `test_new_quote_keeps_the_limits_of_a_search` |
| Running nodes were offline for 2 s after an outage of the store | The outage aged every heartbeat | After a gap in its own heartbeats, a node compares the others with the gap's start for 10 s | `test_running_node_is_not_offline_after_a_store_outage`, `test_stopped_node_is_offline_after_a_timeout` |
| A cleared outcome audit was marked only beside its reinstatement | Only the page's reports were searched | All failures are searched | `test_outcome_audit_is_cleared_by_a_reinstatement_on_another_page` |

**Cost.** A quote has three more fields. A node that stops during an outage is shown as offline 10 s after its end. A
page with a failed outcome audit reads all failed audits; the time was not measured.
