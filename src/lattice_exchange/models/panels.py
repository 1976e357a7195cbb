"""Compiled products of panels: row-major matrices of `PANEL_WIDTH` columns, as flat vectors.

Unlike `column_blocks`, these take rows in any order without transposing them, as minibatches need.
Every row count is a multiple of `TILE_SIZE` (journal/mlp-training.md).
"""

from numpy import float32, uint64

from lattice_exchange.models.compilation import compile_helper
from lattice_exchange.models.tiles import (
    TILE_SIZE,
    Tile,
    add_scaled_tile,
    load_tile,
)
from lattice_exchange.protocol.arrays import FloatArray

# Two square panels fit in the first-level cache.
PANEL_WIDTH = 64
PANEL_SIZE = PANEL_WIDTH**2


@compile_helper
def add_panel_product(
    matrix: FloatArray, row_stride: int, column_stride: int, panel: FloatArray, sums: FloatArray
) -> None:
    """Add the product of the strided `matrix` and `panel` to the panel `sums`."""
    for i in range(0, len(sums) // PANEL_WIDTH, TILE_SIZE):
        for j in range(0, len(panel) // PANEL_WIDTH, TILE_SIZE):
            for column in range(PANEL_WIDTH):
                values = load_tile(panel, j * PANEL_WIDTH + column, PANEL_WIDTH)
                # With AVX2, four interleaved sums are a fifth slower (journal/task-cost.md).
                for offset in range(TILE_SIZE):
                    start = (i + offset) * row_stride + j * column_stride
                    factors = load_tile(matrix, start, column_stride)
                    index = uint64((i + offset) * PANEL_WIDTH + column)
                    total = sums[index]
                    for k in range(TILE_SIZE):
                        total += factors[k] * values[k]
                    sums[index] = total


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
