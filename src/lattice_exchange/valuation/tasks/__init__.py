"""The part of a valuation that depends only on a buyer's task."""
