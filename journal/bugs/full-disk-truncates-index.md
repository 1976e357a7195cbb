# A full disk truncated the record index

**Found by** an independent model tester of the clinic's node, on a small tmpfs.

**Symptom.** `add` exited with 0. `status`, `commit` and `erase` then crashed, also with free space.

**Cause.** `numpy.save` reports no error if only its last, buffered write fails. The node committed the truncated
generation and deleted the intact one.

**Fix.** The index is written through a Python file object, which raises on every failed write. The package has no other
call of `numpy.save` or `tofile`.

**Tests.** `tests/seller/test_full_disk.py`.

**Cost.** None: the files have the same format.
