import errno
import os


def fail_in(patch, call, folders, number=errno.EIO):
    real = getattr(os, call)

    def failing(descriptor, *rest):
        if os.readlink(f"/proc/self/fd/{descriptor}").startswith(tuple(f"{f}/" for f in folders)):
            raise OSError(number, os.strerror(number))
        return real(descriptor, *rest)

    patch.setattr(os, call, failing)
