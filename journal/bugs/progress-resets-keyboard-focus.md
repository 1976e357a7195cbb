# A simulation's page reset the keyboard focus

**Found by** an independent model tester of the console, in a browser.

**How it showed.** The page reloaded every second, so a keyboard user could hardly reach Cancel.

**Cause.** The console has no scripts, and a reload was its only update.

**Fix.** The response stays open and appends each state, of which the stylesheet shows the last. A browser starts the reload only after the response ends.
A frame for the progress was rejected, because it cannot lead its parent to the quote.

**Test.** `test_progress_of_a_simulation_keeps_the_keyboard_focus`.

**Cost.** One connection for each open page. The focus is still reset every ten minutes. A proxy that buffers despite `X-Accel-Buffering` [needs a complete first page](buffering-proxy-hides-simulation.md).
