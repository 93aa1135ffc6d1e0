"""A save dates from its call, however long its tensors take to reach the site."""

import time

import pytest
import torch

import farpoint as fp


@pytest.mark.parametrize("is_first_call", [False, True])
def test_a_save_whose_upload_is_held_up_does_not_undo_a_later_one(make_cluster, is_first_call):
    cluster = make_cluster(sites=1, rtt_ms=0)
    with cluster.connect() as one, cluster.connect() as other:
        earlier, later = one.sites["site-00"], other.sites["site-00"]
        for site in [later] if is_first_call else [later, earlier]:
            site.status()

        class HeldUp(dict):
            def items(self):
                time.sleep(3)
                later.save("weights", {"w": torch.full((4,), 2.0)}, overwrite=True)
                return super().items()

        with pytest.raises(fp.OperationFailed, match="while this request waited"):
            earlier.save("weights", HeldUp(w=torch.ones(4)), overwrite=True)
        assert later.dataset("weights")["w"].tolist() == [2] * 4
