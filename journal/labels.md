# Labels: rows of a storage, and rules traced once

The tiling and the tracing still stand. Evenness, sealing and the two tests named here are those of 2cdebb6.
[Labels that guard against accidents only](labels-for-accidents.md) says what replaced them.

Figures are from a shared 32-core Xeon virtual machine, under other load.

## A label without views

Sites never see view operations, so a label cannot name an axis. It names a tiling instead: byte `b`
lies in row `b // period % count`, and a list says which record each row holds. One function,
`geometry.locate`, finds the factor of an operand's axes that walks those rows. Slices, transposes,
merged axes, `as_strided` and dtype views then need no rule, and what straddles rows is sealed.

The same tiling answers a second question that we had not expected to matter: is this open value the
same for every record? Stride 0 is not enough. The gradient of a mean is expanded and then divided,
InstanceNorm repeats its weights, and `matmul` copies broadcast operands. So open values and aggregates
carry the tilings along which they are even. A flag for "constant" would have been simpler and wrong:
`ones(24).view(uint8)` is a mask.

Most rules are one line, which names axes as `einsum` does. One function, `flow`, does the rest.

## Speed

A batch's records are new at every step, so labels cannot be memoised whole. A label is split into a
form, which stays the same through a run, and its rows. Rules reach rows only through a trace, which
compiles to the few comparisons that are left. A block is the same trace carried through all its steps,
so it equals its steps by construction; `test_memoisation.py` checks that too.

| Reference step, one site, 233 calls | Rules run each time | Traced |
|---|---|---|
| One call | 100 µs | 0.65 µs |
| The block | 20 ms | 2.1 µs |

Microbenchmarks flattered it. They added up to about 11 µs a step, but `py-spy` on a live executor,
with a fetch at every step, gave:

| Share of the executor's samples | Batches by index | Batches as slices |
|---|---|---|
| First version | 6.7 to 8.5% | 7.4 to 10.4% |
| Rows shared between fields, slices cached | 7.8% | 4.7 to 5.8% |
| Reading the index with `ctypes`, not `tolist` | 7.2 and 8.2% | unchanged code |

The `ctypes` variant was within the noise and was dropped without a commit. The aim of 5% is missed
for indexed batches on this very small step. Half of what is left is reading and counting the index.

## Checking the rules

Hand-picked requests only test what their author thought of, so two tests use other oracles.

- `test_soundness.py` runs random programs, then changes each record in turn to see which records move
  each released element. 16,000 programs of 12 operations found no element that rests on 1 to 9.
- `test_table.py` declares each axis of PyTorch's own sample calls to be records, then reorders and
  changes them. The kernels bore out about 18,800 results, for 379 of the 423 families in the table.

Both fail when the evenness check is switched off. Neither found a fault: the faults came from reading
the rules again, before these tests existed, and are now rows of `test_requests.py`. `any(dim=[])`
reduces nothing where `sum(dim=[])` reduces everything. Indexing by an all-true mask made a chosen
vector look even. `index_add` forgot that 100 copies had gone into one row. The random programs have no
layers, so they say nothing about what follows a model.
