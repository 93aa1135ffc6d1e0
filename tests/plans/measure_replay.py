"""The calling thread's CPU time for one replay, whole and by part.

python -m tests.plans.measure_replay
"""

import statistics
import time

import torch

import farpoint as fp
from farpoint import reference
from farpoint.client.plans import pytorch, reach
from farpoint.client.plans.exact import Fingerprints
from farpoint.client.plans.leads import Leads

CALLS = 2000
BURST = 12
"""Replays between two waits: too few to run out of credit, so that no call sleeps."""


def microseconds(action, calls=CALLS, drain=lambda: None):
    times = []
    for number in range(calls):
        if number % BURST == 0:
            drain()
        began = time.thread_time()
        action()
        times.append((time.thread_time() - began) * 1e6)
    return f"{statistics.median(times):8.1f} us (least {min(times):.1f})"


def federation_at(sites):
    models = [reference.Classifier().to(site.device) for site in sites]
    datasets = [
        {name: field.to(site.device) for name, field in reference.synthetic_scans(0).items()}
        for site in sites
    ]
    return reference.Federation(models, datasets, fp.average)


def report(session, title, function, after=lambda: None):
    step, rows = fp.plan(function), reference.shuffled_batches(0)[0]
    print(title)
    print("  op by op      ", microseconds(lambda: (function(rows), after()), 5))
    print("  recording     ", microseconds(lambda: (step(rows), after()), 2))
    print("  first replay  ", microseconds(lambda: (step(rows), after()), 1))
    print(
        "  replay        ", microseconds(lambda: (step(rows), after()), CALLS, session.synchronize)
    )
    (scope,) = step._scopes._scopes.values()
    world, gradients = scope.world, scope.gradients
    with pytorch.plain_access():
        print("    world guard ", microseconds(world.is_current))
        print("    grad guard  ", microseconds(gradients.is_current))
    print("    grad census ", microseconds(lambda: all(gradients.proofs_of_being_unshared())))
    for binding in scope.bindings.values():
        for shadow in binding.shadows:
            print("    optimizer   ", microseconds(shadow.run))
            print("    scheduler   ", microseconds(after))
    print(
        "  new snapshot  ",
        microseconds(lambda: reach.snapshot(function, [], "", Fingerprints(), Leads()), 20),
    )
    kept = []

    def with_a_gradient_held():
        kept[:] = [leaf.grad for leaf in world.leaves[-8:]]
        step(rows)

    print("  fresh grads   ", microseconds(with_a_gradient_held, 200, session.synchronize))
    print(f"  {step.recordings} recordings, {step.replays} replays")


def main():
    torch.set_num_threads(1)
    with fp.LocalCluster(sites=4, rtt_ms=0) as cluster, cluster.connect() as session:
        sites = list(session.sites.values())
        report(session, "4 sites, local steps", federation_at(sites).local_step)
        report(session, "4 sites, averaging", federation_at(sites).shared_step)
        federation = federation_at(sites[:1])
        (model,), (data,) = federation.models, federation.datasets
        optimizer = torch.optim.AdamW(model.parameters())
        scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 100_000)

        def step(rows):
            optimizer.zero_grad()
            logits = model(data["scans"][rows])
            torch.nn.functional.cross_entropy(logits, data["labels"][rows]).backward()
            optimizer.step()

        report(session, "1 site, AdamW and a schedule", step, scheduler.step)


if __name__ == "__main__":
    main()
