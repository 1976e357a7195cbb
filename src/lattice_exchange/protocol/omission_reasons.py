"""The reasons for which a quote omits a seller about which the exchange is still in doubt."""

PRESENCE_UNCONFIRMED = "presence_unconfirmed"
POLICY_UNCONFIRMED = "policy_unconfirmed"
# Each is replaced within seconds by a definite reason, or by none.
UNCONFIRMED_REASONS = frozenset({PRESENCE_UNCONFIRMED, POLICY_UNCONFIRMED})
