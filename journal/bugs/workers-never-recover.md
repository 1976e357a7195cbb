# Lost workers stopped a node, or were blamed on a seller

**Found by.** Independent model testers of quotes and of histories, and a model reviewer.

**Symptom.** After one `OSError` during a restart, a node had no workers. Killing idle workers made an honest seller
`evidence_invalid` for 60 s. A valuation job that exhausted memory killed workers without end.

**Cause.** The supervisor caught only a worker's exit. A dead worker was noticed only by sending it a job, which
counted as that job's crash. A crash was `unavailable`, which a job always retried.

**Fix.** The supervisor logs any error and tries again. A worker whose connection has already ended counts against
no job. A job stores its crashes, and fails after four. Background tasks log their exceptions.

**Test.** `tests/exchange/node/test_worker_recovery.py`.

**Cost.** A stored job has one more field.
