"""The program of the checkpoints in `format_2`. They have a digest of this code."""

import numpy as np

import farpoint as fp
from tests.training import one_machine


def script(session, dataset, epochs, **settings):
    """Its loss reads, draws and keeps tensors. Its report and its loop look and edit."""

    def loss(model, batch):
        value = one_machine.loss(model, batch)
        means[value.device] = 0.5 * means.get(value.device, 1) + value.detach()
        return value * factors[0] * generator.random() / means[value.device]

    def optimizer(model):
        optimizers.append(one_machine.adamw(model))
        return optimizers[-1]

    def report(event):
        factors[0] *= 0.9
        seen.append([each.item() for each in means.values()][event.step % 2])

    means, factors, generator, optimizers, seen = {}, [1.0], np.random.default_rng(1), [], []
    trainer = fp.Trainer(
        *(session, one_machine.network(), dataset),
        loss=loss,
        optimizer=optimizer,
        sites=["site-00", "site-01"],
        batch_size=one_machine.BATCH,
        **settings,
    )
    for epoch in range(1, epochs + 1):
        trainer.fit(3 * epoch, report, progress=False)
        seen += [trainer.evaluate()["site-00"], trainer.model()[0].weight.sum().item()]
        for each in optimizers:
            each.param_groups[0]["lr"] /= 2
    return seen
