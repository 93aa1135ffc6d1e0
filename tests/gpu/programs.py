"""Programs that run alike at a site and on a plain device, and give lists of tensors."""

import contextlib
import warnings

import torch
import torch.nn.functional as F
from torch import nn

from farpoint import reference
from tests.gpu.machine import HAS_GPU, PLAIN

SCANS = reference.synthetic_scans(0)
STEPS = 10


class Place:
    """A site, or a plain device."""

    def __init__(self, site=None, wrap=lambda step: step):
        self.device = site.device if site else PLAIN
        self.seed = site.manual_seed if site else torch.manual_seed
        self.data = site.dataset("chest") if site else {k: v.to(PLAIN) for k, v in SCANS.items()}
        self.wrap = wrap


def fetched(values):
    return [value.detach().cpu() for value in values]


def run_plainly(program, *arguments):
    """Under the settings that docs/gpu.md gives for one machine."""
    torch.set_num_threads(1)
    torch.backends.cudnn.deterministic = True
    with nn.attention.sdpa_kernel(nn.attention.SDPBackend.MATH):
        return fetched(program(Place(), *arguments))


def seeded(*shape):
    return torch.randn(shape, generator=torch.Generator().manual_seed(0))


def arithmetic(place):
    x = seeded(300, 256).to(place.device)
    row = x[2]
    x.mul_(2).tril_()
    row.add_(1)
    return [
        torch.tanh(x @ x.T / 17).softmax(1)[:, 3:].sum(0),
        x[x > 0].sum() + x.median() + x.view(torch.int32)[1, 1] % 7,
        torch.fft.rfft(x).abs(),
        torch.linalg.inv(x[:256] + 30 * torch.eye(256, device=place.device)),
        F.logsigmoid(x).T[::2],
    ]


def draws(place):
    place.seed(3)
    x = seeded(40, 50).to(place.device)
    return [
        torch.randn(50, device=place.device),
        torch.randperm(99, device=place.device),
        x.clone().uniform_(),
        torch.multinomial(x.abs(), 3),
        F.dropout(x, 0.5),
        F.dropout(x.T, 0.5),
        F.dropout2d(x.view(4, 10, 5, 10), 0.5),
        F.dropout(x.clone(), 0.5, inplace=True),
    ]


def from_datasets(place):
    scans, rows = place.data["scans"], torch.arange(0, 640, 10)
    picked = [scans[rows].mean(0), scans[32:96].sum(0), scans[32:96, 1:].sum(), scans.clone().sum()]
    return [*picked, (scans * 2)[rows].sum(), scans[:, 3:].sum()]


@contextlib.contextmanager
def _set(owner, name, value):
    before = getattr(owner, name)
    # Importing PyTorch's test samples forbids plain assignment.
    with torch.backends.__allow_nonbracketed_mutation():
        setattr(owner, name, value)
        try:
            yield
        finally:
            setattr(owner, name, before)


def under_switches(place):
    x, weight = seeded(8, 64, 32, 32).to(place.device), seeded(64, 64, 3, 3).to(place.device)
    matrix, backends, results = x.view(512, -1), torch.backends, []
    for switch in (
        contextlib.nullcontext(),
        _set(backends.cuda.matmul, "fp32_precision", "tf32"),
        _set(backends.cudnn.conv, "fp32_precision", "ieee"),
        _set(backends.cudnn, "enabled", False),
        contextlib.nullcontext(),
    ):
        with switch:
            results += [matrix @ matrix.T, F.conv2d(x, weight)]
    return results


class _UNet(nn.Module):
    def __init__(self, dropout):
        super().__init__()
        self.down = nn.Sequential(nn.Conv2d(1, 8, 3, padding=1), nn.InstanceNorm2d(8), nn.PReLU())
        self.deep = nn.Sequential(
            nn.MaxPool2d(2),
            nn.Conv2d(8, 16, 3, padding=1),
            nn.InstanceNorm2d(16, affine=True),
            nn.LeakyReLU(),
            nn.Dropout2d(dropout),
            nn.ConvTranspose2d(16, 8, 2, 2),
        )
        self.out = nn.Conv2d(16, 4, 1)

    def forward(self, scans):
        skip = self.down(scans.view(-1, 1, 16, 16))
        return self.out(torch.cat([skip, self.deep(skip)], 1)).mean((2, 3))


class _Transformer(nn.Module):
    def __init__(self, dropout):
        super().__init__()
        layer = nn.TransformerEncoderLayer(32, 4, 64, dropout, "gelu", batch_first=True)
        self.embed, self.head = nn.Linear(16, 32), nn.Linear(32, 4)
        self.positions = nn.Embedding(16, 32)
        self.encoder = nn.TransformerEncoder(layer, 2, enable_nested_tensor=False)

    def forward(self, scans):
        positions = self.positions(torch.arange(16, device=scans.device))
        return self.head(self.encoder(self.embed(scans.view(-1, 16, 16)) + positions).mean(1))


def _cnn(dropout, second_norm=lambda channels: nn.GroupNorm(2, channels)):
    return nn.Sequential(
        nn.Unflatten(1, (1, 16, 16)),
        *(nn.Conv2d(1, 8, 3, padding=1), nn.BatchNorm2d(8), nn.ReLU(), nn.MaxPool2d(2)),
        *(nn.Conv2d(8, 8, 3), second_norm(8), nn.SiLU(), nn.AvgPool2d(2)),
        *(nn.Flatten(), nn.Dropout(dropout), nn.LayerNorm(72), nn.Linear(72, 4)),
    )


NETWORKS = {
    "reference": lambda dropout: reference.Classifier(),
    "CNN": _cnn,
    "CNN, channels last": lambda dropout: _cnn(dropout, nn.BatchNorm2d).to(
        memory_format=torch.channels_last
    ),
    "U-Net": _UNet,
    "Transformer": _Transformer,
}
OPTIMIZERS = {
    "AdamW": lambda weights: torch.optim.AdamW(weights, foreach=False),
    "AdamW, foreach": lambda weights: torch.optim.AdamW(weights, foreach=True),
    "SGD": lambda weights: torch.optim.SGD(weights, 0.05, 0.9, foreach=False),
}


def training(place, network, optimizer_name, dropout=0.2 * HAS_GPU, between=lambda: None):
    """The stand-in draws its dropout in another way than the plain CPU does."""
    torch.default_generator.manual_seed(0)
    model, data = NETWORKS[network](dropout).to(place.device), place.data
    optimizer = OPTIMIZERS[optimizer_name](model.parameters())
    schedule = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, STEPS)
    place.seed(7)

    @place.wrap
    def step(rows):
        optimizer.zero_grad()
        scans = data["scans"][rows]
        loss = F.cross_entropy(model(scans + 0.1 * torch.randn_like(scans)), data["labels"][rows])
        loss.backward()
        optimizer.step()
        return loss.detach()

    place.step, losses = step, []
    for rows in reference.shuffled_batches(0)[:STEPS]:
        losses.append(step(rows))
        schedule.step()
        between()
    with torch.no_grad(), _set(torch.backends.mha, "_is_fastpath_enabled", False):
        scores = model.eval()(data["scans"][:64].clone()).mean(0)
    return [*losses, scores, *model.state_dict().values()]


def recurrence(place):
    torch.default_generator.manual_seed(0)
    lstm = nn.LSTM(4, 5, 2, batch_first=True, bidirectional=True).to(place.device)
    with warnings.catch_warnings(action="ignore"), _set(torch.backends.cudnn, "enabled", False):
        outputs, states = lstm(seeded(3, 6, 4).to(place.device))
        return [outputs, *states, *torch.autograd.grad(outputs.sum(), list(lstm.parameters()))]


def groups_last(place):
    x = seeded(3, 4, 5, 6).to(place.device, memory_format=torch.channels_last).requires_grad_()
    normalised = F.group_norm(x, 2)
    return [normalised, *torch.autograd.grad((normalised * x.sin()).sum(), x)]


def chain(state, length=4):
    value = state
    for _ in range(length):
        value = torch.tanh(value * 1.01) + state
    state.copy_(value).mul_(0.5)
    return value * 2


def chains(place, start):
    state = (seeded(64) + start).to(place.device)
    return [chain(state) for _ in range(8)]


def products(state):
    """A long inner axis makes cuBLAS split the sum, in its workspace."""
    value = state
    for _ in range(4):
        value = torch.tanh(F.linear(value, state, state[0, :16]) / 9000 @ state) + state
    return value


def memory(place):
    """The GPU's free and total bytes."""
    return torch.tensor(torch.cuda.mem_get_info())
