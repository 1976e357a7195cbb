# Two wrong answers after a restore

**Found by.** Independent model testers, without a script. Each was reproduced in one process, from the state that a restore leaves.

**A paused clinic showed `enrolling`, and `cluster up` waited for it.** Any stored enrollment without a listing counted as
running. A paused clinic that reports none now shows `admitted`, and `cluster up` waits for no paused clinic.
Test: `test_paused_seller_with_an_unlisted_segment_is_not_awaited_as_enrolling`.

**A task with `label_groups` gave `not_found`** once a restore had lost another task of its lineage, whose purchase it
needs. The purchased model's outputs were matched through that task. Equal group names now suffice. With other names,
nothing told which output is which group, until [the purchase recorded it](lost-task-hides-label-groups.md).
Test: `test_task_with_label_groups_is_quoted_after_the_purchased_task_is_lost`.

**Cost.** None.
