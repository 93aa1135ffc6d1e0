# An upgrade kept the old code, and an untested PyTorch was accepted

**How it showed.** `pip install --upgrade git+URL` did nothing, and nobody could tell. Separately, `pip install -U torch` could bring a
release whose method tables `client/engine.py` would patch blindly.

**Cause.** The version stayed 0.1.0. Only pip's resolver looked at PyTorch's release.

**Fix.** The version is 0.2.0, and `farpoint status` shows the one that each site's process loaded. `connect` and `serve` hold
PyTorch's release against the range in the package's own metadata. The last five tests of `tests/system/test_builds.py` show it.

**Cost.** `Build` has one more field, and `packaging` is a dependency. A source tree that was never installed no longer runs.
