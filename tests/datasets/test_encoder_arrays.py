"""Each source with named arrays reports the encoder of its rows."""

import numpy as np
import pytest

from lattice_exchange.datasets.reader import read_table
from lattice_exchange.datasets.table import ColumnNames
from lattice_exchange.protocol.errors import LatticeError

ENCODER_SHA256 = "a" * 64
ARRAYS = {
    "features": np.eye(2),
    "label": np.arange(2),
    "encoder_id": np.full(2, f"sha256:{ENCODER_SHA256}"),
}


@pytest.mark.parametrize("form", ["mapping", "npz", "npy"])
def test_encoder_id_of_named_arrays_is_read(tmp_path, form):
    dtype = [(name, values.dtype, values.shape[1:]) for name, values in ARRAYS.items()]
    np.save(tmp_path / "rows.npy", np.array(list(zip(*ARRAYS.values(), strict=True)), dtype))
    np.savez(tmp_path / "rows.npz", **ARRAYS)

    table = read_table(ARRAYS if form == "mapping" else tmp_path / f"rows.{form}")

    assert table.encoder_hashes == {ENCODER_SHA256}


def test_pickled_encoder_id_is_refused_until_it_is_excluded(tmp_path):
    np.savez(path := tmp_path / "rows.npz", **ARRAYS | {"encoder_id": np.full(2, "x", object)})

    with pytest.raises(LatticeError, match="pickled"):
        read_table(path)
    assert len(read_table(path, columns=ColumnNames(excluded=("encoder_id",))).labels) == 2
