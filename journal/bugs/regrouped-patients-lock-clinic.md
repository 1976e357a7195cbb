# Assigned or corrected patients locked an honest clinic

**Found by** an independent model tester of training.

**Symptom.** After `assign-ids` put two classes' images on few patients, the next audit barely learned them, and the
clinic was locked.

**Cause.** The pilot clipped each record and the audit each patient. Neither the commitment nor an erased count changed.

**Fix.** The table's test also compares each class's weight in patients with a noisy one from before the change, and so
outdates the pilot. Counting the rows whose unit changed was rejected: one new patient of 100 old units would move that
count by 100.

**Tests.** `test_merged_patients_outdate_the_pilots`.

**Cost.** That of [the test](changed-training-rows-keep-pilots.md). The clinic is not quoted until its node has run it.
In the finder's case, where 327 patients held two classes, the new pilots ended but no quote sold them, so the clinic was
paid only for its sketch. I suspect the comparison of their class shares with the sketch's, and did not confirm that.
