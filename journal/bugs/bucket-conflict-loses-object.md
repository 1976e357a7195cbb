# One HTTP 409 from the bucket lost an archived object

**Found by** an independent model reviewer of the archive.

**How it showed.** A mock bucket answered one conditional PUT with `ConditionalRequestConflict` and stored nothing. Deposits were confirmed, and `restore` failed.

**Cause.** obstore raises `AlreadyExistsError` for both 412 and 409, and `put_content` ignored the result of the creation.

**Fix.** After that error, the bucket reports an existing object only if a HEAD request finds it. Otherwise it repeats the upload, and fails after five attempts.
`put_content` reads back any object that it did not create itself.

**Test.** `test_conflict_of_the_bucket_is_not_taken_for_a_stored_object`.

**Cost.** Further requests only after a conflict.
