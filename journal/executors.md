# Executors: generators, one lock, and blocks as calls

Executors once held several sessions each. [Each session now has its own](sharing-cores.md), unless memory is short.

**Frees during a long kernel.** Frees and teardown must go on while a kernel runs for minutes. A
reader thread that handles every message would do it, but hands the interpreter lock back and forth
for each one. Instead the main thread reads its own orders between turns, and holds one lock that it
lets go only around kernels and disk writes. A second thread takes the lock, and the main thread's
duties, only when a tick is late. In normal running it never wins, and there is no shared state
that is touched without the lock.

**One checker for batches and plans.** A separate plan runner would need its own copy of the rules
for poison, quota and labels. Here a plan is the same instruction list, with runs of calls fused
into blocks, and a block is checked as if it were one call. If anything is unusual (a poisoned
input, a read-only target, too little quota), the block's calls simply run one by one, so the
outcome is op by op's by construction.

**A failure inside a block** at first poisoned all that the block writes: a bad label cost the
forward pass's results, the running statistics and the generator. Now the runner hands over the
results that are live at the failed step, the steps before it are labelled again as a shorter block,
and the rest run one by one. A run that does not fail pays nothing. Running the whole block again
one by one would have been simpler, but needs a copy of every input that is written before a step
that can fail, and any step can. The second labelling reads index values, so a write to a gather's
index starts a new block. Only when the runner itself cannot get memory is the whole block poisoned.

Gathers first stayed outside blocks, since their labels depend on index values. They cost a quarter
of a replay there. Now a gather is fused if the block has not changed its operands, so that a block
can still be labelled before it runs.

[A binding](bindings.md) keeps a block's cells from one replay to the next.

**Gradients as outputs.** Each replay of the reference step makes 160 gradients. Fresh ids for them
would cost 160 pointers, ids, frees and allocations a step. A replay may instead name an existing id
as an output, when the client knows that nothing else can see the old value, and the site then
reuses its buffer.

**The site's quota** is a mapped file with one entry for each executor. The first version took a
file lock, which a paused executor would have held against all others. Now each writes its own entry
and then sums all, so two that race can both be refused but never both admitted.

**Shares** are files that adopters map copy-on-write. The kernel counts the mappings, so the door
only has to unlink a file when its token expires, and no count can leak with a dead executor.
