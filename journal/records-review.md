# A review of declared identity and the patient limits

An independent model tester read [both](declared-identity.md) [designs](patient-limits.md), and ran small scripts against the
node's functions and `lattice seller`, on 16 synthetic features. No cluster was used.

## Fixed

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a segment ended, the next sketch selected other records of each patient, and 0 of the 20 rare ones that it had | The selection was final only while its batch was committed | A sketch's first charge makes it final |
| After a restore, an offline `commit` planned a second sketch of 100 patients at rho 0.27, which their budget had no room for | It gave the slots of a lost sketch to a new batch | The merge cancels that `commit`, and the charged batch keeps its slots |
| An erased record under a new patient ID gave that patient's new records a second budget | Only an erased patient's records were compared | Any erased record refuses the new ID, if that ID would get a record |
| A link to `42`, for the erased `0042`, readmitted that patient | `link-ids` compared no spellings | It refuses, unless `--distinct-ids` has the ID |
| Undoing a wrong link left both patients withheld for good | Withholding overwrote their budgets | The index keeps each withheld row's budget and unit. A whole unit that is alone again returns |
| Sheets were refused for Windows-1252, UTF-16, a title, `sep=;`, pipes or `PatientID`. `erase --records` refused any list of IDs | Sheets had their own, narrower reader | They share the exports' decoding and column names |
| A sheet ignored a `--patient-column` that it lacked | No check | It is refused |
| A later batch counted an erased batch's patients for free, at rho 0.0001 | An unused slot paid for that, until patients could return without one | The erased batch pays |
| A withheld patient's records were shown as training only | The count ignored budgets | They count as left out |

Selecting again within a batch would cost nothing more, if each patient kept their number of slots in it. That would help after wrong labels,
but needs a rule for rows in other live segments. A final selection is simpler, and is what the privacy guide promises.

Our first restore example showed no unpaid sketch, because the spent batch held all units and forced rho 0.008. It took new patients in the second file.

In 40 random histories of 30 commands, 10 let sketches read over two records of a patient without the first fix, and none with it. They had appends, erasures,
withdrawals, corrected labels, replaced features, links, discards and cancelled commits, with a charge for counts standing in for each sketch.

## Sensitivity to one patient

These were checked by reading the code.

| Release | Bound | Result |
| --- | --- | --- |
| Noisy size | k selected records, and one unit | Holds, now also for an erased batch |
| Size histogram | One bin of the budget batch | Holds |
| Sketch, verdict and erased counts | k rows over all segments | Holds after the first two fixes |
| Gradients | The clip norm, at the weight of one budget batch | Holds |
| Label counts | A total weight of 1 | Holds |
| A step's duration | Equal rows for each unit | Holds. Preparing a session sorts all stored rows, which is now a stated limitation |

## Earlier bugs

None of them came back.

| Evidence | Entries of [bugs/](bugs/) |
| --- | --- |
| Main symptom replayed with the CLI | `column-types-refused`, `ids-changed-on-reading`, `id-spellings-merge-patients`, `first-file-fixes-token-scaling`, `renumbered-export-erases-patients`, `rounded-ids-merge-patients`, `rounded-export-readmits-records`, `erasure-destroys-equal-records`, `erasure-misses-patient` |
| The authors' tests, run again | `restored-node-regains-budget`, `restored-answer-counted-twice`, `restore-undoes-batch-erasure`, `batch-erasure-before-first-connection`, `erased-batch-keeps-its-changes`, `patient-links-outlast-evidence`, `excluded-column-keeps-role`, `full-disk-truncates-index`, `clinic-commands-misreport`, `unsent-sketch-outlives-erasure` |
| Reasoning: the option or its state is gone | `ambiguous-undo-error-omits-later-files`, `checkpoint-file-discards-tombstones`, `committed-option-accepted-without-spending` |
| Reasoning: the fix is still in the code | `linking-patients-locks-clinic`, `relabelled-records-shown-as-listed`, `withdrawal-infers-segments`, `repeated-initial-commit` |
| Reasoning: IDs keep the records out, and new IDs are a stated limit | `quantized-export-readmits-records` |

Images that were embedded again were refused under their IDs. `replace-features` repaired committed tables with reversed columns, an offset, and 255 times too large
or small a scale. Nine dry runs left the database and the record files unchanged. In five directories that 0.3.0 wrote, with and without IDs, the dropped records
were added on their patients' budgets, and every erased one stayed out. Formats 1 and 2 were tried only through the existing tests.

## Replaying the other eight

Another model tester later replayed the eight entries that have only reasoning above, with `lattice seller` on a cluster. None came back.

| Entry | Steps | Result |
| --- | --- | --- |
| `ambiguous-undo-error-omits-later-files` | Discard a mislabelled file, add its correction, back up, commit, restore | All 8,000 records stay, and `commit` lists them with their spending |
| `committed-option-accepted-without-spending` | `erase --batch ID --committed` | A usage error, and nothing is blocked |
| `checkpoint-file-discards-tombstones` | Restore without `checkpoint_file`, erase a batch, put the file back | An export adds none of the 8,000 erased records |
| `linking-patients-locks-clinic` | List 237,689 records, give eight to each patient, sell an MLP | The payment's audit passes, and the clinic stays listed. Whether an outcome audit was drawn was not recorded |
| `relabelled-records-shown-as-listed` | Correct 5,000 of 20,000 labels | `status` has 15,000 listed. The catalogue's rounded count falls from 19,000 to 14,000 |
| `withdrawal-infers-segments` | Withdraw the second of three batches twice, and then the third | Only their own segments end |
| `repeated-initial-commit` | Retire, and commit before and after the initial file exists | The second `commit` lists it |
| `quantized-export-readmits-records` | Check 8-bit exports with three kinds of scale, after 1,000 erasures | Nothing is new under the same IDs, and all three are refused under new ones |

The first replay paused although no decision was lost. Its backup had a decision that no checkpoint had yet counted, which the node cannot tell from
another one made after the restore. That costs a `resume`.

## Open

- Training reads only listed batches, and records beyond a patient's limit never make a segment due. Of 15,000 stored records of 1,500 patients,
  a purchase trained on the first 3,000. This also affects the records that 0.3.0 dropped. Reading buffered batches would change the table between a pilot
  and its outcome audit, which has [locked honest clinics](bugs/changed-table-fails-outcome-audit.md), so the exchange must first learn of such an append.
- A released record that is moved to the wrong patient and back leaves its own patient withheld, since their slot was free meanwhile.
- A Parquet decimal ID keeps its scale, as in `903.0000000000`, so `903` is refused as another spelling. Trimming it would change the IDs that 0.3.0 stored.
- On a table far from the reference set's mean, 20 other images under the same record IDs, patient and label were skipped as known. Their table rows were within 10%.
