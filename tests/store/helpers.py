import multiprocessing

import torch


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
    return sorted(path for path in found if path.is_file() and path.name != "lock")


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
