"""The CPU time of a new task by stage, and its models' scores on test rows, in two releases."""
