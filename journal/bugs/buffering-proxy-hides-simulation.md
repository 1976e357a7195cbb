# A buffering proxy hid a simulation's page

**Found by** an independent model tester of [the streamed progress](progress-resets-keyboard-focus.md), in a browser.

**How it showed.** The form seemed to hang until the simulation ended, and Cancel could not be reached.

**Cause.** The first page was already a streamed response, which the proxy held back for up to ten minutes.

**Fix.** A page that is reached from another page is complete. Its reload is streamed, and the browser shows the complete page until that arrives.

**Test.** `test_first_page_of_a_simulation_is_complete_for_a_buffering_proxy`.

**Cost.** The focus is reset once, after a second. Behind such a proxy, the progress is updated only every ten minutes, and a typed address still waits.
