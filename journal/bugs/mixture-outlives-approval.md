# Simulations read a mixture whose approval was withdrawn

**Found by** an independent model tester of the clinic's node.

**Symptom.** After `approve --purpose none`, simulated quotes still drew their rows from the mixture.

**Cause.** A simulation loaded the mixtures of all usable pilots, whether or not those were on sale.

**Fix.** It loads only those of the pilots in the profile that it values.

**Tests.** `test_simulation_reads_no_mixture_without_the_approval_of_pilots`.

**Cost.** None.
