# The console misstated quotes and their gains

**Found by.** An independent model tester, in a browser.

**Symptom.** A quote stayed `open` after its sellers were bought, and was called unbuyable while that payment was only
in escrow. Class gains included unsold sellers without saying so. An MLP ranking's "Offered gain" was 3.4 points from
the quote's.

**Cause.** The state ignored the lineage. A ranking uses the screening estimate.

**Fix.** The state applies the ledger's own lineage rules. The pages say what each gain describes. The ranking's
estimate still differs from the quote's.

**Test.** `test_quote_whose_sellers_were_bought_since_is_not_shown_as_open`,
`test_quote_is_blocked_only_while_its_sellers_are_in_escrow` and
`test_pages_say_which_sellers_and_estimate_a_gain_describes` in `tests/system/test_client_contracts.py`.

**Cost.** A page reads the lineage of each unexpired quote; the time was not measured.
