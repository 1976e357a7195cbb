"""The erasure verifier accepts a random witness exactly if it satisfies the relation."""

import numpy as np
import pytest

from lattice_exchange.audit.erasure_proof.statement import ErasureLayout
from lattice_exchange.protocol.errors import LatticeError
from tests.audit.test_erasure import get_updated_segment


def satisfies_relation(layout, witness, previous_masks):
    masks = witness.flags[: layout.block_count]
    counts = np.bincount(layout.flag_class_indices, witness.flags.sum(axis=1))
    return (
        np.isin(witness.flags, (0, 1)).all()
        and (masks >= previous_masks).all()
        and np.array_equal(counts, layout.limits)
        and not any(rows[:, masks[key] == 0].any() for key, rows in witness.differences.items())
    )


def mutate_witness(layout, witness, generator):
    """Move, negate or double a flag, or change any value, including those of the padding."""
    flags, table = witness.flags, layout.table
    set_index = tuple(generator.choice(np.argwhere(flags)))
    block_index = int(generator.integers(layout.block_count))
    position = generator.choice([generator.integers(table.vector_length), -1])
    match generator.integers(4):
        case 0:
            flags[set_index], flags[block_index, position] = 0, 1
        case 1:
            flags[set_index] = generator.choice([-1, 2])
        case kind:
            if kind == 2:
                block_index, position = generator.choice(np.argwhere(flags[: layout.block_count]))
            zeros = np.zeros((table.column_count, table.vector_length), np.int16)
            column_index = generator.choice([generator.integers(table.column_count), -1])
            witness.differences.setdefault(block_index, zeros)[column_index, position] += 256


@pytest.mark.parametrize("seed", range(2))
def test_verifier_agrees_with_the_relation(seed):
    segment, generator = get_updated_segment(), np.random.default_rng(seed)
    layout, verdicts = ErasureLayout(segment.version, segment.version.erased_counts), set()
    for _ in range(25):
        witness = segment.build_witness(changed=[9], masked=[*segment.opening.erased_indices, 9])
        for _ in range(generator.integers(1, 3)):
            mutate_witness(layout, witness, generator)
        try:
            is_accepted = bool(segment.verify_witness(witness))
        except LatticeError:
            is_accepted = False

        assert is_accepted == satisfies_relation(layout, witness, witness.previous_masks)
        verdicts.add(is_accepted)
    assert verdicts == {False, True}
