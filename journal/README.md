# Journal

Each file records one decision: the problem, the options with their figures, and what failed. Its figures
are those of the code at that time; `docs/` has the current ones. [`bugs/`](bugs) has one file for each bug.

- [A continuous archive instead of snapshot backups](archive.md)
- [Groups in the archive, and the rate of backups](archived-groups.md)
- [One store, and one durability rule](one-durability-rule.md)
- [An independent review of the archive](archive-review.md)
- [Review of the open batch and the reserve](open-batch-review.md)
- [Archive repair, repurchases and unsent seeds](fault-repairs.md)
- [The audit protocol](audit-protocol.md)
- [The direction of an outcome audit's updates](audit-alignment.md)
- [The challenge of an outcome audit](audit-challenge.md)
- [Cheats that the evidence cannot show](undetected-cheats.md)
- [Enrollment speed](audit-speed.md)
- [Large messages on a clinic's link](clinic-link.md)
- [Intervals for the classes' pooled gains](class-intervals.md)
- [The baseline](baseline.md)
- [512 classes](class-limit.md)
- [Partial AUROC and average precision](detection-metrics.md)
- [How a change reaches every node](change-propagation.md)
- [Five years of appends and erasures](changing-tables.md)
- [One open batch](open-batch.md)
- [A reserve for one change of encoder](encoder-reserve.md)
- [Measuring and closing cheats](cheating.md)
- [Measuring the cheats after the score model](cheats-remeasured.md)
- [Routing around slow nodes](client-routing.md)
- [Review of the clinic's node, the console and the changed tests](clinic-and-console-review.md)
- [Promises that the documents stated in two ways](contradictory-promises.md)
- [Verdicts on the suspicions about 0.4.0](leads.md)
- [The corpus that judges the estimator](corpus.md)
- [Markets on which the intervals miss](corpus-miscalibration.md)
- [A corpus that shows the estimator's failures, and sealed sources](corpus-widening.md)
- [What the correctness fixes cost in throughput](cost-of-fixes.md)
- [Where the time goes](where-the-time-goes.md)
- [Charging the duplicate test's verdict](duplicate-verdict.md)
- [Review of the erasure proof](erasure-review.md)
- [The estimator](estimator.md)
- [What limits the estimate](estimator-limits.md)
- [Fault testing](fault-testing.md)
- [An independent check of histories under faults, for 0.4.0](history-check-0.4.md)
- [An independent check of histories under faults, for 0.6.0](history-check-0.6.md)
- [Review of what 0.4.0 replaced and left](design-review-0.4.md)
- [Limiting a patient in each release](patient-limits.md)
- [The free alternative](free-alternative.md)
- [Pilots at the encoder's full width](full-width-pilots.md)
- [The delivered model](fusion.md)
- [Pilots from less budget, and what else adds to a delivery](pilot-budget.md)
- [A quote that describes the delivered model](readable-quote.md)
- [The interval of the delivered score](score-interval.md)
- [Sellers that stay reachable through a node's faults](gateway-faults.md)
- [The SDK's retries, the local cluster and the console](interfaces.md)
- [Intervals that hold](intervals.md)
- [The accuracy of release 0.2.0](accuracy-0.2.md)
- [The accuracy of method 6](earlier-accuracy.md)
- [One model of the error's quantiles](error-model.md)
- [Site adaptation, and one score model](score-model.md)
- [A direct model of the interval, and a reproducible fit](direct-intervals.md)
- [Terms for overfitting, fitted beside fixed weights](overfitting-terms.md)
- [Terms for what a sketch hides](hidden-gains.md)
- [More evidence for the fast estimate, and its ablation](further-evidence.md)
- [Scorings of the sealed sources](sealed-scorings.md)
- [Inputs that broke similar software](known-failures.md)
- [How the ledger commits](ledger-commit.md)
- [One clock for the market](market-clock.md)
- [The MLP surrogate](mlp-surrogate.md)
- [Compiled MLP training, and the cost of a new task](mlp-training.md)
- [The cost of new training rows](task-cost.md)
- [New tasks with 8-bit products](integer-training.md)
- [MongoDB 7.0 or 8.0](mongodb-version.md)
- [Floods, bursts and overload](overload.md)
- [A lost site, the backlog of an overload, and slow settlements](failover-and-recovery.md)
- [Continuing a pilot after each append](pilot-continuation.md)
- [When pilots run, and who pays](pilot-schedule.md)
- [Solo pilots, once a commitment](pilots.md)
- [Placement by task or by seller](placement.md), and its replacement: [the nodes place tasks](server-placement.md)
- [Pricing and search](pricing.md)
- [The cost of fusion, search and prices](pricing-cost.md)
- [Shortlisting a large market](shortlist.md)
- [The cost of a wide quote, a simulation and a delivery](quote-cost.md)
- [The cost of a narrow quote in a busy cluster](narrow-quote-cost.md)
- [Matrix products whose sums stay in registers](register-tiles.md)
- [The reserve](reserve.md)
- [Privacy accounting and noise](privacy-accounting.md)
- [Review of the proofs and of everything that a seller releases](privacy-review.md)
- [One build of each profile](profile-sharing.md)
- [An index of all sellers, and profiles on demand](market-index.md)
- [Profiles that fit in the default cache](profile-size.md)
- [A seller's change touches only that seller](seller-changes.md)
- [The cost of a profile with many classes](profile-cost.md)
- [A review of credit, quotes and delivered models](purchases-review.md)
- [Serving quotes from any node](quote-serving.md)
- [Keeping quotes and tasks away from the ledger](quote-traffic.md)
- [Quotes that wait for no election](quotes-without-primary.md)
- [Recognizing records and patients across exports](record-identity.md), and its replacement by [declared identity](declared-identity.md)
- [A review of declared identity and the patient limits](records-review.md)
- [Recognizing records and patients across exports](record-identity.md)
- [Readiness, fatal jobs and statements](readiness.md)
- [Review of the new releases, surfaces and defaults](release-review.md)
- [Which releases serve simulation, the fast estimate and delivery](release-designs.md)
- [The simulated estimate](simulated-estimate.md)
- [The cost of a simulated quote](simulation-cost.md)
- [Review of both estimates and the detection metrics](estimate-review.md)
- [Repeated and later purchases](repeat-purchases.md)
- [Credit instead of lineages](credit.md)
- [Resuming within 5 s of losing the primary](replica-failover.md)
- [Three object servers without consensus](object-servers.md)
- [Tasks and models as encrypted objects](task-objects.md)
- [Safe rejoin, and recovery with two replicas](replica-rejoin.md)
- [Honoring or refusing every input](input-checks.md)
- [The reserve](reserve.md)
- [Scaling out to 4,000 sellers](scale-out.md)
- [Pacing background work, and losing many nodes at once](background-pacing.md)
- [The wide workload on many machines](wide-scale.md)
- [Listings as lists of segments](segments.md)
- [The seller gateway, presence and pilots across nodes](seller-gateway.md)
- [The seller's node](seller-node.md)
- [Segments at the seller: budget, buffering and erasure](seller-segments.md)
- [Serving simulated quotes, and the models that only they support](simulated-quotes.md)
- [Settlement and delivery](settlement.md)
- [The stores against their libraries' documentation](store-assumptions.md)
- [What a quote costs the replicas](store-reads.md)
- [The logistic surrogate's solver](surrogate-solver.md)
- [Spellings of a transfer's key](transfer-keys.md)
- [Stating doubt, and consent in the ledger](unconfirmed-sellers.md)
- [Making the default market hard](synthetic-markets.md)
- [Targets, minimum gains and price curves](targets.md)
- [Quote throughput](throughput.md)
- [Load runs of 0.4.0 on one machine](single-machine-runs.md)
- [Uploading and preparing a task](uploads.md)
- [Taking tasks' rows off the replicas](chunk-storage.md)
- [The cost of a valuation](valuation-cost.md)
- [Stored synthetic rows and compiled estimates](compiled-estimates.md)
- [Review of the valuation and the models](valuation-review.md)
- [Features wider than the table](wide-features.md)
- [Counting and selling the records that no sketch reads](stored-counts.md)
- [Releasing the mixture from a seller's node](mixture-release.md)
- [From image files to features](image-embedding.md)
- [Review of uploads, solvers, searches and image embedding](buyer-review.md)
- [Keys that can be replaced](keys.md)
- [Named keys, approvals, events and alerts](teams.md)
- [Several schemas](schemas.md)
- [Tracing every request](tracing.md)
- [One read and one write for a quote](quote-path.md)
- [Several processes for a large node](node-processes.md)
- [Upgrades without a stop](rolling-upgrades.md)
- [Checking release 0.4.0 against the earlier ones](release-check.md)
- [Review of keys, approvals and events](access-review.md)
- [Review of the packed profiles, the caches and the kernels](cache-review.md)
- [Loosened bounds and deleted tests](loosened-tests.md)
- [The fusion selects, and few mixes are estimated](fusion-selects.md)
- [Estimates with many classes or many rows](many-classes.md)
- [Realistic workloads, and where their time goes](workloads.md)
- [The prototype's run at full size](full-size-prototype.md)
