# The exchange could time four mixtures for one charge

**Found by** a model's [review of privacy](../privacy-review.md).

**How it showed.** By reading: an attempt's duration depends on its noisy values, each attempt drew new noise, and the exchange can interrupt one.

**Cause.** The charge counted results, and not computations.

**Fix.** A retry uses the first attempt's key, so it is the same computation. The key stays in the node's memory: on disk, beside its answer, it could reveal
records that are erased later. Without the key, or after a change of the records or their counts, the retry is charged.

Charging every retry failed: one dropped connection took over half of the training budget. The pilot budget cannot pay, because audits rely on what remains of it.

**Test.** `test_retry_of_a_mixture_repeats_its_noise_or_is_charged`.

**Cost.** A node that restarts during the computation pays the mixture's rho again, up to 0.16, from its training budget. Not timed.

**Still open.** Preparing a release reads the index of every stored record (`test_preparation_of_a_release_reads_as_many_rows_with_one_more_patient`). A patient
may have any number of records, so no padding hides one, short of that for the largest possible table. A fix needs a limit on a patient's stored records, which would refuse or drop records that are sold today.
Sorting the erased rows too would pass that test, but not hide a patient who was never added. In 200 runs with 20,000 rows, the sort took 4.5 ms with a deviation of 0.34 ms. A patient with 10 more records
added 0.001 ms, and one with 1,000 added 0.11 ms.
