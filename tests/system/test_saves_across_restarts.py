"""A session's first write at a site can be held up for longer than the site's run lasts."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch

import farpoint as fp
from farpoint.config import load_profile

SITE = "site-00"


def save(site, name, value):
    site.save(name, {"w": torch.tensor([value])}, overwrite=True)


@pytest.mark.timeout(180)
def test_a_write_from_before_a_restart_undoes_no_later_one(make_cluster):
    cluster = make_cluster(sites=1, rtt_ms=0)
    own = cluster.profile("ada")
    direct = own.with_name("direct.toml")
    addresses = load_profile(own).sites[SITE], cluster.config(SITE).listen
    direct.write_text(own.read_text().replace(*map(str, addresses)))
    cluster.cut("ada", SITE)
    with fp.connect(own) as first, ThreadPoolExecutor(4) as pool:
        site = first.sites[SITE]
        late = [pool.submit(save, site, name, 1) for name in ("saved", "deleted")]
        late.append(pool.submit(site.delete, "kept"))
        new = pool.submit(save, site, "new", 1)
        time.sleep(1)
        with fp.connect(direct) as second:
            for name in ("saved", "deleted", "kept"):
                save(second.sites[SITE], name, 2)
            second.sites[SITE].delete("deleted")
        cluster.restart(SITE)
        cluster.heal()
        for write in late:
            with pytest.raises(fp.OperationFailed, match="restarted"):
                write.result()
        new.result()
        found = {name: site.dataset(name)["w"].item() for name in site.datasets()}
        assert found == {"saved": 2, "kept": 2, "new": 1}
        save(site, "saved", 3)
        assert site.dataset("saved")["w"].item() == 3
