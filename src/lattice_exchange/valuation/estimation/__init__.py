"""The gain of a mix on a task, and its interval."""
