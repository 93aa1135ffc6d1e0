"""A private sum in plain PyTorch, as docs/privacy.md describes it, with no code of the site."""

import json
import math

import torch
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from torch.utils._pytree import tree_flatten, tree_unflatten


def kept_keys(cluster, site):
    """In the order of the sums. The site needs `keep_noise_keys=True`."""
    path = cluster.config(site).state / "noise-keys.jsonl"
    lines = path.read_text().splitlines() if path.exists() else []
    return [bytes.fromhex(json.loads(line)["key"]) for line in lines]


def normal_noise(key, count):
    keystream = Cipher(algorithms.AES(key), modes.CTR(bytes(16))).encryptor()
    words = torch.frombuffer(bytearray(keystream.update(bytes(8 * count))), dtype=torch.int64)
    return torch.erfinv(((words >> 11).double() + 0.5) / 2**52) * math.sqrt(2)


def sum_on_one_machine(f, fields, rows, *, clip=None, noise=0, key=None, generator=None):
    """If `f` draws random numbers, `generator` stands for the session's at that site."""
    rows = torch.as_tensor(rows).tolist()
    seeds = torch.randint(2**32, (len(rows),), generator=generator) if generator else None
    total = 0
    for index, row in enumerate(rows):
        record = {name: field[row].clone() for name, field in fields.items()}
        with torch.random.fork_rng(devices=[]):
            if generator:
                torch.default_generator.manual_seed(int(seeds[index]))
            try:
                leaves, nesting = tree_flatten(f(record))
            except (IndexError, RuntimeError):
                continue
        results = [leaf.detach() for leaf in leaves if leaf is not None]
        vector = torch.cat([result.reshape(-1).double() for result in results])
        if clip is None:
            total = total + vector
        elif vector.norm().isfinite():
            total = total + vector * (clip / max(float(vector.norm()), clip))
    if noise:
        step = noise * clip / 16
        total = ((total + normal_noise(key, len(vector)) * (noise * clip)) / step).round() * step
    pieces = iter(total.split([result.numel() for result in results]))
    sums = [
        None
        if leaf is None
        else next(pieces)
        .view(leaf.shape)
        .to(leaf.dtype if leaf.is_floating_point() else torch.float32)
        for leaf in leaves
    ]
    return tree_unflatten(sums, nesting)
