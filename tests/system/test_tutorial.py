"""The tutorial works as written, on generated images in HAM10000's layout."""

import json
import secrets

import numpy as np
import onnx
import pandas as pd

from benchmarks.images.ham10000 import split_images
from testing.guides import build_environment, read_code_blocks, run_code
from testing.images import build_encoder_model, encode_image, generate_class_pixels

CLASS_NAMES = ("bkl", "mel", "nv")
SITE_NAMES = ("north", "south")
IMAGE_COUNT = 10_000
BUYER_TRAIN_ROW_COUNT = 30
REFERENCE_ROW_COUNT = 40
STOP_SERVERS_ON_EXIT = "trap 'kill $(jobs -p); wait' EXIT"
SAVE_RESULTS = """
python ../score.py > predictions.txt
lattice buyer sellers --json > sellers.json
cd ../clinics/north
lattice embed ../../buyer/new/images --labels ../../buyer/new/labels.csv --output other.parquet \
    --patient-column lesion_id --encoder-file ../../other.onnx
lattice seller add other.parquet --json 2> refusal.json || true
"""


def write_tutorial_files(directory):
    random = np.random.default_rng(0)
    (directory / "source").mkdir()
    rows = []
    for index, class_index in enumerate(random.integers(len(CLASS_NAMES), size=IMAGE_COUNT)):
        content = encode_image(generate_class_pixels(class_index, random), "JPEG", quality=95)
        (directory / "source" / f"I_{index}.jpg").write_bytes(content)
        rows.append((f"L_{index}", f"I_{index}", CLASS_NAMES[class_index], SITE_NAMES[index % 2]))
    metadata = pd.DataFrame(rows, columns=["lesion_id", "image_id", "dx", "dataset"])
    metadata.to_csv(directory / "metadata.csv", index=False)
    split_images(directory / "source", directory / "metadata.csv", directory)
    # With so few rows, the clinics add gain under every draw of their privacy noise.
    train_file = directory / "buyer" / "train" / "labels.csv"
    pd.read_csv(train_file).head(BUYER_TRAIN_ROW_COUNT).to_csv(train_file, index=False)
    reference_file = directory / "reference" / "labels.csv"
    pd.read_csv(reference_file).head(REFERENCE_ROW_COUNT).to_csv(reference_file, index=False)
    onnx.save(build_encoder_model(), directory / "encoder.onnx")
    onnx.save(build_encoder_model(seed=1), directory / "other.onnx")


def test_images_become_listings_and_a_model_that_scores_new_images(tmp_path):
    write_tutorial_files(tmp_path)
    (tmp_path / "score.py").write_text("\n".join(read_code_blocks("guides/tutorial.md", "python")))
    # The tutorial uses fixed ports, so concurrent runs need different addresses.
    host = f"127.{1 + secrets.randbelow(250)}.{secrets.randbelow(256)}.1"
    environment = build_environment({"HOST": host, "XDG_CACHE_HOME": str(tmp_path / "cache")})
    blocks = [STOP_SERVERS_ON_EXIT, *read_code_blocks("guides/tutorial.md", "sh"), SAVE_RESULTS]

    run_code("\n".join(blocks), "sh", tmp_path, environment)

    sellers = json.loads((tmp_path / "buyer" / "sellers.json").read_text())
    lines = (tmp_path / "buyer" / "predictions.txt").read_text().splitlines()
    predictions = dict(map(str.split, lines))
    expected = pd.read_csv(tmp_path / "buyer" / "new" / "labels.csv")
    refusal = json.loads((tmp_path / "clinics" / "north" / "refusal.json").read_text())
    assert tuple(seller["seller_id"] for seller in sellers) == SITE_NAMES
    assert predictions.keys() == set(expected.image_id)
    assert (expected.image_id.map(predictions) == expected.dx).mean() > 0.5  # Chance is 1/3.
    assert refusal["code"] == "invalid_file"
    assert "the schema's encoder has" in refusal["message"]
