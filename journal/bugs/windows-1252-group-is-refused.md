# A group such as `I–II` refused an Excel file

**Found by** an independent model tester of the clients.

**How it showed.** `create_task` and `embed` refused a Windows-1252 file with an en dash or a typographic apostrophe in a group, even in the training set. Release 0.4.0 read it rightly. A score file with the prediction `Bowen’s` was refused too.

**Cause.** Those bytes are `ñ` and `í` in Mac OS Roman, and [the exemption](windows-1252-label-is-refused.md) omitted groups and score files.

**Fix.** The training set's groups are discarded, so they are exempt, as are a score file's columns other than IDs. Another group may have a dash or an apostrophe before a capital or a digit, and a possessive apostrophe. Exempting all groups was rejected, because `Zürich` in Mac OS Roman would be garbled again.

**Tests.** `test_group_of_windows_1252_may_have_typographic_punctuation`, the test after it, and `test_group_of_windows_1252_may_have_a_dash`.

**Cost.** `París` in Mac OS Roman was named `Par’s`, until [a later fix](possessive-garbles-mac-group.md). `mid–west` has the form of `España`, and still needs UTF-8.
