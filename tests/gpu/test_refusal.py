"""A site that is asked for a GPU must not quietly compute on its CPU."""

import pytest

import farpoint as fp


@pytest.mark.parametrize("device", ["cuda", "cuda:0", "tpu"])
def test_any_device_but_the_cpu_is_refused_in_one_line(device):
    with pytest.raises(fp.SetupError, match=r'^sites compute on the CPU only.* to "cpu"$'):
        fp.LocalCluster(sites=1, device=device)
