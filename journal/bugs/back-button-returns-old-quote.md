# After Back, the console returned an old quote or a cancelled simulation

**Found by** an independent model tester of the console, in Chromium.

**How it showed.** A form that was submitted again after Back showed its earlier quote, although that was paid or replaced, or said "Simulation cancelled" again.

**Cause.** [The key against double clicks](double-click-starts-two-simulations.md) depended only on the page and the request. Chromium restores a `no-store` page from its
back/forward cache, which Playwright disables.

**Fix.** The key also depends on a random cookie, which each quote page, simulation page and answer to a form replaces. A double click precedes that page, and Back follows it.
A time limit was rejected: a slow double click and a quick Back overlap.

**Test.** `test_form_that_the_back_button_restores_starts_a_new_job`.

**Cost.** A second cookie, which signing out deletes. If another tab loads such a page between the two clicks, they start two jobs.
