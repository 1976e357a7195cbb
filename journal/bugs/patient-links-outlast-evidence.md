# Patient links outlasted their evidence, or were lost

**Found by** an independent model tester of the fixes to patient IDs.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| One mistyped ID united two patients for good, also in a converted directory | Nothing undid a link | A file that shows both IDs, each with its own stored records, splits them | `test_correct_export_undoes_the_link_of_a_mistyped_id` |
| A restore lost an ID correction, and 4,000 patients got a second budget | A link was no decision | It is one, so its loss pauses the node | `test_corrected_id_is_a_decision_that_a_restore_can_lose` |
| After one `--exact-ids`, `7` for `00007` readmitted an erased patient | The first fix remembered that choice for every later file | It applies to one file | `test_choice_of_exact_ids_applies_to_one_file` |
| A correct renumbering was refused if two patients shared an image | Both copies matched the first row, which the new check took for a union | Each copy follows its patient's other records | `test_renumbering_links_two_patients_who_share_an_image` |

**Cost.** Adding an outdated export undoes a true merge, with a warning. Each file with a new collision needs `--exact-ids`.
