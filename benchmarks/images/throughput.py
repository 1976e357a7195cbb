"""Compares the rate of `lattice embed` with that of ONNX Runtime on decoded pixels.

The two alternate, on all usable cores. The command is timed from process start to exit, and its
features must equal the runtime's.
"""

import argparse
import io
import resource
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from PIL import Image

from lattice_exchange.datasets.reader import read_table
from lattice_exchange.embedding.encoder import create_session
from lattice_exchange.embedding.parallel import count_usable_cores

DISTINCT_IMAGE_COUNT = 16


def generate_jpeg(width: int, height: int, seed: int) -> bytes:
    """Return a smooth image with sensor noise, at about 2.5 bits a pixel."""
    random = np.random.default_rng(seed)
    coarse = Image.fromarray(random.integers(0, 256, (24, 32, 3), np.uint8))
    pixels = np.asarray(coarse.resize((width, height))) + random.normal(0, 6, (height, width, 1))
    buffer = io.BytesIO()
    Image.fromarray(pixels.clip(0, 255).astype(np.uint8)).save(buffer, "JPEG", quality=90)
    return buffer.getvalue()


def write_images(directory: Path, contents: list[bytes], image_count: int) -> None:
    """Repeats are hard links. A run without a checkpoint decodes and embeds each of them."""
    for index in range(image_count):
        if index < len(contents):
            (directory / f"{index}.jpg").write_bytes(contents[index])
        else:
            (directory / f"{index}.jpg").hardlink_to(directory / f"{index % len(contents)}.jpg")
    rows = "".join(f"{index},{index // 2},nevus\n" for index in range(image_count))
    (directory / "labels.csv").write_text(f"image_id,patient_id,label\n{rows}")


def read_clocks() -> np.ndarray:
    """Return the wall seconds, and the CPU seconds of this process and its finished children."""
    usages = map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
    return np.array([time.perf_counter(), sum(x.ru_utime + x.ru_stime for x in usages)])


def measure_runtime(session, contents: list[bytes], image_count: int):
    name = session.get_inputs()[0].name
    inputs = [{name: np.asarray(Image.open(io.BytesIO(content)))[None]} for content in contents]
    start = read_clocks()
    with ThreadPoolExecutor(count_usable_cores()) as executor:
        feeds = (inputs[index % len(inputs)] for index in range(image_count))
        rows = list(executor.map(lambda feed: session.run(None, feed)[0].copy(), feeds))
    return read_clocks() - start, np.concatenate(rows)


def measure_command(encoder_file: Path, directory: Path):
    output_file = directory / "records.parquet"
    command = [sys.executable, "-m", "lattice_exchange", "embed", directory]
    command += ["--labels", directory / "labels.csv", "--output", output_file]
    start = read_clocks()
    subprocess.run([*command, "--encoder-file", encoder_file], check=True, capture_output=True)
    return read_clocks() - start, read_table(output_file).features


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("encoder_file", type=Path)
    parser.add_argument("--size", type=int, nargs=2, default=(600, 450), help="Width and height.")
    parser.add_argument("--images-per-core", type=int, default=2000)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    image_count = arguments.images_per_core * count_usable_cores()
    contents = [generate_jpeg(*arguments.size, seed) for seed in range(DISTINCT_IMAGE_COUNT)]
    session = create_session(arguments.encoder_file.read_bytes())
    print(f"{image_count} JPEGs of {len(contents[0]):,} bytes on {count_usable_cores()} cores")
    shares = []
    with tempfile.TemporaryDirectory() as directory:
        write_images(Path(directory), contents, image_count)
        for _ in range(arguments.repeats):
            runtime_seconds, expected = measure_runtime(session, contents, image_count)
            command_seconds, features = measure_command(arguments.encoder_file, Path(directory))
            np.testing.assert_array_equal(features, expected)
            wall_share, cpu_share = runtime_seconds / command_seconds
            shares.append(wall_share)
            print(
                f"runtime {image_count / runtime_seconds[0]:.1f} images/s, "
                f"command {image_count / command_seconds[0]:.1f} images/s: "
                f"{wall_share:.1%} by wall time, {cpu_share:.1%} by CPU time",
                flush=True,
            )
    print(f"median share {statistics.median(shares):.1%}")


if __name__ == "__main__":
    main()
