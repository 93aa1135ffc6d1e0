"""The suite's own machinery keeps nothing alive that a program would have dropped."""

import weakref

import pytest


class Held:
    pass


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
def test_an_exception_that_python_ignores_keeps_no_frame_alive():
    class Failing:
        def __del__(self):
            raise ValueError

    def hold():
        held = Held()
        Failing()
        return weakref.ref(held)

    assert hold()() is None
