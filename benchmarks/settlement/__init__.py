"""The speed of whole payments, audits included, on one machine and over a slow link."""
