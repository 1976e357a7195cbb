"""The enrollment answer, and the first challenges that both sides derive."""

from dataclasses import dataclass

from lattice_exchange.audit.encoding import VersionedMessage
from lattice_exchange.audit.enrollment_proof.duplicate_test import Projections, draw_projections
from lattice_exchange.audit.errors import check_length
from lattice_exchange.audit.layout import Layout
from lattice_exchange.audit.manifest import Manifest
from lattice_exchange.audit.parameters import SEED_SIZE
from lattice_exchange.audit.primitives.range_proof import RangeProof
from lattice_exchange.audit.primitives.sum_of_squares import SumOfSquaresProof
from lattice_exchange.audit.primitives.transcript import Transcript
from lattice_exchange.protocol.arrays import IntArray


class AnswerMessage(VersionedMessage, frozen=True):
    """The wire form of an enrollment answer. Every field is required.

    Attributes:
        sums: See `Sketch`.
        second_moments: See `Sketch`.
        commitments: The commitments of the duplicate test, in the order of `Layout`.
    """

    nonce: bytes
    sums: bytes
    second_moments: bytes
    commitments: bytes
    range_proof: RangeProof
    norm_proof: SumOfSquaresProof
    moment_proof: SumOfSquaresProof
    duplicate_proof: SumOfSquaresProof


@dataclass(frozen=True)
class EnrollmentChallenge:
    """What the exchange's seed determines.

    Attributes:
        noise_signs: +1 or -1 for each entry of the sums and of the upper triangles. The noise is
            committed before its signs are known, so it is centered even if the seller chose it.
    """

    transcript: Transcript
    noise_signs: tuple[IntArray, IntArray]
    projections: Projections


def derive_challenge(manifest: Manifest, seed: bytes, nonce: bytes) -> EnrollmentChallenge:
    """Start the transcript, and draw the noise signs and the duplicate test's projections."""
    check_length("seed", len(seed), SEED_SIZE)
    layout = Layout(manifest.header)
    transcript = Transcript("lattice-exchange/enrollment/1", manifest.encoded, seed, nonce)
    sum_signs, moment_signs = (
        2 * transcript.draw_bits((entry_count,)).astype(int) - 1
        for entry_count in (layout.sum_entry_count, layout.moment_entry_count)
    )
    projections = draw_projections(transcript, layout.class_count, layout.dimension)
    return EnrollmentChallenge(transcript, (sum_signs, moment_signs), projections)
