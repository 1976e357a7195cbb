# A form's charset stalled the node

**Found by.** An independent model tester of the fixes to the operator's commands and the console.

**Symptom.** One multipart field of 1 MB with `charset=punycode` blocked every request for 10 s.

**Cause.** Litestar decodes each text part on the event loop, in the charset that it names. The size limit came later.

**Fix.** Each chunk is checked for the charset and the size of its text before Litestar gets it.

**Test.** `test_multipart_text_is_checked_before_it_is_decoded`.

**Cost.** A multipart body is parsed twice, which was not measured. `multipart`, which Litestar already needs, is a direct
dependency.
