"""Deploys a workload's market on one machine or many, sends its traffic and reports the result.

It reaches the market only through the command line, documented settings, the SDK, `/metrics` and
`/proc`. So it measures whichever release, from 0.5.0 on, the running interpreter has installed.
"""
