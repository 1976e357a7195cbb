# A relative store path opened an empty ledger

**Found by** an independent model tester of the operator's tools.

**How it showed.** With a relative SQLite `path`, a node that restarted in another working directory served an empty market, and
`ledger restore` wrote a file that the node never opened.

**Cause.** The other paths of a configuration are relative to its file, but this one was relative to the working directory.

**Fix.** It is relative to the file too. If the working directory has another file at that path, loading fails, so that an existing ledger is not
left behind. The first attempt only made `restore` refuse a relative path, which did nothing for the restart.

**Test.** `test_relative_store_path_does_not_depend_on_the_working_directory`.

**Cost.** A deployment that relied on another working directory must make its path absolute.
