# Installing and setting up from nothing

Every test ran in one environment, on one cluster that the code set up for itself. So the claims in
`pyproject.toml` and the guides were guesses. Each was then tried outside the checkout.

## Versions

The expected trouble was PyTorch, whose private names we use. It gave none. All the trouble came from
elsewhere:

| Claim | What happened | Now |
|---|---|---|
| Any Python from 3.11 | conda-forge's 3.14 has no `os.memfd_create` or `os.pidfd_open`, so no local cluster started | Both go through `ctypes` |
| The same | On 3.14, the tests that raise Ctrl-C at every moment fail: it can now land just after a `with` is entered, which is then never left | Below 3.14 |
| `typer>=0.15` | Every command failed: it knows no `Literal` | 0.19 |
| `msgspec>=0.19` | Sessions failed with "trailing characters" | 0.20 |
| `pydicom>=3` | 3.0.0 tries to download its example files when it is imported, which no hospital wants | 3.0.2 |
| `rich>=13` | 13.0 and 14.0 print a blank line before an import's error | 14.3 |
| `torch>=2.11` | Says that releases not yet made will work | Below 2.15 |

After those interrupts, later tests in the same process got stale values from plans, as if torch functions
had been left switched off. Calling a plan under `DisableTorchFunction` on 3.11 gave the same wrong answer:
its recording never saw a CPU tensor being read. Such a call now runs op by op.

## The guides

- The steward's walk-through made one site, with data that none of the researcher's examples fit. Adding a
  second by analogy left the first without it as a peer, and training failed with no cure named.
- A misspelt site name gave OpenSSL's "certificate is not valid for 'nroth.farpoint.invalid'", and another
  consortium's keys gave "self-signed certificate in certificate chain". Both now name cause and cure.
- A store that could not be used gave 40 lines of an executor's traceback. An executor's refusal to start
  now reaches the door as one line.
- The metrics took a whole address, so loopback was advice. Now they take a port, and it is the default.
