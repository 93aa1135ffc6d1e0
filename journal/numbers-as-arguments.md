# Python numbers and CPU tensors as a plan's arguments

*This design was replaced by [matched replay](matched-replay.md) and a [closed set](closed-set.md).*

## The problem

`step(rows, rate)` must not record again for each rate, yet the function may do anything with it: scale a tensor,
branch, or pass it to `math.sqrt`. The recorder has to see every use.

## Options

| Stand-in | Finding |
|---|---|
| A subclass of `float` | C code reads its value unseen: neither `math.sqrt` nor `Tensor.mul` called its `__float__`. A branch on `math.sqrt(x) > 3` would freeze |
| `torch.SymFloat` | Not built. Its module costs 0.33 s to import, a sixth of the start-up budget, and the real run would depend on every composite kernel handling symbols |
| A plain object that reports `float` as its `__class__` | Chosen. C code can get the value only by asking |

Arithmetic on the stand-in goes on a tape that a replay runs again. A comparison's outcome becomes a condition,
and any other use makes the value itself one. PyTorch always gets the plain number, so the recording's results
cannot differ from an ordinary call's.

That loses the link between the number and the scalar that reaches the site, above all in the backward pass. The
link is found by value, as for [an optimizer's scalars](optimizer-scalars.md), and only for a short list of
functions that pass a scalar on unchanged. The backward pass of `pow` uses `exponent - 1`, which matches nothing,
so that plan gets a variant for each exponent.

A number is plain until it is seen to change. Most never do, and then stay constants for the site's compiler.

## What the stand-in cannot hide

`type(x)` shows it, so nothing is tracked if reachable code names `type`. `json.dumps` refuses it, which becomes a
`PlanError`; that plan then tracks no numbers. A list passed twice would have had its numbers replaced twice and
counted once, shifting every later number, so shared containers turn tracking off too.

## CPU tensors

They use the same tape: `rows + 1` is run again at each replay, `x[rows]` uploads afresh, and `rows.tolist()`
makes the value a condition. A dispatch mode would not do for this, since `tolist`, `numpy` and some C++
functions read memory without an operation. A function mode sees the call, and whatever is not known to upload
the tensor unchanged pins its value. Views made where no mode looks, as by `torch.LongTensor(rows)`, are known by
their memory.
