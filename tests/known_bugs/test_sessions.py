import contextlib

import pytest
import torch

import farpoint as fp


@pytest.mark.timeout(120)
@pytest.mark.xfail(strict=True, reason="a failure that nobody has seen outlasts its stream")
def test_a_new_trainer_does_not_raise_a_failure_from_before_reopen(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=0)
    cluster.add_dataset("site-00", "cohort", {"x": torch.randn(64, 4)})
    cluster.grant("site-00", "cohort", release="aggregates")
    with contextlib.closing(cluster.connect()) as session:
        site = session.sites["site-00"]
        torch.ones(2, device=site.device)[torch.tensor([7], device=site.device)]
        site.datasets()
        session.reopen(site)
        trainer = fp.Trainer(
            session,
            torch.nn.Linear(4, 1),
            "cohort",
            loss=lambda model, batch: model(batch["x"]).square().mean(),
            optimizer=lambda model: torch.optim.SGD(model.parameters(), lr=0.01),
        )
        trainer.fit(10, progress=False)
        assert trainer.step == 10
