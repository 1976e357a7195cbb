# A nearly constant training feature gave a confident quote

**Found by.** The project's review of the valuation.

**Symptom.** With one feature 10,000 times smaller in the buyer's rows, an MLP was quoted 12.7 points (10.1 to 15.3) for a
true 3.5, and a logistic model 15.0 (13.8 to 16.1) for -36.0.

**Cause.** Standardized by the buyer's deviation, that feature dominates each seller's row. Adam then learns little else, and
scikit-learn's L-BFGS stops early. The surrogates are preconditioned, so they do not fail in that way.

**Fix.** A task measures how far single features dominate the standardized reference rows, and the final interval widens with
that. The predicted gain and the price stay. The median row missed features that are zero in half of the rows, and the ninth decile
flagged ordinary ReLU embeddings, so it uses the upper quartile. The losses were chosen on five families. With another seed,
47 of 48 intervals held for features 30 to 10,000 times smaller. On one tuning market, the MLP's held in only 3 of 6.

**Test.** `test_mlp_interval_holds_with_a_nearly_constant_training_feature`, `tests/valuation/test_conditioning.py`.

**Cost.** None for 300 synthetic buyers, or for random samples of four real embeddings. Two of 12 samples of 250 consecutive
real rows measured over 4, and a third 3.7, which adds up to 2% of an MLP's score to its half-width.
