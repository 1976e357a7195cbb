# One party took all connections or uploads

**Found by.** An independent model tester of access control.

**Symptom.** Unfinished requests of one buyer locked out all others and the operator. Four idle uploads blocked
every other buyer's task.

**Cause.** A connection with an authenticated request was never evicted, and the upload budget was not divided.

**Fix.** When nothing else can be evicted, a buyer or seller loses its connections beyond an eighth of the limit. An
upload reserves memory at its first read, which follows authentication, and a party may hold half of the budget.

**Test.** `tests/exchange/node/test_request_bounds.py`.

**Cost.** One buyer can upload two bodies of the maximum size at once, instead of four. Two parties together can
still fill the upload budget, and eight the connections.
