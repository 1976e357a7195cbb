"""The answers to sellers' requests: certificates, enrollment and changes of a listing."""
