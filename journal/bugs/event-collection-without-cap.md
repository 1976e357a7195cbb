# The event collection could lose its cap

**Found by** an independent model that read the store.

**Cause.** A node created the capped collection once, and remembered that. If an election rolled the creation back, the next
insertion created it without a cap. It then grew without bound, and no node could follow it.

**Fix.** Each new primary's supervisor creates it with the rest of the schema, on a majority, and caps one that has no cap.

**Test.** `test_new_primary_caps_an_event_collection_that_an_insertion_created`.

**Cost.** Two more commands after an election.
