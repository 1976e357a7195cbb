"""Pretrained image encoders from Hugging Face. Needs the dependency group `corpus`."""

from collections.abc import Callable

import numpy as np
import timm
import torch
import transformers
from numpy.typing import NDArray
from timm.data import IMAGENET_DEFAULT_MEAN, IMAGENET_DEFAULT_STD
from torch.fx.experimental.optimization import fuse

from calibration.corpus.embeddings import EncoderSpec

Encoder = Callable[[NDArray[np.uint8]], NDArray[np.float16]]
"""Maps RGB images of shape (image_count, size, size, 3) to shape (image_count, width)."""


def load_encoder(spec: EncoderSpec) -> Encoder:
    """Load the model of `spec` for single-threaded bfloat16 inference."""
    torch.set_num_threads(1)
    is_convolutional = spec.model_name.startswith("timm/")
    if is_convolutional:
        model = timm.create_model(f"hf_hub:{spec.model_name}", pretrained=True, num_classes=0)
        model = fuse(model.eval()).to(torch.bfloat16, memory_format=torch.channels_last)
    else:
        model = transformers.AutoModel.from_pretrained(spec.model_name).eval().to(torch.bfloat16)
    mean, deviation = torch.tensor(IMAGENET_DEFAULT_MEAN), torch.tensor(IMAGENET_DEFAULT_STD)

    @torch.inference_mode()
    def encode_images(images: NDArray[np.uint8]) -> NDArray[np.float16]:
        pixels = (torch.from_numpy(images) / 255 - mean) / deviation
        output = model(pixels.permute(0, 3, 1, 2).to(torch.bfloat16))
        return (output if is_convolutional else output.pooler_output).to(torch.float16).numpy()

    return encode_images
