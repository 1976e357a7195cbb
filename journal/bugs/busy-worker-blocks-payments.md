# A busy worker held payments for ten minutes

**Found by** an independent model tester of the nodes, from the code and a test. It was not shown on a cluster.

**How it showed.** While other jobs held all workers of the node with a seller's connection, a payment to that seller stayed
`held`. A job may run for 600 s, which is as long as a hold lasts.

**Cause.** The check of the seller's proof waited for a worker without a timeout. The watchdog ends only workers that use no CPU time.

**Fix.** After 15 s, the node checks the proof in a thread of its own process, as it does when it has no worker.

**Test.** `test_payment_settles_while_another_job_holds_the_worker_of_the_sellers_node`.

**Cost.** Such a check competes with the node's event loop. Not timed. A delivery on that node still waits for a worker.
