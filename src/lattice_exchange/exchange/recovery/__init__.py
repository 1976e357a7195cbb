"""What the operator's `ledger` commands need to know about a market, beyond its ledger."""
