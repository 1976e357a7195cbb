# A label such as `Bowen’s` refused an Excel file

**Found by** an independent model tester of the fixes to the input readers.

**How it showed.** `add`, `correct-records`, `erase`, `embed` and tasks refused a Windows-1252 file that release 0.4.0 had read rightly, also for a
column that they ignore.

**Cause.** [The test for Mac OS Roman](sheet-encoding-garbles-ids.md) covered every column with a role.

**Fix.** A wrongly decoded label names no class, and a wrongly decoded path no file, so both are refused later. They are exempt, as are ignored roles.
IDs, a task's groups, and labels that may define a schema stay ambiguous.

**Test.** `test_label_of_windows_1252_is_accepted_if_it_names_a_class`, `test_task_label_of_windows_1252_may_have_an_apostrophe` and
`test_file_column_of_windows_1252_may_have_an_apostrophe`.

**Cost.** A label in Mac OS Roman is reported as unknown, by `add` or the task.
