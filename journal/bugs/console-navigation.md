# The console's Back button failed, and keys saw buttons that they could not use

**Found by** an independent model tester of the console, in a browser.

**How it showed.** Back to a ranking or a price curve gave the browser's resubmission error. "Request a new quote" selected the offline
seller.

**Cause.** Those pages were responses to a POST. The templates read no scopes, and a link's selection was not compared with the sellers'
states.

**Fix.** Both forms redirect to a GET, unless its query would exceed 6,000 characters. Buttons need their scope, and a link selects only
available sellers. A simulation's page still loses the keyboard focus at each reload: scripts are forbidden, and `autofocus` on Cancel would
let a repeated Enter cancel the job.

**Test.** `tests/system/test_console_navigation.py`.

**Cost.** One redirect.
