# A group in Mac OS Roman was read as a possessive

**Found by** an independent model tester of the inputs.

**How it showed.** The validation groups `País Vasco` and `Potosí` became `Pa’s Vasco` and `Potos’`.

**Cause.** [The exemption of punctuation](windows-1252-group-is-refused.md) covered any apostrophe beside an `s`. In Mac OS Roman, that byte is `í`.

**Fix.** Only `Men’s`, `Women’s`, `Children’s` and `Veterans’` are exempt. No rule of form separates `Men’s` from `París`.

**Test.** `test_group_of_mac_os_roman_is_refused_only_in_the_validation_set`.

**Cost.** A file with another possessive group, such as `St Mary’s`, must be saved as UTF-8. Release 0.4.0 read it.
