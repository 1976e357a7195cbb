# The listed conflicts could not link an image of two patients

**Found by** an independent model tester who followed the guides.

**Symptom.** The tutorial's loop stored nothing if one image had two record IDs and two patient IDs.

**Cause.** `--write-conflicts` listed only the records, and the linked rows then contradicted each other.

**Fix.** It also lists the two patients, unless the record is declared distinct. The later refusal names `link-ids`.

**Tests.** `test_conflicts_of_a_repeated_image_link_its_patients_too`.

**Cost.** None.
