"""The audited, differentially private moments of a committed table."""

import numpy as np

from lattice_exchange.audit.encoding import VersionedMessage
from lattice_exchange.audit.header import ManifestHeader
from lattice_exchange.audit.manifest import Manifest
from lattice_exchange.audit.primitives.transcript import Transcript
from lattice_exchange.protocol.arrays import IntArray

SKETCH_ENTRY_TYPE = np.dtype("<i8")
_COMMITMENT_ID_SIZE = 32


class Sketch(VersionedMessage, frozen=True):
    """The output of a passed enrollment. Entries are little-endian int64, by enrolled class.

    Attributes:
        commitment_id: Identifies the manifest, the seed and these entries.
        sums: The noisy sum of each class's records.
        second_moments: The noisy upper triangle, by rows, of each class's sum of outer products.
    """

    commitment_id: str
    header: ManifestHeader
    sums: bytes
    second_moments: bytes

    def get_sums(self) -> IntArray:
        """Return shape (enrolled_class_count, dimension)."""
        return self._get_entries(self.sums)

    def get_upper_triangles(self) -> IntArray:
        """Return shape (enrolled_class_count, dimension * (dimension + 1) / 2)."""
        return self._get_entries(self.second_moments)

    def _get_entries(self, encoded: bytes) -> IntArray:
        return np.frombuffer(encoded, SKETCH_ENTRY_TYPE).reshape(len(self.header.class_ids), -1)


def build_sketch(manifest: Manifest, seed: bytes, sums: bytes, second_moments: bytes) -> Sketch:
    """Return the sketch with these encoded entries, and derive its commitment ID."""
    transcript = Transcript(
        "lattice-exchange/commitment-id/1", manifest.encoded, seed, sums, second_moments
    )
    commitment_id = transcript.draw_bytes(_COMMITMENT_ID_SIZE).hex()
    return Sketch(commitment_id, manifest.header, sums, second_moments)
