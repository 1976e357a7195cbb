# A nearly constant MLP's baseline tied its rows

**Found by** the developers, after [confident rows](confident-rows-tie.md). **Reduced, and still open.**

**How it showed.** With a penalty of 1,000, the baseline's AUROC was 50 where scikit-learn has 66 to 68.

**Cause.** The logits vary by about 1e-9. The network and the scorer both round to float32, so float64 logits alone had changed nothing. scikit-learn also starts a new optimizer for the last quarter, which leaves larger weights.

**Fix.** Only a network whose logits vary by under 1e-5 is trained again with that restart. Its weights are then scaled until float32 resolves the ranks, and its biases keep the one predicted class.
On 12 tasks of Gaussians and Fashion-MNIST features, the mean distance from nine seeds of scikit-learn fell from 12.4 to 3.7 points.

**What is open.** The ranks are the residue of Adam's last steps, so two sets of scikit-learn's own seeds differ by up to 8 points. The one binary task was 12 points too high, and 10 too low before.

**Tests.** `test_nearly_constant_mlp_ranks_its_rows_and_predicts_one_class`. `test_auroc_of_a_nearly_constant_mlp_matches_scikit_learn` is a strict expected failure: its first binary task is 10 points off under three BLAS kernels.

**Cost.** Such a network is trained twice. Any other is unchanged, after one evaluation of up to 256 rows.
