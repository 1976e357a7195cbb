"""Pretrained image encoders from Hugging Face. Needs the dependency group `corpus`."""

from collections.abc import Callable

import numpy as np
import torch
import transformers
from numpy.typing import NDArray
from torch.fx.experimental.optimization import fuse
from transformers.utils.constants import IMAGENET_DEFAULT_MEAN, IMAGENET_DEFAULT_STD

from calibration.corpus.embeddings import EncoderSpec

Encoder = Callable[[NDArray[np.uint8]], NDArray[np.float16]]
"""Maps RGB images of shape (image_count, size, size, 3) to shape (image_count, width)."""


def load_encoder(spec: EncoderSpec, batch_size: int) -> Encoder:
    """Compile the model of `spec` for up to `batch_size` images, in bfloat16 on one thread."""
    torch.set_num_threads(1)
    is_convolutional = spec.model_name.startswith("timm/")
    if is_convolutional:
        import timm  # It needs torchvision, which the other encoders do not.

        model = timm.create_model(f"hf_hub:{spec.model_name}", pretrained=True, num_classes=0)
        model = fuse(model.eval()).to(torch.bfloat16, memory_format=torch.channels_last)
    else:
        model = transformers.AutoModel.from_pretrained(spec.model_name).eval().to(torch.bfloat16)
    mean, deviation = torch.tensor(IMAGENET_DEFAULT_MEAN), torch.tensor(IMAGENET_DEFAULT_STD)
    options = {}
    if isinstance(model, transformers.ViTModel):
        mean, deviation, options = 0.5, 0.5, {"interpolate_pos_encoding": True}

    compiled_model = torch.compile(model, options={"freezing": True, "compile_threads": 1})

    @torch.no_grad()
    def encode_images(images: NDArray[np.uint8]) -> NDArray[np.float16]:
        batch = np.resize(images, (batch_size, *images.shape[1:]))  # Another shape would recompile.
        pixels = (torch.from_numpy(batch) / 255 - mean) / deviation
        output = compiled_model(pixels.permute(0, 3, 1, 2).to(torch.bfloat16), **options)
        features = output if is_convolutional else output.last_hidden_state[:, 0]
        return features[: len(images)].to(torch.float16).numpy()

    # The first call compiles, so it must precede the fork of the workers.
    encode_images(np.zeros((1, spec.input_pixels, spec.input_pixels, 3), np.uint8))
    return encode_images
