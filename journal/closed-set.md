# Skipping the Python, for a closed set

## The problem

[Matching](matched-replay.md) costs the client what op by op does: 12 ms for the reference step, against 0.1 ms for a skipped call. 300 researchers could not run
small models that way. So skipping stays, as an optimisation whose every doubt has the same answer: match.

## What makes it closed

The old guards asked what a function might read, and refused what they knew to be bad. The new ones accept only what they know to be good.

1. The trace hook gives the code that ran. Each piece is the user's, or listed (`torch.nn`, the optimizers, the Trainer), or a helper that only listed code may call.
2. The user's bytecode may load globals, attributes of modules by a plain path, and attributes that are not special. So every value that it can hold is
   reachable from those globals, its closure and its arguments.
3. A walk takes all of that whole. A compiled function must be on a list even if it is only reachable, since the hook does not see it run.
4. The same guards must still hold after the call, so the function has no effects. Two such calls must agree.

| Choice | Other option | Why |
|---|---|---|
| `sys.settrace`, with no line events | The profile hook, as in 0.1.0 | It has no events for compiled calls or returns. An observed call costs 1.4 to 3.4 times op by op, against 9 to 20 |
| Whole functions | Only the lines that ran | Simpler, and narrower. A `print` in a branch that never runs now costs the skip |
| Objects whole | Only the attributes that code names | `repr`, `==` and `format` read the rest, which was four of the known faults |
| A changing number selects a case | Stand-ins that follow arithmetic, as in 0.1.0 | A stand-in changes behaviour: NumPy promoted one to float64 |
| A CPU argument has a watching subclass for one call | A torch function mode | Under any mode, attention layers leave their fast path and give other bits |
| Functions and objects count by address | By structure | Their `repr` and their order in a set show it. Pointers count by position, so replaced weights keep their case |
| An idle snapshot is checked every 0.7 s, and goes if anything has changed | Weak references | Lists and dictionaries take none, and PyTorch refuses to move a parameter that has one |

`torch.tensor(rows)` and a few others read a tensor without asking its `__torch_function__`, and a tensor of one element can be read as an integer
unseen. So code that names those may take no CPU argument, a single element selects a case, and a CPU argument that never differed between observations must keep its value.
A batch of one, given as CPU rows, is therefore matched.

## A returned loss

`return loss` after `backward` is too common to give up. It is allowed only if no path reaches a leaf, or another result, without passing a node that is used up.
A replay must still give the loss a graph.

| Option | Outcome |
|---|---|
| One node with the real one's name, which raises the real error and leads to the leaves | The first design. Walking `next_functions` showed a shorter graph, and a loss did not depend on the logits returned beside it |
| Give every replay the observed call's own nodes | Not built. Two steps' losses would share nodes, with their hooks and metadata, and a case would keep its parameters alive |
| Build real nodes at each replay | Not built. That means running the forward pass, which is what a skip saves |
| Describe every node, and build each when it is first read | **Chosen**. A replay still makes one node, and a skipped step with it took the client 0.10 to 0.16 ms, against 0.09 to 0.14 in 2cdebb6 |

The nodes have the real names, edges, saved attributes and errors, and pass `isinstance`. They compute no derivative, since no pass from a result gets beyond the used-up ones.
So three things can still tell: `type(node) is` a class of PyTorch's, a private attribute such as `_raw_saved_self`, and running an inner node that saved nothing, by hand or for a hook on it.
A graph with a custom function's node is matched, because that node can hold anything.

## The independent search

Someone who had not written the set read it for gaps, and wrote a differential fuzzer. The fuzzer found nothing in its first 1,500 seeds. Reading found about 30 ways
through, nearly all in unusual code, and each narrowed the set:

| Kind | Example |
|---|---|
| Compiled code behind a plain face | A user's subclass of `io.FileIO`; `os.getenv` behind `torch.no_grad()`; `fork_rng`, whose wrapper is `contextlib`'s |
| State that was taken by identity | A long list set on `torch.Tensor`; a function's `__qualname__`; an attribute of `Path` |
| Identity of equal values | `operator.is_`; a NaN in a list |
| Effects other than on values | A warning that Python shows again; version counters that two views may or may not share; a weak reference that the snapshot kept alive |
| Optimizers | A patched step that the shadow ran a second time; two parameters with one counter; one optimizer stepped by another's code |

Our own worst guess was that a module's unnamed tables could be left out, to save 900 guards. `Module.__getattr__` names `_buffers` in a string. It showed only
as BatchNorm not being skipped, because a replay may use no pointer that the snapshot lacks. That second check was worth having.

At first a snapshot simply went after 0.7 s unused. Under the reference load a round of 50 steps took longer than that, so the plan that averages took a
snapshot at every call, and the clients used 1.4 to 1.6 times the CPU of 0.1.0. Unchanged guards show that the program still holds all that the snapshot does.

Another wrong guess about cost was that functions are cheap to guard. Reading `__code__` and `__defaults__` raises an audit event, and 40 functions took 12 µs of an 80 µs replay. They now
have tripwires, like dictionaries.

## Size

Matching, which is all that correctness needs, is about a fifth of `client/plans/`. The rest is the price of
skipping: the walk, the optimizers' shadows, and gradients that are refilled in place. [Their costs](client-plan-costs.md) were measured later.
