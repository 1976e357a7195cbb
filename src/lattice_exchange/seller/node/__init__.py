"""The process that holds the connection to the exchange. It never reads a record."""
