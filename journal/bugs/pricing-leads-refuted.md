# Two leads in the pricing that were no bugs

**Found by** the developers, while [testing the cap](cap-underpays-partial-sellers.md).

**Cheats with optimized weights.** Their priced gain exceeded the true gain of their real records by 1.0 to 1.6 points at the 95th percentile, for a limit of 0.5.
But that true gain was of pooled training, and the honest twin exceeded it by 1.4 too. Against training with the best of the weights that such a task
may choose, the three cheats' excess was -0.9 to -0.8. That is for 72 tasks of the `scarce` markets of `calibration.price_cap`.

**A free ensemble that is 5.6 points worse than the tuned model.** A strongly penalized free model has tiny logits, and the stack's prior keeps their weight too
small. No free gain is sold, because a price starts from the better of the two. We tried scaling each free model to a deviation of at least 0.5, on 48 tasks. The ensemble gained 0.9 to 1.9 points on
new rows, but the free alternative changed by at most 0.13, delivered margins by 0.24 and prices by 0.4, in both directions. It was not kept.
