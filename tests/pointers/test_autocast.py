"""Autocast on pointers where it meets other modes, composites and custom code."""

import pytest
import torch
import torch.nn.functional as F
from torch import nn
from torch.utils.checkpoint import checkpoint

import farpoint as fp


def test_weights_get_gradients_after_a_pass_without_them(matches):
    def program(device):
        layer, x = nn.Linear(4, 4).to(device), torch.randn(3, 4).to(device).requires_grad_()
        with torch.autocast("cpu"):
            with torch.no_grad():
                target = layer(x)
            loss = (layer(checkpoint(layer, x, use_reentrant=True)) - target).float().sum()
        loss.backward()
        return layer.weight.grad, x.grad

    matches(program)


def test_inference_mode_sees_new_weights(matches):
    def program(device):
        layer, x = nn.Linear(4, 2).to(device), torch.randn(1, 4).to(device)
        members, results = [nn.Linear(4, 2).state_dict() for _ in range(2)], []
        with torch.inference_mode(), torch.autocast("cpu"):
            for weights in members:
                layer.load_state_dict(weights)
                results.append(layer(x))
        return results

    matches(program)


COMPOSITES = {
    "gru": lambda x: nn.GRU(8, 4).to(x.device)(x)[0],
    "einsum": lambda x: torch.einsum("bid,bjd->bij", x, x),
    "tensordot": lambda x: torch.tensordot(x, x, ([2], [2])),
    "pad": lambda x: F.pad(x.bfloat16(), (1, 1), "reflect"),
    "cdist, which stays in float32 inside": lambda x: torch.cdist(x.repeat(1, 6, 1), x),
    "a loss, likewise": lambda x: F.cosine_embedding_loss(x[0], x[1], x[0, :, 0].sign()),
    "attention": lambda x: F.scaled_dot_product_attention(x, x, x),
}


@pytest.mark.parametrize("is_inside", [True, False])
@pytest.mark.parametrize("name", COMPOSITES)
def test_autocast_reaches_inside_composites_of_inference_tensors(matches, name, is_inside):
    def program(device):
        with torch.inference_mode():
            x = torch.randn(2, 5, 8).to(device) * 1
        with torch.inference_mode(is_inside), torch.no_grad(), torch.autocast("cpu"):
            return COMPOSITES[name](x)

    matches(program)


@pytest.mark.parametrize("named", ["cpu", "farpoint"])
def test_custom_fwd_casts_for_either_device_type(matches, named):
    class Total(torch.autograd.Function):
        @staticmethod
        @torch.amp.custom_fwd(device_type=named, cast_inputs=torch.float32)
        def forward(ctx, values):
            return values[0].exp().sum()

    def program(device):
        with torch.autocast("cpu"):
            total = Total.apply([torch.randn(64).bfloat16().to(device)])
        assert total.dtype is torch.float32
        return total

    matches(program)


def test_a_custom_operation_follows_autocast_and_its_cpu_kernel(matches):
    @torch.library.custom_op("autocast_test::square", mutates_args=())
    def square(x: torch.Tensor) -> torch.Tensor:
        return x @ x

    def keep(ctx, inputs, output):
        ctx.save_for_backward(*inputs)

    square.register_autograd(lambda ctx, it: it * ctx.saved_tensors[0].exp(), setup_context=keep)

    def program(device):
        x = torch.randn(4, 4).to(device).requires_grad_()
        with torch.autocast("cpu"):
            results = [square(x), square(x.bfloat16())]
        return results, torch.autograd.grad(sum(each.sum() for each in results), x)

    matches(program)
    square.register_autocast("cpu", torch.float32)
    matches(program)
    square.register_kernel("cpu", lambda x: x @ x / 3)
    matches(program)


def test_a_rule_that_comes_inside_the_block_is_refused(device):
    @torch.library.custom_op("autocast_test::late", mutates_args=())
    def late(x: torch.Tensor) -> torch.Tensor:
        return x + 1

    with torch.autocast("cpu"):
        late.register_autocast("cpu", torch.float32)
        with pytest.raises(fp.OperationFailed, match="register it before"):
            late(torch.ones(1, device=device))


def test_the_older_switch_reaches_pointers(matches):
    def program(device):
        x = torch.randn(4, 4).to(device)
        with torch.autocast("cpu"):
            torch.set_autocast_cpu_enabled(False)
            off = x @ x
            torch.set_autocast_cpu_enabled(True)
            return off, x @ x

    matches(program)


def test_a_custom_operation_can_switch_autocast_off_in_inference_mode(matches):
    @torch.library.custom_op("autocast_test::exact", mutates_args=())
    def exact(x: torch.Tensor) -> torch.Tensor:
        with torch.autocast("cpu", enabled=False):
            return torch.einsum("ij,jk", x, x)

    def program(device):
        with torch.inference_mode(), torch.autocast("cpu"):
            return exact(torch.randn(4, 4).to(device))

    matches(program)


def test_autocast_under_vmap(matches):
    def program(device):
        x = torch.randn(4, 4).to(device)
        with torch.autocast("cpu"):
            return torch.vmap(lambda row: row @ x)(x)

    matches(program)


@pytest.mark.parametrize("form", ["view", "view, by another site", "leaf"])
def test_a_moved_tensor_is_cast_as_often_as_on_the_cpu(session, matches, form):
    def program(device):
        given = torch.randn(8, 8)
        if form == "view":
            leaf = weight = given.t().to(device).requires_grad_()
        elif form == "view, by another site":
            other = device if device.type == "cpu" else session.sites["site-01"].device
            leaf = weight = given.t().to(other).to(device).requires_grad_()
        else:
            leaf, weight = given.requires_grad_(), given.to(device)
        with torch.autocast("cpu"):
            product = weight @ weight @ weight
        product.float().square().sum().backward()
        return leaf.grad

    matches(program)


def test_each_move_of_a_leaf_has_its_own_gradient_and_hooks(matches):
    def program(device):
        leaf, x = torch.ones(2, 2, requires_grad=True), torch.ones(2, 2, device=device)
        with torch.autocast("cpu"):
            x @ leaf.to(device)
            moved = leaf.to(device)
            loss = (x @ moved).sum()
        own = torch.autograd.grad(loss, moved, retain_graph=True, materialize_grads=True)
        moved.register_hook(torch.neg)
        return own, torch.autograd.grad(loss, leaf)

    matches(program)


def test_a_fresh_move_of_a_leaf_has_its_present_values(matches):
    def program(device):
        leaf, x = torch.ones(2, 2, requires_grad=True), torch.ones(2, 2, device=device)
        earlier = leaf.to(device)
        with torch.no_grad():
            leaf.mul_(3)
        with torch.autocast("cpu"):
            x @ earlier
            return x @ leaf.to(device)

    matches(program)


def test_a_module_moves_inside_a_block_that_has_cast_its_weights(session, matches):
    def program(device):
        other = device if device.type == "cpu" else session.sites["site-01"].device
        layer, x, results = torch.nn.Linear(4, 4), torch.randn(3, 4), []
        with torch.autocast("cpu"):
            for place in ("cpu", device, other):
                results.append(layer.to(place)(x.to(place)).detach())
        return results

    matches(program)
