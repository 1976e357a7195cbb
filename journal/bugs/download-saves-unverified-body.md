# `download` replaced a model with a truncated body

**Found by** an independent model tester of the clients.

**How it showed.** Half of the file, or a maintenance page, was saved with exit status 0.

**Cause.** An NPZ response was never decoded.

**Fix.** Each attempt decodes the archive, which checks every array's CRC-32, and a failure is retried. The signed digest is not fetched,
because a provenance is unavailable while the archive stalls. Any other successful response must be JSON.

**Test.** `test_download_replaces_its_file_only_with_an_intact_model`.

**Cost.** One more pass over each response. Not timed.
