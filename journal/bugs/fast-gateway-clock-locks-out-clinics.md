# A gateway with a fast clock locked its clinics out

**Found by.** An independent model tester of the operator's tools. Release 0.2.0 has it too.

**Symptom.** A gateway ran for seconds with its clock 50 days ahead. After the correction, each clinic that had
connected stayed offline for 49 days, and `status` blamed the firewall.

**Cause.** A node renews by the gateway's clock, and overwrote its only certificate with one that was not valid yet.

**Rejected.** Refusing such a certificate would let the certificate of a clinic with a slow clock expire. An earlier
start of validity would move the renewal time, which nodes of 0.2.0 compute from it.

**Fix.** A renewal keeps the replaced certificate. If a gateway refuses the handshake, the node dials with that one, and
then renews the certificate that is not valid yet. `status` names such a certificate, which a `join` can still receive.

**Test.** `test_clinic_reconnects_after_a_gateway_with_a_fast_clock_renewed_it`.

**Cost.** One more file, and a second dial after a refused handshake.
