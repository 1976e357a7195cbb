# A gateway that was cut off from its sellers omitted them

**Found by** an independent model tester of the core.

**Symptom.** A running gateway lost its links to its sellers, and kept those to the store and to other nodes. Quotes omitted
the sellers as `unresponsive` for 3 to 5 s, although the guide said that they stay offered while they leave a silent gateway.

**Cause.** A gateway reports a seller after one presence timeout of 4 s, and the seller leaves after 6 to 8 s.

**Fix.** None. In those seconds the exchange receives the same messages as from a frozen seller, which it must omit after one
presence timeout. No rule at the exchange can keep both promises. Sellers would have to leave and reconnect within 4 s, so that
a short stall of a gateway would move them all; that was not tried. The quote is `partial`, and its stated reason is true.

**Test.** `test_seller_leaves_a_partitioned_gateway_without_being_omitted` is an expected failure. It passes if the seller
leaves within one presence timeout.

**Later.** The omission remains, but quotes now state it as `presence_unconfirmed`, and a second test asserts that.
See [Stating doubt](../unconfirmed-sellers.md).
