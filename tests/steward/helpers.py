from farpoint.config import Address, Credentials, SiteConfig
from farpoint.site.policy.steward import Steward


def steward_in(folder):
    unused = Credentials(folder, folder, folder)
    stores = [folder / "disk-a", folder / "disk-b"]
    return Steward(SiteConfig("north", Address("127.0.0.1", 1), unused, stores, folder / "state"))
