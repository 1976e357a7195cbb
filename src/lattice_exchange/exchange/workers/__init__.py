"""The processes that do a node's numerical work, their queue and their shared memory."""
