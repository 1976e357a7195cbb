"""The node's durable state. It holds no record."""
