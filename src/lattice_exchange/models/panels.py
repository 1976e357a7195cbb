"""Compiled products of panels: row-major matrices of `PANEL_WIDTH` columns, as flat vectors.

Unlike `column_blocks`, these take rows in any order without transposing them, as minibatches need.
Every row count is a multiple of `TILE_SIZE` (journal/mlp-training.md).
"""

from typing import Any

from numpy import float32, uint64

from lattice_exchange.models.compilation import compile_helper
from lattice_exchange.models.tiles import (
    NO_FLOOR,
    TILE_SIZE,
    Tile,
    add_matrix_product,
    add_scaled_tile,
    load_tile,
)
from lattice_exchange.protocol.arrays import FloatArray

# Two square panels fit in the first-level cache.
PANEL_WIDTH = 64
PANEL_SIZE = PANEL_WIDTH**2


@compile_helper
def add_panel_product(
    matrix: FloatArray,
    row_stride: int,
    column_stride: int,
    panel: FloatArray,
    sums: FloatArray,
    floor: Any = NO_FLOOR,
) -> None:
    """Apply `add_matrix_product` to the strided `matrix`, and the panels `panel` and `sums`."""
    add_matrix_product(matrix, row_stride, column_stride, panel, sums, PANEL_WIDTH, floor)


@compile_helper
def add_panel_inner_products(left: FloatArray, right: FloatArray, sums: FloatArray) -> None:
    """Add `left @ right.T` to `sums`. All three are panels, and `right` is square."""
    for i in range(0, len(left) // PANEL_WIDTH, TILE_SIZE):
        for j in range(PANEL_WIDTH):
            products: Tile = float32(0), float32(0), float32(0), float32(0)
            for column in range(PANEL_WIDTH):
                x = load_tile(left, i * PANEL_WIDTH + column, PANEL_WIDTH)
                products = add_scaled_tile(products, right[uint64(j * PANEL_WIDTH + column)], x)
            for offset in range(TILE_SIZE):
                sums[uint64((i + offset) * PANEL_WIDTH + j)] += products[offset]
