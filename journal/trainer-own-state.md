# State that a loss keeps in Python

## The problem

An audit resumed a run whose loss counted its calls for a warm-up, and got other bits with no error. The same fault had
four more faces, all found by asking where else the Trainer calls `loss` or repeats a step:

- Going back, for an evaluation inside `report` or after a lost site, took steps again with the later counter.
- `evaluate()` and the trials on made-up records advanced it, so merely giving `checkpoint=` changed the run.
- A `report` that annealed a coefficient took effect wherever the sites had run ahead to, and on up to 10 s of steps that were taken again.
- A frozen parameter that `forward` updates, as a mean teacher's is, was saved from the first site only.

## Options

| Option | Verdict |
|---|---|
| Refuse to resume once anything that the code can reach has changed | Not built. It refuses every model that stores its last activation or caches a mask, and does nothing for going back |
| Save the next step's loss, and compare on resuming | Not built. A warm-up that ends at step 100 passes the check at step 50 |
| Pickle the loss | A checkpoint would then run code, and pointers and closures do not pickle |
| Watch the objects that the code can name, and keep what changes | Chosen. It replaces the special case for generators |

Each watched object has a cheap stamp: the identities of its values, a tensor's version, or an array's hash. Only an object
whose stamp moves is read again. Stamps are taken at snapshots and around each `report`, and never inside a step.

## Whose change it is

Restoring everything that changed is wrong. A script with `fit(...); beta *= 0.9` in a loop repeats that edit when it is run
again, so restoring `beta` would apply it twice. Changes between fits are therefore the script's, and only start a new restore
point. Changes during steps and reports are the run's. A counter that the script resets before each fit is both, so the
checkpoint notes which fit wrote it, and the saved value is put back again when the script gets there.

## What cannot be saved

Whether a stored value matters depends on whether a later step reads it, which no search of the code can tell. A value that the
gate refuses, or an object of an unknown class, therefore comes back as a stand-in that raises on use. Code that overwrites it
never notices, and code that reads it gets an error with its path.

An iterator's position can be neither read nor set. Such a run is not issued ahead of its reports, so that it never has to go back.

## Wrong guesses

- We expected a tensor's version to show every write. `p.data.mul_()`, the usual way to write a moving average, does not move
  it. If the code has that pattern, every tensor that it can name is copied at each snapshot.
- We let steps run ahead of a `report` until it changed something. An independent review showed that the report had by then read a
  later step's counter, so the weights depended on timing. Now no step is issued ahead of a report that can name what steps change.
- The same review got other weights through hooks, special methods, lists of 300 classes, computed attribute names and the private
  attributes of MONAI's and torchmetrics' running means. Each was a rule that narrowed the search to save time, and each is gone.
- We set a tensor back by copying into it. After a site was lost, a running mean at a living site had taken in that failure, and a
  failed tensor stays failed, so 28 of 109 runs raised. Such a tensor now gets new storage, and 50 of 50 went on.
- Taking every attribute of a library's object as state would have set back progress bars and log writers. So an object that
  holds a file, a lock or a thread counts only by the attributes that the researcher's code names. Where only a library uses a value
  that cannot be saved, such as MONAI's thread-local switch, the resumed run keeps the library's own.
