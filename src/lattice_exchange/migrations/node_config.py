"""The settings of earlier releases that a node's configuration file may still have."""

# They no longer have an effect.
RETIRED_SETTING_NAMES = ("store_upload_bytes_per_second",)
