# Markets on which the intervals miss

## Problem

Independent model testers found ordinary markets on which the 90% intervals of 0.4.0 mostly missed. The [corpus](corpus-widening.md) had none
like them, so a refit could not have helped. Each now has a [randomized layout](../calibration/corpus/README.md#miscalibrated-layouts), with held-out seeds and a held-out variant.
No constant has changed, and no sealed or held-out market was scored.
