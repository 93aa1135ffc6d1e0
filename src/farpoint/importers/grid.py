"""Where a scan's voxels lie, whether two scans' voxels lie in the same places, and resampling."""

import dataclasses
import itertools
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]

OFFSET_VOXELS_MAX = 0.25
"""Headers round. Grids this close still have each other's voxels as nearest neighbours."""
SHEAR_COSINE_MAX = 0.005
"""Below the least tilt that a gantry offers, which is half a degree."""
SPACING_TOLERANCE = 0.002


@dataclasses.dataclass(frozen=True, eq=False)
class Grid:
    """`affine` takes indices to millimetres: for a volume, towards the right, front and head.

    A picture has no place in the patient, so its affine holds only its spacing.
    """

    shape: tuple[int, ...]
    affine: Array
    has_spacing: bool = True

    @classmethod
    def of_picture(cls, shape: Sequence[int], spacing: Sequence[float] | None = None) -> "Grid":
        return cls(tuple(shape), np.diag([*(spacing or (1.0, 1.0)), 1.0]), bool(spacing))

    @property
    def is_volume(self) -> bool:
        return len(self.shape) == 3

    @property
    def spacing(self) -> Array:
        return np.asarray(np.linalg.norm(self.affine[:-1, :-1], axis=0))

    def indices_in(self, other: "Grid") -> Array:
        """The affine from this grid's indices to the other's."""
        return np.linalg.solve(other.affine, self.affine)

    def matches(self, other: "Grid") -> bool:
        if self.shape != other.shape:
            return False
        if not (self.has_spacing and other.has_spacing):
            return True
        corners = self._corners(0)
        offsets = self.indices_in(other) @ corners - corners
        return bool(np.abs(offsets).max() <= OFFSET_VOXELS_MAX)

    def overlaps(self, other: "Grid") -> bool:
        corners = (self.indices_in(other) @ self._corners(0.5))[:-1]
        return bool(((corners.max(1) > -0.5) & (corners.min(1) < np.add(other.shape, -0.5))).all())

    def is_placeholder(self) -> bool:
        """Voxels of 1 mm with a corner at zero: what is saved once the header is lost."""
        has_zero = (np.abs((self.affine @ self._corners(0))[:-1]).max(0) < 1e-6).any()
        return bool(has_zero) and np.allclose(
            np.abs(self.affine[:-1, :-1]), np.eye(len(self.shape))
        )

    def is_sheared(self) -> bool:
        """Whether a straight rod would drift across the voxels, as under a tilted gantry."""
        spacing, cosines = self.spacing, self._cosines()
        drifts = cosines * (np.subtract(self.shape, 1) * spacing) / spacing[:, None]
        # An axis of one voxel has only a nominal direction.
        is_long = np.greater(self.shape, 1)
        sheared = (cosines > SHEAR_COSINE_MAX) & (drifts > 0.5) & np.outer(is_long, is_long)
        return self.has_spacing and bool(sheared.any())

    def with_spacing(self, spacing: Sequence[float]) -> "Grid":
        """A rectangular grid about the same centre, which covers this one."""
        is_sheared = self.is_sheared()
        if not is_sheared and same_spacing(self.spacing.tolist(), spacing):
            return self
        directions = self._squared() if is_sheared else self.affine[:-1, :-1] / self.spacing
        steps = directions * np.asarray(spacing)
        corners_mm = (self.affine @ self._corners(0))[:-1]
        spans = np.ptp(np.linalg.solve(steps, corners_mm), axis=1)
        one_voxel = np.diag(np.linalg.solve(steps, self.affine[:-1, :-1]))
        shape = np.maximum(np.rint(spans + one_voxel), 1)
        affine = np.eye(len(shape) + 1)
        affine[:-1, :-1] = steps
        affine[:-1, -1] = corners_mm.mean(1) - steps @ ((shape - 1) / 2)
        return Grid(tuple(map(int, shape)), affine)

    def _corners(self, margin_voxels: float) -> Array:
        ends = [(-margin_voxels, size - 1 + margin_voxels) for size in self.shape]
        return np.array(list(itertools.product(*ends, [1.0]))).T

    def _cosines(self) -> Array:
        directions = self.affine[:-1, :-1] / self.spacing
        return np.asarray(np.abs(directions.T @ directions - np.eye(len(self.shape))))

    def _squared(self) -> Array:
        """Directions at right angles, which keep the plane of the axial slices."""
        square, scales = np.linalg.qr(self.affine[:-1, :-1])
        return np.asarray(square * np.sign(np.diag(scales)))


def same_spacing(one: Sequence[float], other: Sequence[float]) -> bool:
    return len(one) == len(other) and np.allclose(one, other, rtol=SPACING_TOLERANCE, atol=0)


def resample(values: Array, source: Grid, target: Grid, is_mask: bool) -> Array:
    """Linear, or for a mask the nearest voxel. Outside the source is its least value, or no class.

    ITK is given indices only, so none of its conventions about directions come into it.
    """
    import SimpleITK

    itk: Any = SimpleITK
    # The importer's own processes already use the cores.
    itk.ProcessObject.SetGlobalDefaultNumberOfThreads(1)
    # ITK numbers the axes in the opposite order.
    indices = target.indices_in(source)[:-1][::-1]
    transform = itk.AffineTransform(len(source.shape))
    transform.SetMatrix(indices[:, :-1][:, ::-1].ravel().tolist())
    transform.SetTranslation(indices[:, -1].tolist())
    method = itk.sitkNearestNeighbor if is_mask else itk.sitkLinear
    result = np.empty((len(values), *target.shape), np.result_type(values, np.float32))
    for channel, place in zip(values, result, strict=True):
        image = itk.GetImageFromArray(np.ascontiguousarray(channel, result.dtype))
        outside = 0.0 if is_mask else float(channel.min())
        zeros, ones = [0.0] * channel.ndim, [1.0] * channel.ndim
        moved = itk.Resample(image, target.shape[::-1], transform, method, zeros, ones, (), outside)
        place[...] = itk.GetArrayViewFromImage(moved)
    return result
