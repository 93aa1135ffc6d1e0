"""A run's `seed` fixes it, whatever else draws random numbers meanwhile."""

import random
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch

import farpoint as fp
from tests.training import one_machine
from tests.training.one_machine import OneMachine, assert_same

DRAWS = {
    "torch": lambda: torch.rand(()).item(),
    "numpy": lambda: np.random.rand(),
    "random": lambda: random.random(),
}


def flipping(draw):
    def loss(model, batch):
        scans = batch["scans"].flip(1) if draw() < 0.5 else batch["scans"]
        return one_machine.loss(model, {**batch, "scans": scans})

    return loss


def test_trainers_that_take_turns_do_not_share_a_generator(make_trainer):
    trainers = {seed: make_trainer(seed=seed) for seed in (0, 1)}
    for steps in (3, 9):
        for trainer in trainers.values():
            trainer.fit(steps)
    for seed, trainer in trainers.items():
        assert_same(trainer, OneMachine(seed=seed).fit(9))


def test_trainers_in_two_threads_do_not_share_one_either(make_trainer):
    alone, *together = (make_trainer(loss=flipping(DRAWS["torch"])) for _ in range(3))
    alone.fit(25)
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda trainer: trainer.fit(25, progress=False), together))
    assert together[0].losses == together[1].losses == alone.losses


def test_the_researcher_s_draws_and_the_run_s_leave_each_other_alone(session, make_trainer):
    def draw_everywhere(_=None):
        drawn.append([torch.rand((), device=device).item(), *(draw() for draw in DRAWS.values())])

    def seed_everything():
        for seed in (torch.manual_seed, np.random.seed, random.seed):
            seed(11)

    device, drawn = session.sites["site-01"].device, []
    seed_everything()
    for _ in range(5):
        draw_everywhere()
    expected, drawn, model = drawn, [], one_machine.network()
    seed_everything()
    trainer = make_trainer(model)
    trainer.fit(4, draw_everywhere)
    trainer.evaluate(flipping(DRAWS["numpy"]))
    draw_everywhere()
    assert drawn == expected
    assert_same(trainer, OneMachine().fit(4))


@pytest.mark.parametrize("draw", DRAWS.values(), ids=DRAWS)
def test_a_run_that_draws_locally_resumes_to_the_same_bits(make_trainer, tmp_path, draw):
    unbroken = make_trainer(loss=flipping(draw))
    unbroken.fit(12)
    for steps in (5, 12):
        draw()
        resumed = make_trainer(loss=flipping(draw), checkpoint=tmp_path / "run")
        resumed.fit(steps)
    assert resumed.losses == unbroken.losses
    for never_or_always in (1, 0):
        fixed = OneMachine(loss=flipping(lambda value=never_or_always: value)).fit(12)
        assert unbroken.losses != fixed.losses


def torch_s(seed):
    generator = torch.Generator().manual_seed(seed)
    return lambda: torch.rand((), generator=generator).item()


class Holder:
    def __init__(self, seed):
        self.sources = {"flip": np.random.RandomState(seed)}

    def __call__(self):
        return self.sources["flip"].rand()


OWNED = {
    "torch": torch_s,
    "numpy": lambda seed: np.random.default_rng(seed).random,
    "philox": lambda seed: np.random.Generator(np.random.Philox(seed)).random,
    "attribute": Holder,
    "random": lambda seed: random.Random(seed).random,
}


@pytest.mark.parametrize("owned", OWNED.values(), ids=OWNED)
def test_a_generator_that_the_loss_owns_is_part_of_the_run(make_trainer, tmp_path, owned):
    def stop_at_five(event):
        resumed.evaluate()
        if event.step == 5:
            raise StopIteration

    unbroken = make_trainer(loss=flipping(owned(1)))
    unbroken.fit(12)
    resumed = make_trainer(loss=flipping(owned(1)), checkpoint=tmp_path / "run")
    with pytest.raises(StopIteration):
        resumed.fit(12, stop_at_five)
    with pytest.raises(fp.SetupError, match="another state of the generator"):
        make_trainer(loss=flipping(owned(2)), checkpoint=tmp_path / "run")
    resumed = make_trainer(loss=flipping(owned(1)), checkpoint=tmp_path / "run")
    resumed.fit(12)
    assert resumed.losses == unbroken.losses
