# A process could run out of devices, and a dropped session that had trained stayed open

**How it showed.** One pytest worker once raised that it had used its 128 devices, in a long run of the plans' and the Trainer's tests.
A developer looked for the cause, by listing after each test the devices that were still taken. That failure itself did not recur.

**Two causes were found.**

- `torch.get_device_module` caches its argument, and a Trainer gives it `site.device`. A device that anything holds counts as in use. So the first
  session to train under each index kept it from every other site for good, and never closed if the program dropped it, against the promise of
  5 or 25 s. The cache now gets only the device's type.
- `gc.collect` does nothing while another thread's collection is under way, and that one lets other threads run whenever it frees a tensor. So the two
  collections before the error could both be empty, with every device held only by dead cycles. `collect_all` now waits up to 2 s for its turn,
  also for the collector of dropped pointers.

**Tests:** `tests/pointers/test_devices.py`. All three failed before.
