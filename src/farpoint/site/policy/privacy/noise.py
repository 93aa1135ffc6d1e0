"""Gaussian noise that nobody can predict, and the rounding that hides how it was computed."""

import math
import os
import secrets
from pathlib import Path

import msgspec
import torch
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from torch import Tensor

from farpoint.site.durable import opened

KEYS_FILE = "noise-keys.jsonl"
STEPS_A_DEVIATION = 16
"""The low bits of a noised float can tell which value it began as, so none of them leave."""
_PIECE_ELEMENTS = 1 << 15


def working_bytes(elements: int) -> int:
    return 4 * 8 * min(elements, _PIECE_ELEMENTS)


def new_key() -> bytes:
    """From the system each time: a generator's state could come back with a fork or an old disk."""
    return secrets.token_bytes(32)


def keep_key(state: Path, researcher: str, dataset: str, key: bytes) -> None:
    entry = {"researcher": researcher, "dataset": dataset, "key": key.hex()}
    with opened(state / KEYS_FILE, os.O_WRONLY | os.O_CREAT | os.O_APPEND) as descriptor:
        os.write(descriptor, msgspec.json.encode(entry) + b"\n")


def add_noise(total: Tensor, deviation: float, key: bytes) -> None:
    """Noises and rounds a float64 vector in place."""
    keystream = Cipher(algorithms.AES(key), modes.CTR(bytes(16))).encryptor()
    step = deviation / STEPS_A_DEVIATION
    for piece in total.split(_PIECE_ELEMENTS) if len(total) else ():
        words = bytearray(keystream.update(bytes(piece.nbytes)))
        # 53 bits each, evenly spread between -1 and 1 and reaching neither.
        uniform = (torch.frombuffer(words, dtype=torch.int64) >> 11).double()
        normal = uniform.add_(0.5).mul_(2.0**-52).erfinv_().mul_(math.sqrt(2))
        piece.add_(normal.mul_(deviation)).div_(step).round_().mul_(step)
