# The fault checker reported a clinic's own change of schema

**Found by** a full fault run.

**How it showed.** The run reported `seller`, because one status call showed the moving clinic as `delisted` with the reason `retired`.

**Cause.** The checker was wrong. `change-schema` [ends the old listing](../../docs/guides/schemas.md#a-clinic), and the new one needs a `commit`. The checker allowed no honest seller to be delisted.

**Fix.** It allows only `retired`, and only from the start of that clinic's move until a status shows its new commitment. A clinic that is still retired in the final read is a violation.
An honest seller that is `locked` is now one too.

**Test.** `test_honest_seller_is_retired_only_between_its_move_and_its_next_listing`.
