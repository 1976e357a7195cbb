"""TLS, certificates and proxies."""
