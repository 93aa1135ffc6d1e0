# Telling one program from another on resuming

A sweep that keeps one `checkpoint=` got its first model back for every setting, because the run was
already finished. Settings, shapes and the optimizer's numbers are easy to compare. The loss is not.

| Option | Verdict |
|---|---|
| The loss of made-up weights on made-up records | Built first. It must allow for another processor, so it misses a penalty of 1e-8. It also misses a rare augmentation, and says nothing if the loss needs a site |
| A trace of the loss's operations | Not built. It sees small numbers, but only the branches that one call takes |
| The researcher's bytecode, and the values that it can reach | Built, beside the first, which still covers libraries and files |

Comparing all that can be reached would refuse ordinary resumptions. So an attribute or a key counts only
if the code mentions its name, which lets `args.steps` grow while `args.decay` may not. A value that
changed during the run, such as a list of losses, is left out of the checkpoint. Bytecode is compared only
under the same version of Python. A harmless edit is still refused, and `check_code=False` is for that.

The same search finds the state that the loss or the model keeps: see [trainer-own-state.md](trainer-own-state.md).
