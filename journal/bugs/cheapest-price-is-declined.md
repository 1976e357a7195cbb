# `cheapest_price_cents` named an offer that its clinic declines

**Found by** an independent model tester of purchases.

**How it showed.** With minimum prices, a search that could afford nothing stated a price that bought nothing either, even if every clinic declined every offer.

**Cause.** `apply_min_prices` filtered only lines, and kept the price from a search that reads no minimum.

**Fix.** If a candidate has a minimum, the prices that the searches reveal are tried as budgets, lowest first. The stated one has given a sale, or covers every offer of a search without a budget that has.
If nothing sells, the reason is `below_min_price`.

**Tests.** `test_cheapest_price_is_not_that_of_a_declined_offer`, `test_no_budget_is_stated_if_all_sellers_decline`.

**Cost.** Such a quote runs up to nine more budgets; not timed. With many declining clinics, the stated price can be bought but may not be the lowest.
