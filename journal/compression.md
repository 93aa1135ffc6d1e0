# Compressing parcels without loss

**Problem.** A thin link that is shared fairly is simply full. The aim was 20% fewer bytes on the mix, with no loss on fast links.

## Which method

The data were the first MiB of a mean from each of 20 of the mix's 40 heaviest senders (seed 0), after three steps. Sizes are weighted by each
job's bytes a step. Speeds are from one run on a busy machine. Only the chosen one was committed.

| Method | Size | MB/s |
|---|---|---|
| Zstandard, level 1, on the bytes as they are | 0.902 | 820 |
| Byte planes, then ISA-L's deflate, which was a dependency already | 0.832 | 400 |
| Byte planes, then Zstandard, level 1 | 0.827 | 520 |
| Blosc 2 with its shuffle and Zstandard | 0.826 | 580 |
| **Byte planes, then Zstandard with almost no search for repeats** (chosen) | 0.818 | 890, and 1,480 to expand |
| The same, with the sign moved out of the exponent's byte | 0.813 | 750 |
| The chosen one, after XOR with the site's last contribution where that is shorter | 0.744 | |

**That is 18%, which misses 20.** All but one of the jobs lie between 0.83 and 0.86. Three of a float's four bytes are mantissa, which
looks like noise, so no code for one value alone gets much under 0.83.

XOR with the last round passes the aim: weights fall to between 0.32 and 0.69, and gradients gain nothing. It was not built. A summer would
keep a copy of every site's last term, beyond the session's own memory, and a parcel that was lost or refused would spoil the next one,
where today each stands alone. `average_bits` gives far more to a researcher who is bound by a link.

## Where and when

The executor compresses. The door is not delayed, the time comes out of the researcher's own share of the cores, and a value for several
sites is compressed once. The door only says when.

The first rule was that a link had ever proved thin, or was full. Both halves were wrong. Swamped cores once looked like a full link, and
uncapped sites then spent 6% of cheap sessions' time compressing, for good. And a lone ResNet-18 at 1 Gbit/s, bound by its computing, spent 12%. Now the link
must have been the limit in the last 10 s, a fast one must be shared, and the researcher must be waiting more than computing.

## What the length reveals

A parcel is compressed after the gate has released its value to that site, with no dictionary or state from any other. So its length is a
function of the released value. An arrival is open at its site, so the researcher, who sees lengths in `sent_bytes`, could fetch the value
itself. Whether a parcel is compressed at all depends on the links' load and on the researcher's processor time, which they are told anyway.
Someone who watches the network learns how well a released value compresses, beside its size and time.
