# An id names a storage, not a tensor

**Problem.** PyTorch programs are full of views: in the reference step, `t`, `view`, `detach` and
`split` are close to half of the 2,066 calls. With an id for each tensor, every view is an
instruction, an object and a free. Worse, three things must then follow aliases at the site: poison
after a skipped write, a label after a write, and the byte count. Each is a place for wrong data.

**Options.**

1. An id for each tensor, with alias sets at the site. This was the first design on paper. It needs
   a label rule for every view operation (`view`, `permute`, `as_strided`, `unfold`, ...), and the
   plan compiler must find the views again in order to hoist them.
2. An id for each storage. A tensor is (id, byte offset, layout), and views are arithmetic on the
   client. The layout is part of an interned signature, and the offset travels in the call, so a
   moving slice needs no new signature.

Only option 2 was built: it removes code rather than trading speed, so there was nothing to race.

**What it bought.** Poison and labels belong to the storage, so they cover every alias with no
code. Labels describe records in storage terms, and one piece of geometry replaces all view rules.
Plans arrive with their views already resolved. On the first run, a site held 84 objects after a
reference step: 40 parameters, 40 gradients and a few more.

**What it cost.** The client's strides must be exactly the kernel's, since the site builds views
from them. The site compares each result's layout with the prediction and fails on a difference,
rather than copying into the predicted layout: a copy would give right values but could change the
rounding of later sums. `stats().objects` counts storages, not tensors. A storage cannot grow in
place behind its aliases' backs, so `resize_` past the end is handled apart.
