# The load benchmark hung on a market of six sellers

**Found by** an independent model tester, as a lead.

**How it showed.** `RequestGenerator.draw_request` never returned, and blocked the driver's event loop.

**Cause.** It drew until a mix was new. Six sellers have 41 mixes of up to half the market, and a task needs about 62.

**Fix.** After the largest size it draws the kind of request again, so a small market gets more searches. After 100 such attempts it raises `ValueError`.
With 400 sellers, 5,000 seeded requests equal those before the change.

**Test.** `tests/calibration/test_load_workload.py`.
