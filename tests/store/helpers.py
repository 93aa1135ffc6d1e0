import multiprocessing

import torch

from farpoint.site.catalogue import Embedded
from farpoint.site.store import Store


def store_on(folders, root, run="run", **settings):
    """Its catalogue is in `root / "state"` alone, so that the folders can age without it."""
    return Store(folders, root / run, Embedded([root / "state"]), **settings)


def version(number):
    return {"a": torch.full((5, 7), float(number)), "b": torch.full((3,), number)}


def read_version(store, name="d"):
    """The number that a whole version was made from."""
    fields = store.open(name).fields
    number = int(fields["b"][0])
    assert fields.keys() == {"a", "b"}
    assert all(torch.equal(fields[key], value) for key, value in version(number).items())
    return number


def files(*folders):
    found = (path for folder in folders for path in folder.rglob("*"))
    found = (path for path in found if "catalogue" not in path.parts[-2:])
    found = (path for path in found if not path.name.startswith("belongs-to-"))
    return sorted(path for path in found if path.is_file() and path.name != "lock")


def data_files(*folders):
    return [path for path in files(*folders) if path.suffix == ".data"]


def files_holding(root, values):
    """Every file, of any kind, in which these bytes stand."""
    content = values.numpy().tobytes()
    return [path for path in root.rglob("*") if path.is_file() and content in path.read_bytes()]


def flip_byte(path, offset=3):
    with path.open("r+b") as file:
        file.seek(offset)
        old = file.read(1)
        file.seek(offset)
        file.write(bytes([old[0] ^ 1]))


def start_process(function, *arguments):
    process = multiprocessing.get_context("fork").Process(target=function, args=arguments)
    process.start()
    return process


def exit_code(process):
    process.join()
    return process.exitcode
