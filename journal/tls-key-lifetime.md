# A TLS key was used without limit

RFC 8446, section 5.5, allows about 2^24.5 full records under one AES-GCM key. Nothing counted them. It was found by reading.

**Fix.** Python's `ssl` cannot ask for a key update, so each end breaks a connection once it has sealed 2^24 records. The caller
dials again and the stream resumes, as after any reset. That costs a handshake for each 256 GiB of bulk data.

**Test:** `test_a_connection_ends_before_its_key_has_sealed_too_many_records` in `tests/wire/test_sockets.py`. With the limit
at 1,500 records, six tensors of 32 MiB went up, across and down a local cluster unchanged, over ten connections to each site.
