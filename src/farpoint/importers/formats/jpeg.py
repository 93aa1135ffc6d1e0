"""Finds damage in JPEG data, which the decoders of Pillow and pydicom pass over in silence.

JPEG has no checksum, but its codes must be valid and must end just where the picture does. The
decoders in SimpleITK say where they do not: libjpeg prints its first warning, and CharLS fails.
"""

import contextlib
import ctypes
import io
import os
import re
import struct
from collections.abc import Iterator
from typing import IO, Any

from farpoint.linux import memfd_create

_START_OF_IMAGE, _START_OF_SCAN, _END_OF_IMAGE = b"\xff\xd8", b"\xff\xda", b"\xff\xd9"
_SEQUENTIAL, _PROGRESSIVE, _LOSSLESS, _LS = (0xC0, 0xC1), 0xC2, 0xC3, 0xF7
_FRAMES = {*range(0xC0, 0xD0), _LS} - {0xC4, 0xC8, 0xCC}
_NOTES = (*range(0xE0, 0xF0), 0xFE)
_WARNING = re.compile("(Corrupt JPEG data|Premature end of JPEG|Inconsistent progression).*")
_LEFT_OVER = re.compile("([0-9]+) extraneous bytes before marker 0xd9")
_LAST_ZEROS_MAX = 2
"""The codes may end in a zero byte, and a marker's first byte among them is followed by one."""
_FILLING = b"\0\xff"
_RESTART = re.compile(rb"\xff[\xd0-\xd7]\Z")
_STREAMS = (1, 2)


def require_sound(content: bytes, tables: bytes = b"") -> None:
    """A TIFF file keeps the `tables` of all its strips apart."""
    if tables:
        content = tables.removesuffix(_END_OF_IMAGE) + content.removeprefix(_START_OF_IMAGE)
    bare, frame = _bare(content)
    is_read, warning = _verdict(bare, frame)
    codes = bare[: bare.rindex(_END_OF_IMAGE)]
    if warning and _LEFT_OVER.search(warning[0]) and codes.endswith(b"\0"):
        # Some writers pad the codes with zeros. Then the picture is whole without them.
        kept = codes[: len(codes.rstrip(b"\0")) + _LAST_ZEROS_MAX]
        is_read, warning = _verdict(kept + _END_OF_IMAGE, frame)
        left = _LEFT_OVER.search(warning[0]) if warning else None
        warning = None if left and not any(kept[-int(left[1]) :]) else warning
    if frame[1] == _LOSSLESS and is_read and not warning:
        # Its decoder passes over bytes that are left, so the last one must prove to be needed.
        shorter = _RESTART.sub(b"", codes.rstrip(_FILLING)).rstrip(_FILLING)[:-1].rstrip(b"\xff")
        is_read = _verdict(shorter + _END_OF_IMAGE, frame) != (True, None)
    if warning or not is_read:
        raise ValueError(
            f"its JPEG data is damaged: {warning[0] if warning else 'its codes are not valid'}. "
            "If it looks whole in a viewer, save it without JPEG compression"
        )


def _verdict(bare: bytes, frame: bytes) -> tuple[bool, re.Match[str] | None]:
    """Whether it was read, and the decoder's warning."""
    if frame[1] in (_LOSSLESS, _LS):
        is_read, printed = _decode(_as_dicom(bare, frame), "GDCMImageIO")
        return is_read, _WARNING.search(printed)
    # This reader lacks some kinds that are sound, so only its warnings count.
    return True, _WARNING.search(_decode(bare, "JPEGImageIO")[1])


def _decode(content: bytes, reader: str) -> tuple[bool, str]:
    """Whether it was read, and what the decoder printed."""
    import SimpleITK

    itk: Any = SimpleITK
    is_read = False
    with open(memfd_create("jpeg"), "r+b") as file, open(memfd_create("log"), "r+b") as log:
        file.write(content)
        file.flush()
        with _printing_to(log), contextlib.suppress(RuntimeError):
            itk.ReadImage(f"/proc/self/fd/{file.fileno()}", imageIO=reader)
            is_read = True
        log.seek(0)
        return is_read, log.read().decode(errors="replace")


def _as_dicom(content: bytes, frame: bytes) -> bytes:
    """Only the DICOM reader has the lossless decoders. It gets no tag that the data contradicts."""
    import pydicom

    depth, rows, columns, samples = struct.unpack_from(">BHHB", frame, 4)
    image = pydicom.Dataset()
    image.file_meta = pydicom.FileMetaDataset()
    image.file_meta.TransferSyntaxUID = (
        pydicom.uid.JPEGLSNearLossless if frame[1] == _LS else pydicom.uid.JPEGLossless
    )
    image.SOPClassUID, image.SOPInstanceUID = pydicom.uid.SecondaryCaptureImageStorage, "1.2"
    image.Rows, image.Columns, image.SamplesPerPixel = rows, columns, samples
    image.PhotometricInterpretation = "MONOCHROME2" if samples == 1 else "RGB"
    image.BitsAllocated, image.BitsStored, image.HighBit = 8 if depth <= 8 else 16, depth, depth - 1
    image.PixelRepresentation = image.PlanarConfiguration = 0
    image.PixelData = pydicom.encaps.encapsulate([content])
    image.save_as(file := io.BytesIO(), enforce_file_format=True)
    return file.getvalue()


def _bare(content: bytes) -> tuple[bytes, bytes]:
    """The codes under a header with no harmless warning to hide a later one, and the frame's."""
    kept, at, frame = [_START_OF_IMAGE], 2, b""
    while (at := content.find(b"\xff", at)) >= 0:
        if content[at + 1 : at + 2] in (b"\xff", b"\x00", b""):
            at += 1
            continue
        start, at = at, at + 2 + int.from_bytes(content[at + 2 : at + 4], "big")
        segment, kind = bytearray(content[start:at]), content[start + 1]
        if segment.startswith(_START_OF_SCAN):
            if not frame or content.find(_END_OF_IMAGE, at) < 0:
                break
            if frame[1] in _SEQUENTIAL:
                # Some cameras leave these at zero.
                segment[-3:] = 0, 63, 0
            return b"".join([*kept, segment, content[at:]]), frame
        if kind in _FRAMES:
            frame = bytes(segment)
        if kind in (*_SEQUENTIAL, _PROGRESSIVE):
            # The codes are the same at twelve bits, but their reader takes only eight.
            segment[4:5] = [8]
        if kind not in _NOTES:
            kept.append(bytes(segment))
    raise ValueError("its JPEG data is cut short")


@contextlib.contextmanager
def _printing_to(log: IO[bytes]) -> Iterator[None]:
    """C buffers its output, and ITK's copies of libjpeg do not print to the same stream."""
    flush = ctypes.CDLL(None).fflush
    flush(None)
    with contextlib.ExitStack() as stack:
        for stream in _STREAMS:
            saved = os.dup(stream)
            stack.callback(os.close, saved)
            stack.callback(os.dup2, saved, stream)
            os.dup2(log.fileno(), stream)
        stack.callback(flush, None)
        yield
