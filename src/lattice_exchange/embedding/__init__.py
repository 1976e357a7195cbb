"""Computes features from image files. See docs/guides/images.md."""

import os

# ONNX Runtime uploads usage events to its vendor, unless this is set before it is imported.
os.environ.setdefault("ORT_DISABLE_TELEMETRY", "1")
