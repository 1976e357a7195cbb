"""The main job: from a valuation request to a signed quote. Start at `quote_service`."""
