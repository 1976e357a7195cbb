# Realistic workloads

## Questions for many machines

Does the harness's many-machine path work, and where does release 0.5.0 spend its time on each workload with 400 sellers of the full sizes? One machine has neither the disk nor the cores to enroll them.
