# Answered uploads stayed in a node's memory

**Found by.** A model noticed that two NPZ files of 65 KB took about 800 MiB. I measured the rest.

**Symptom.** One buyer's eight concurrent forms with such files took a node from 286 to 4,737 MiB, although all were refused.
Refused uploads to the API also accumulated, past the budget of 512 MiB for one party.

**Cause.** The console's budget counted a form's compressed size. After the response, an idle connection kept the body in its
last scope. An error's traceback kept the decoded request in a reference cycle, until the next full garbage collection.

**Fix.** The console reserves the decoded size. The budget drops the cached body after the response, and runs the garbage
collector after each 64 MiB of uploads. A first version did not count the bytes of rate-limited forms, and reached 3,175 MiB.

| The node's resident size, MiB; one worker, one run | Before | After |
| --- | ---: | ---: |
| Peak of four consecutive forms that decode to 240 MiB | 2,209 | 1,369 |
| Peak of eight concurrent ones | 4,737 | 1,732 |
| Growth from the first to the sixth API upload of 117 MiB, on open connections | 1,059 | 0 |

**Test.** `test_compressed_upload_counts_at_its_decoded_size` and `test_refused_upload_is_freed_while_its_connection_stays_open`.

**Cost.** A buyer's concurrent forms get HTTP 429 once they decode to over 256 MiB in all. One upload still takes about four
times its decoded size while it is processed, and the reservation follows the decoding, so each worker can add one.
