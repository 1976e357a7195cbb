# `change-schema --dry-run` succeeded where the command refused

**Found by** an independent model tester of a clinic's commands.

**How it showed.** Two listed records had no budget left. The dry run exited with 0, and the command then refused, after the node had been stopped for it.

**Cause.** The dry run was exempt from the check of `--allow-partial`, so that it could show the budgets. Its report did not mention the refusal.

**Fix.** It makes the same check. `--dry-run --allow-partial` shows the report. Of the other dry runs, only `commit`'s skips a refusal, and its plan lists the omissions that cause it.

**Test.** `test_dry_run_refuses_records_without_budget_like_the_change`.

**Cost.** A script that reads such a dry run's report needs `--allow-partial`.
