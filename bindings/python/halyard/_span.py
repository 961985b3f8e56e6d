"""Spans of time that a program names."""
from ._errors import check
from ._library import lib


class span:
    """In ``with halyard.span("read the model"):``, it names that time in the timeline of ``halyard trace``."""

    __slots__ = ("_name",)

    def __init__(self, name: str) -> None:
        self._name = name.encode(errors="replace")

    def __enter__(self) -> None:
        if status := lib.halyard_span_begin(self._name):
            check(status)

    def __exit__(self, *error: object) -> None:
        lib.halyard_span_end()  # it fails only if the job has been left meanwhile, or the span has given way
