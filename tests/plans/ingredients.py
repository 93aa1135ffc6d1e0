"""The pieces of source from which `fuzzer` writes step functions.

In each piece, `$` becomes a suffix of its own, `K` a constant, and `V` a new value at each change.
`h` is the step's running tensor, of 4 by 4 at `here`. Setups and changes are at module level.
"""

from typing import NamedTuple


class State(NamedTuple):
    """Holds a number from 1 to 3."""

    setup: str
    read: str
    changes: tuple[str, ...]


def _state(setup, read, *changes):
    return State(setup, read, changes)


CLOSED_STATES = [
    _state("g$ = K", "g$", "g$ = V", "g$ = int(V)", "del g$"),
    _state(
        "def make$(n):\n    def put(new):\n        nonlocal n\n        n = new\n"
        "    return lambda: n, put\nget$, put$ = make$(K)",
        "get$()",
        *("put$(V)", "get$, put$ = make$(V)"),
    ),
    _state("l$ = [K, K]", "l$[-1]", "l$.append(V)", "l$[-1:] = [V]", "l$.reverse()", "l$.clear()"),
    _state("d$ = {'a': {'b': K}}", "d$['a']['b']", "d$['a']['b'] = V", "d$['a'] = {'b': V}"),
    _state("d$ = {}", "d$.get('a', K)", "d$['a'] = V", "d$.clear()", "d$['a'] = 'text'"),
    _state("q$ = deque([K], 2)", "sum(q$) / len(q$)", "q$.append(V)", "q$.appendleft(V)"),
    _state("s$ = {K}", "max(s$)", "s$.add(V)", "s$.clear(); s$.add(V)"),
    _state("o$ = OrderedDict(a=K, b=K)", "next(iter(o$.values()))", "o$.move_to_end(min(o$))"),
    _state("d$ = defaultdict(lambda: K)", "d$['a']", "d$['a'] = V", "d$.clear()"),
    _state("t$ = (K, [K])", "t$[1][0]", "t$[1][0] = V", "t$ = (K, [V])"),
    _state("n$ = SimpleNamespace(a=K)", "n$.a", "n$.a = V", "vars(n$).update(a=V)", "n$.b = V"),
    _state(
        "class A$:\n    a = K\n    def get(self):\n        return self.a\n"
        "class B$(A$):\n    def get(self):\n        return super().get() / 2 + 0.5\no$ = B$()",
        "o$.get()",
        *("o$.a = V", "A$.a = V", "B$.a = V", "o$.__class__ = A$", "o$.__dict__ = {'a': V}"),
        *("A$.get = lambda self: K", "o$.get = lambda: K"),
    ),
    _state(
        "class C$:\n    __slots__ = ('a',)\n    @property\n    def b(self):\n"
        "        return self.a\no$ = C$()\no$.a = K",
        "o$.b",
        *("o$.a = V", "C$.b = V", "C$.b = property(lambda self: K)"),
    ),
    _state(
        "t$ = {'a': K}\nclass C$:\n    def __getattr__(self, name):\n        return t$[name]\n"
        "    def __call__(self):\n        return self.a\no$ = C$()",
        "o$()",
        *("t$['a'] = V", "o$.a = V", "C$.__call__ = lambda self: K"),
    ),
    _state("@dataclass\nclass C$:\n    a: float\no$ = C$(K)", "o$.a", "o$.a = V", "o$ = C$(V)"),
    _state("P$ = namedtuple('P', 'a b')\np$ = P$(K, K)", "p$.b", "p$ = p$._replace(b=V)"),
    _state("E$ = Enum('E', {'A': 1.25, 'B': 2.5})\ne$ = E$.A", "e$.value", "e$ = E$.B"),
    _state(
        "def f$(a=K, *, b=K):\n    return (a + b) / 2",
        "f$()",
        *("f$.__defaults__ = (V,)", "f$.__kwdefaults__['b'] = V"),
        "f$.__code__ = (lambda a=0, *, b=0: K).__code__",
    ),
    _state("def f$(): pass\nf$.a = K", "f$.a", "f$.a = V"),
    _state("p$ = partial(dict, a=K)", "p$()['a']", "p$.keywords['a'] = V"),
    _state("m$ = ModuleType('config')\nm$.a = K", "m$.a", "m$.a = V", "m$ = SimpleNamespace(a=V)"),
    _state("c$ = torch.full((2,), K)", "c$[1].item()", "c$.fill_(V)", "c$.numpy()[1] = V"),
    _state("n$ = np.float64(K)", "float(n$)", "n$ = np.float64(V)", "n$ = np.float32(V)"),
    _state("p$ = at(here, 2)\np$.a = K", "p$.a", "p$.a = V"),
    _state("p$ = at(here, 2)", "len(p$)", "p$ = at(here, int(V))", "p$.data = at(here, int(V))"),
    _state("", "(1 + model.training)", "model.train(not model.training)"),
    _state("", "(1 + (model[0].bias.grad is None))", "model.zero_grad()"),
]
OPEN_STATES = [
    _state("a$ = np.full(2, K)", "float(a$.mean())", "a$.fill(V)", "a$[0] = V"),
    _state("v$ = ContextVar('v', default=K)", "v$.get()", "v$.set(V)"),
    _state("t$ = [K]\nf$ = cache(lambda: t$[0])", "f$()", "t$[0] = V; f$.cache_clear()"),
    _state("e$ = threading.Event()", "(1 + e$.is_set())", "e$.set()", "e$.clear()"),
    _state("b$ = bytearray([1])", "b$[0]", "b$[0] = int(V)"),
    _state("f$ = io.StringIO('K')", "float(f$.getvalue())", "f$.__init__(str(V))"),
    _state("n$ = SimpleNamespace()", "getattr(n$, 'A'.lower(), K)", "n$.a = V"),
    _state("i$ = itertools.count()", "(1 + next(i$) // 13 % 2)", "next(i$)"),
    _state("r$ = random.Random(0)", "(1 + (r$.random() < 0.1))", "r$.seed(V)"),
    _state("", "(1 + (np.random.rand() < 0.1))", "np.random.seed(int(V))"),
    _state("", "(1 + (torch.rand(()).item() < 0.1))", "torch.default_generator.manual_seed(1)"),
    _state("", "min(3, 1 + optimizer.param_groups[0]['lr'])", "set_all('lr', V / 100)"),
    _state("", "min(3, 1 + scheduler.get_last_lr()[0])", "scheduler.step()"),
    _state("p$ = at(here, 2)", "(1 + (p$.sum().item() > 0))", "p$.neg_()"),
    _state("class C$: pass\no$ = C$()\nw$ = weakref.ref(o$)", "(1 + (w$() is None))", "o$ = None"),
]

CLOSED_ROUTES = [
    *[("", "READ")] * 3,
    ("def via$():\n    return READ", "via$()"),
    ("", "(lambda: READ)()"),
    ("", "[READ for _ in range(2)][1]"),
    ("def via$():\n    yield READ", "next(via$())"),
    ("class Via$:\n    @staticmethod\n    def get():\n        return READ", "Via$.get()"),
    ("class Via$:\n    def __init__(self):\n        self.a = READ", "Via$().a"),
    ("class Via$:\n    def __getitem__(self, key):\n        return READ\nvia$ = Via$()", "via$[0]"),
    ("via$ = plan(lambda: READ)", "via$()"),
    ("via$ = torch.no_grad()(lambda: READ)", "via$()"),
    ("via$ = {'get': partial(lambda a: READ, 0)}", "via$['get']()"),
]
"""Ways to make a read: a setup, and an expression."""
OPEN_ROUTES = [
    ("", "in_a_thread(lambda: READ)"),
    ("", 'eval("READ")'),
    (
        "def via$():\n    try:\n        raise Stop(READ)\n"
        "    except Stop as e:\n        return e.args[0]",
        "via$()",
    ),
]

USES = [
    *("h = h * N", "h = h + N", "h = torch.add(h, h.flip(0), alpha=N)", "h = h.roll(int(N), 1)"),
    *("h = h / math.sqrt(N)", "h = h.clamp(max=N / 4)", "h = F.leaky_relu(h, N / 8)"),
    *("h = h * torch.full((4,), N / 2, device=here)", "h = h + h[int(N)]", "noted.append(N)"),
    "if N > 2:\n    h = h.sin()\nelse:\n    h = h - 0.5",
    "for _ in range(int(N)):\n    h = h.tanh()",
    "if N > 2.7:\n    raise Stop(N)",
    "try:\n    h = h * (1.5, 0.5)[int(N) - 1]\nexcept IndexError:\n    h = -h",
    "assert N < 2.8, 'too high'",
]
"""Of a number `N`."""


class Action(NamedTuple):
    setup: str
    body: str
    report: str
    """An expression for its state, which is noted before each change and at the end."""
    changes: tuple[str, ...]


def _action(setup, body, report="0", *changes):
    return Action(setup, body, report, changes)


_REPLACEMENTS = "p$ = at(here, 4)", "p$.data = at(here, 4)", "p$.mul_(0.5)", "p$ = scans[int(V)]"
CLOSED_ACTIONS = [
    _action("p$ = at(here, 4)", "h = h * p$", "p$", *_REPLACEMENTS, "p$ = at(here, 4, 1)"),
    _action("p$ = at(here, 4)", "p$.lerp_(h.detach()[0], 0.25)", "p$", *_REPLACEMENTS),
    _action("p$ = at(here, 4, 4)", "h = h @ p$", "p$", "p$.t_()", "p$.requires_grad_()"),
    _action(
        "c$ = torch.randn(4)", "h = h + send(c$, here)", "c$", "c$.neg_()", "c$.numpy().sort()"
    ),
    _action("c$ = torch.randperm(4)", "h = h[c$]", "c$", "c$.copy_(c$.roll(1))"),
    _action("", "h = h + window"),
    _action("", "h = h + scans[rows].flip(1)"),
    _action("", "h = h * send(rows, here).float().sin()"),
    _action("", "h = send(send(h, there).tanh(), here)"),
    _action("p$ = at(there, 4, 4)", "p$.lerp_(send(h.detach(), there), 0.5)", "p$", "p$.zero_()"),
    _action("p$ = at(there, 4)", "h = h + send(p$.cos_(), here)", "p$", "p$ = at(far, 4)"),
    _action(
        "ps$ = [at(each, 4) for each in (here, there, far)]",
        "mean = sum(send(p.add_(1).sin(), there) for p in ps$) / len(ps$)\n"
        "for p in ps$:\n    p.copy_(send(mean, p.device))",
        *("ps$", "ps$.reverse()", "ps$.append(at(far, 4))"),
    ),
    _action(
        "m$ = nn.Sequential(nn.BatchNorm1d(4), nn.LeakyReLU(0.1)).to(here)",
        "h = m$(h)",
        *("m$.state_dict(), m$[0].bias.grad", "m$.train(not m$.training)", "m$.zero_grad()"),
        *(
            "m$[1].negative_slope = V / 8",
            "m$[0].running_mean = at(here, 4)",
            "m$.append(nn.Tanh())",
        ),
        *("m$[0].momentum = V / 8", "m$.register_forward_hook(lambda _, given, out: out * K)"),
    ),
    _action(
        "g$ = K\nclass F$(torch.autograd.Function):\n"
        "    forward = staticmethod(lambda ctx, x: -x)\n"
        "    backward = staticmethod(lambda ctx, given: given * g$)",
        *("h = F$.apply(h)", "0", "g$ = V"),
    ),
    _action("", "with torch.no_grad():\n    shift = h.mean(0)\nh = h - shift"),
    _action("n$ = SimpleNamespace(a=0)", "n$.a = K", "n$.a", "n$.a = V"),
]
OPEN_ACTIONS = [
    _action("l$ = []", "l$.append(h.detach().sum())", "list(l$)", "l$.clear()"),
    _action("q$ = deque(maxlen=3)", "q$.append(h.detach())\nh = h + q$[0]", "list(q$)"),
    _action("n$ = SimpleNamespace(a=0)", "n$.a += 1\nh = h + n$.a / 50", "n$.a", "n$.a = 0"),
    _action("n$ = SimpleNamespace(p=at(here, 4))", "n$.p = n$.p / 2 + h.detach()[1]", "n$.p"),
    _action("c$ = torch.zeros(())", "h = h + c$.add_(0.125).item()", "c$", "c$.zero_()"),
    _action(
        "a$ = np.zeros(4, 'f')",
        "a$[:] += 0.25\nh = h + send(torch.tensor(a$), here)",
        "a$.tolist()",
    ),
    _action("i$ = itertools.count(1)", "h = F.layer_norm(h, (4,), eps=next(i$) / 100)"),
    _action("", "print(K, file=output)"),
    _action("", "print(h.detach()[0, 0].item(), file=output)"),
    _action("", "h = h * (2 if h.sum() > 0 else 0.5)"),
    _action("", "h = h + h[h > 0].sum()"),
    _action("", "h = h + send(h.detach().cpu().flip(0), there).sum().item()"),
    _action("", "h = h + send(torch.randn(4), here)"),
    _action("", "h = h * int(rows[0] % 3 + 1) + scans[rows.flip(0)]"),
    _action("", "h = h + scans[rows.numpy()]"),
    _action("p$ = at(here, 4)", "p$.add_(1)\nin_a_thread(p$.sin_)\nh = h + p$", "p$"),
    _action("", "h = h + in_a_thread(partial(send, send(h.detach(), there) * 2, here))"),
    _action(
        "l$ = [at(here, 4)]",
        "h = h + l$[0]\nin_a_thread(l$.clear)\nl$.append(h.detach()[0] / 4)",
        "list(l$)",
    ),
    _action("", "h = checkpoint(torch.tanh, h, use_reentrant=False)"),
    _action("", "scheduler.step()"),
]

OVERLAPPING_WRITES = [
    *("y[1:] = y[:-1]", "y[:, 1:] = y[:, :-1]", "y[:-1].add_(y[1:])", "y.mul_(y.t())", "y.add_(y)"),
    *("y.sub_(y[0])", "y[:2].copy_(y[2:])", "y[:, :2].mul_(y[:, 2:])", "y[::2].add_(y[1::2])"),
    *("torch.neg(y[:3], out=y[1:])", "torch.mm(y[:2, :2], y[:2], out=y[2:])"),
    *("y.addcmul_(y, y.flip(0))", "y[1:].lerp_(y[:3], 0.5)", "y[0].expand(4, 4).add_(1)"),
    *("torch.cat([y[:1], y[2:3]], out=y[:2])", "y.view(16, 1).add_(y.view(1, 16).t())"),
    *("torch._foreach_add_([y[:2], y[2:]], 1)", "torch._foreach_mul_([y[1:], y[:1]], [y[:3]] * 2)"),
    "torch._foreach_add_([y[:3], y[1:]], [y[1:], y[:3]])",
]
FAILING_CALLS = [
    *("y = y[i$]", "y.index_fill_(1, i$, K)", "y.index_add_(0, i$, y[:2] * 2)", "y[i$] = K"),
    *("y = F.embedding(i$, y)", "y = F.cross_entropy(y[:2], i$)", "y = y.gather(0, i$[None])"),
    *("y = y.long() // (i$[0] - 7)", "y = y.index_select(0, i$) + y[:2]"),
]
"""Both are of a tensor `y` of 4 by 4. An index in `i$` may come to be 7."""
HAZARDS = [
    *[
        _action(
            "i$ = send(torch.tensor([1, 2]), here)\np$ = at(here, 4, 4)",
            f"y = {source}\nWRITE\nnoted.append({result})",
            *("p$", "i$.fill_(7)", "i$[0] = 7", "i$.fill_(3)", "p$ = at(here, 4, 4)"),
        )
        for source in ("h.detach() * 2", "(p$ + 1).tanh()", "send(send(p$, far), here)", "p$")
        for result in ("y + 1", "send(y * 2, there)")
    ],
    _action(
        "m$ = nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 4)).to(here)\n"
        "m$[1].weight = m$[0].weight\nm$[1].bias.data = m$[0].bias.data",
        "h = m$(h)\nwith torch.no_grad():\n    own = list(m$.parameters())\n"
        "    torch._foreach_lerp_(own, [send(send(p, there).sin(), here) for p in own], 0.5)\n"
        "    noted.append(send(own[-1], far))\nh = h.detach() + model(window)",
        "m$.state_dict()",
    ),
]
"""A site reports their errors later than PyTorch does, so plans are compared with op by op."""

OPTIMIZERS = [
    *("SGD(PARAMETERS, 0.05)", "SGD(PARAMETERS, 0.05, 0.9, nesterov=True)", "Adam(PARAMETERS)"),
    *("AdamW(PARAMETERS, amsgrad=True)", "AdamW([{'params': [p]} for p in PARAMETERS])"),
    *("NAdam(PARAMETERS)", "RAdam(PARAMETERS)", "RMSprop(PARAMETERS)", "Adagrad(PARAMETERS)"),
    *("ASGD(PARAMETERS)", "Adamax(PARAMETERS)", "Adadelta(PARAMETERS)"),
]
SCHEDULES = [
    "ExponentialLR(optimizer, 0.95)",
    "StepLR(optimizer, 13)",
    "CosineAnnealingLR(optimizer, 20)",
]
ENDINGS = [
    "loss = h.detach().sum()",
    "model.zero_grad()\nloss = h.square().mean()\nloss.backward()",
    "loss = h.square().mean()\nloss.backward()",
    *["optimizer.zero_grad()\nloss = h.square().mean()\nloss.backward()\noptimizer.step()"] * 3,
    "loss = F.cross_entropy(h, labels[rows])\nloss.backward()\n"
    "nn.utils.clip_grad_norm_(model.parameters(), 0.5)\noptimizer.step()\n"
    "optimizer.zero_grad(False)",
]
RESULTS = [
    *("loss, noted", "loss.detach(), noted", "{'h': h.detach() * 2, 'noted': tuple(noted)}"),
    *("[window, loss.detach(), noted]", "send(loss.detach(), far), noted"),
]
TRAINING_CHANGES = [
    *("set_all('lr', V / 100)", "set_all('weight_decay', V / 100)", "set_all('maximize', V > 2)"),
    *("optimizer.load_state_dict(copy.deepcopy(optimizer.state_dict()))", "optimizer.step()"),
    *("optimizer.zero_grad()", "optimizer.zero_grad(False)", "model[0].bias.grad = at(here, 4)"),
    *("model[0].bias.requires_grad_(V > 2)", "model[0].weight.data = at(here, 4, 4)"),
    *("model[1] = nn.Sigmoid()", "model[0].weight.register_hook(lambda given: given * K)"),
    *("scans = at(here, 32, 4)", "scans.mul_(0.5)", "seen.append(model[0].weight.grad)"),
]
