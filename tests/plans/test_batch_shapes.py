"""Plans that come round too seldom to be compiled whole."""

from torch import optim

from tests.plans.twins import compare, dataset, draw_rows, network, trainer


def test_many_batch_shapes_share_one_compiled_update(device):
    def program(plan):
        model = network(device)
        step = plan(trainer(model, optim.AdamW(model.parameters()), *dataset(device)))
        sizes = [size + 2 for _ in range(4) for size in range(12)]
        return [step(draw_rows(size)) for size in sizes], model.state_dict()

    assert compare(program).replays >= 30
