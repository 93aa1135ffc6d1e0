"""Registering the device leaves PyTorch on the CPU as it was."""

import json
import subprocess
import sys

SCRIPT = """
import json, sys, warnings, torch, farpoint as fp
from torch import nn
from torch.utils.checkpoint import checkpoint
from torch.utils.data import DataLoader

def attempt(action):
    try:
        return repr(action())
    except Exception as error:
        return "RuntimeError" if isinstance(error, RuntimeError) else repr(error)

def train(make_optimizer, wrap=lambda model: model):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(4, 4), nn.Dropout(), nn.Linear(4, 1)).to("cpu").cpu()
    optimizer, run = make_optimizer(model.parameters()), wrap(model)
    for batch in DataLoader(torch.randn(8, 4), 4, shuffle=True, pin_memory=True):
        with torch.autocast("cpu"):
            loss = run(batch).sum()
        loss.backward()
        nn.utils.clip_grad_norm_(model.parameters(), 1)
        optimizer.step()
    return model[0].weight.tolist()

def checkpointed(model):
    return lambda x: checkpoint(model, x, use_reentrant=False)

def compiled(model):
    return torch.compile(model, backend="aot_eager", fullgraph=True)

def forked():
    torch.manual_seed(0)
    with torch.random.fork_rng():
        torch.rand(1)
    return torch.rand(1).item()

def process_group():
    torch.distributed.init_process_group(store=torch.distributed.HashStore(), rank=0, world_size=1)
    torch.distributed.all_reduce(total := torch.ones(1))
    torch.distributed.destroy_process_group()
    return total

class Casting(nn.Module):
    def forward(self, x):
        with torch.autocast("cpu", dtype=torch.bfloat16):
            return x @ x

checks = {
    "adam": lambda: train(torch.optim.Adam),
    "fused": lambda: train(lambda weights: torch.optim.AdamW(weights, fused=True)),
    "checkpoint": lambda: train(torch.optim.SGD, checkpointed),
    "compile": lambda: train(torch.optim.SGD, compiled),
    "compiled autocast": lambda: compiled(Casting())(torch.ones(2, 2)),
    "script": lambda: torch.jit.script(Casting())(torch.ones(2, 2)),
    "workers": lambda: list(DataLoader(torch.arange(4), 2, num_workers=1, pin_memory=True)),
    "fork_rng": forked,
    "available": torch.accelerator.is_available,
    "count": torch.accelerator.device_count,
    "accelerator": lambda: torch.accelerator.current_accelerator(check_available=True),
    "pinned": lambda: torch.ones(1).is_pinned(),
    "pin_memory": lambda: torch.ones(1).pin_memory(),
    "non_blocking": lambda: torch.ones(1).to(torch.half, non_blocking=True),
    "default device": torch.get_default_device,
    "device module": lambda: torch.get_device_module().__name__,
    "process group": process_group,
    "seed": lambda: torch.seed() > 0,
}
warnings.simplefilter("ignore")
if sys.argv[1:]:
    session = fp.connect(sys.argv[1])
    torch.ones(1, device=session.sites["site-00"].device).item()
print(json.dumps({name: attempt(check) for name, check in checks.items()}))
"""


def test_the_cpu_behaves_the_same_with_a_session_open(cluster, tmp_path):
    script = tmp_path / "script.py"
    script.write_text(SCRIPT)
    runs = [
        subprocess.Popen([sys.executable, script, *arguments], stdout=subprocess.PIPE)
        for arguments in ([], [str(cluster.profile())])
    ]
    without, with_session = (json.loads(run.communicate()[0]) for run in runs)
    assert [name for name, text in without.items() if text.endswith("Error")] == ["pin_memory"]
    assert with_session == without
