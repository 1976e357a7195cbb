# An MLP quote's interval missed for a small table with wrong labels

**Found by** an independent model tester of the estimates. The predicted gain is [still too high](noisy-seller-credited-with-nonlinear-gain.md).

**Symptom.** On a real cluster, 3,000 rows of two classes with half of the labels shuffled were quoted -3.9 (-8.3 to 0.4) for a true -13.6.
In one process, 5,000 such Fashion-MNIST rows without pilots were quoted 4 ± 7 for a true -21.

**Cause.** An MLP memorizes wrong labels if it has many weights for each row. The surrogate trains on the teachers' soft labels, and does not.

**Fix.** `estimate_interval_extensions` lowers the lower end of a final MLP estimate's interval. It adds, in quadrature, 1.5 times the product of the score,
the network's capacity and the loss share of wrong labels. That share comes from label purity, corrected for the seller's scale, and is bounded by the seller's own error rates.
Only the reported intervals read the result, so no predicted gain, search or price changes. The case above now has an interval of -25.9 to 0.5.

**What failed.** Purity alone also falls with a site's shift. It doubled the mean width for correctly labelled Fashion-MNIST sellers.

**Measurement.** The factors were chosen on 109 markets, and those [for a smaller scale](smaller-scale-lowers-mlp-quote.md) on 175. The table has 238 markets with other seeds,
in one process with simulated privacy noise. Both intervals come from the same estimate. Each seller has 3,000 to 20,000 rows, and is quoted with and without
pilots for three metrics; a fifth of the mixes have a second seller. Noisy means that over 10% of the labels are shuffled or wrong. Scaled means a factor of 0.4 to 0.8.
The script is not in the repository.

| Seller | Quotes | Coverage, % | Bimodal | Gaussian | Generated families | Fashion-MNIST | Mean width |
|---|---|---|---|---|---|---|---|
| Ordinary | 690 | 90 → 90 | 78 → 78 | 88 → 89 | 96 → 97 | 94 → 94 | 9.4 → 9.6 |
| Noisy | 738 | 72 → 91 | 62 → 95 | 64 → 88 | 86 → 92 | 74 → 88 | 12.1 → 18.7 |
| Scaled | 690 | 90 → 94 | 81 → 88 | 92 → 96 | 93 → 97 | 94 → 95 | 10.6 → 12.8 |
| Both | 738 | 76 → 94 | 68 → 97 | 73 → 96 | 86 → 90 | 78 → 93 | 12.9 → 22.2 |

**Test.** `test_mlp_interval_holds_for_a_small_binary_table_with_noisy_labels`, and `tests/valuation/test_interval_extensions.py`.

**Cost.** The widths above. 90% of the ordinary intervals changed by at most 0.1 points.

**Still open.** Noisy sellers without pilots reach only 84.8%, from 66.4%. Ordinary sellers of bimodal classes stay at 78%, and at 40 of 64 for accuracy and
balanced accuracy. A ranking's `gain_interval` is a screening estimate, and is not extended.
`tests/valuation/test_interval_extensions.py` has two expected failures for it.
