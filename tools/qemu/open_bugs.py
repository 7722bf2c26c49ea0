"""Stories that show a bug which is still open."""

import functools
from collections.abc import Callable
from typing import TypeVar

from qemu.guest import Failure

R = TypeVar("R")


def open_bug(complaint: str) -> Callable[[Callable[[R], str]], Callable[[R], str]]:
    """The story, or its last step, passes only if it fails with that complaint."""
    def mark(story: Callable[[R], str]) -> Callable[[R], str]:
        @functools.wraps(story)
        def inverted(rig: R) -> str:
            try:
                story(rig)
            except Failure as failure:
                if complaint not in str(failure):
                    raise
                return f"it failed as expected: {failure}"
            raise Failure("the bug no longer shows, so remove the story's mark")
        return inverted
    return mark
