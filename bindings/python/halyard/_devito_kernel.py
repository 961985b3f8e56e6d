"""A Devito operator's generated code, changed to call a function before each time step and to exchange on halo objects."""
from __future__ import annotations

import contextlib
import ctypes
import fcntl
import functools
import hashlib
import itertools
import os
import shutil
from typing import Any, Callable, Iterable, Iterator

import cgen
from devito.arch import Device
from devito.arch.compiler import Compiler
from devito.ir.iet import Call, CGen, Conditional, Expression, FindNodes, Iteration, List, Transformer
from devito.mpi.routines import HaloUpdateCall, HaloWaitCall, MPIMsgEnriched
from devito.types import TempArray

from ._errors import check
from ._files import ignore_files
from ._library import ffi, private

GO, SKIP, STOP = 0, 1, 2  # what the function before a step returns

_LINK = """struct halyard_link {
  int status;
  int (*before_step)(void);
  int (*outbox)(void*, unsigned long, void**);
  int (*inbox)(void*, unsigned long, void**);
  int (*start)(void*);
  int (*wait)(void*);
};"""
ffi.cdef(_LINK)

# Devito describes an exchange by an array `m` of `n` messages. One more is appended, whose `bufg` is the halo object,
# and whose `sizes` are the edges on which the messages arrive. Message `i` leaves on edge `i`.
_PRELUDE = _LINK + f"""
struct halyard_link halyard;
#define HALYARD_TRY(call) if (halyard.status || (halyard.status = halyard.call)) return
#define HALYARD_OUTBOX(m, n, i) if (m[i].torank != MPI_PROC_NULL) HALYARD_TRY(outbox(m[n].bufg, i, &m[i].bufg))
#define HALYARD_INBOX(m, n, i) if (m[i].fromrank != MPI_PROC_NULL) HALYARD_TRY(inbox(m[n].bufg, m[n].sizes[i], &m[i].bufs))
#define HALYARD_START(m, n) HALYARD_TRY(start(m[n].bufg))
#define HALYARD_WAIT(m, n) HALYARD_TRY(wait(m[n].bufg))
#define HALYARD_BEFORE_STEP const int halyard_next = halyard.status ? {STOP} : halyard.before_step(); \\
  if (halyard_next == {STOP}) break;
"""


class Kernel:
    """Making one raises ValueError, alike at every rank, unless the operator's Functions are all its state."""

    def __init__(self, operator: Any) -> None:
        if reason := _why_not_resumable(operator):
            raise ValueError(f"the operator {operator.name} {reason}")
        self.source = _changed_source(operator)
        self.state = _names_of_state(operator)
        name = hashlib.sha1((operator._soname + self.source).encode()).hexdigest()
        operator._compiler.jit_compile(name, self.source)
        library = operator._compiler.load(name)
        self._function = library[operator.name]
        self._function.argtypes = [parameter._C_ctype for parameter in operator.parameters]
        self._link = ffi.cast("struct halyard_link*", ctypes.addressof(ctypes.c_int.in_dll(library, "halyard")))
        for field, call in (("outbox", "private_halo_outbox"), ("inbox", "private_halo_inbox"), ("start", "halo_start"),
                            ("wait", "halo_wait")):
            setattr(self._link, field, ffi.cast("void*", getattr(private, f"halyard_{call}")))

    def run(self, values: Iterable[Any], restore: Callable[[], int], before_step: Callable[[int], None]) -> int:
        """Steps are counted from 0, whichever way time runs, and those before the one that `restore` returns are passed over.

        It is called as the time loop begins, so that what precedes the loop sees the run's inputs, as it did at first.
        """
        steps, failures, first_step = itertools.count(), [], functools.cache(restore)

        def decide() -> int:
            if (step := next(steps)) < first_step():
                return SKIP
            before_step(step)
            return GO

        callback = ffi.callback("int(void)", decide, error=STOP, onerror=lambda _type, error, _traceback: failures.append(error))
        self._link.status, self._link.before_step = 0, callback
        result = self._function(*values)
        if failures:
            raise failures[0]
        check(self._link.status)
        return int(result)


def _compile_under_a_flock(compile: Callable[..., Any]) -> Callable[..., Any]:
    """The lock that Devito takes outlives a process that is killed. This one does not, and its file says if its holder was."""
    @functools.wraps(compile)
    def jit_compile(compiler: Any, soname: str, code: str) -> Any:
        for folder in compiler.get_jit_dir(), compiler.get_codepy_dir():  # a cache is no output
            ignore_files(folder / "*")
        with open(compiler.get_jit_dir() / f"{soname}.lock", "ab", 0) as lock:
            with contextlib.suppress(OSError):  # a file system may have no such locks
                fcntl.flock(lock, fcntl.LOCK_EX)
                cache = compiler.get_codepy_dir() / soname[:7]
                if lock.seek(0, os.SEEK_END) and (cache / "lock").exists():
                    (compiler.get_jit_dir() / f"{soname}{compiler.so_ext}").unlink(missing_ok=True)  # it may be half written
                    shutil.rmtree(cache)
                lock.write(b"compiling")
            result = compile(compiler, soname, code)
            lock.truncate(0)
            return result

    return jit_compile


Compiler.jit_compile = _compile_under_a_flock(Compiler.jit_compile)  # for every operator, since the set-up has some too


def loops_over_time(operator: Any) -> list[Any]:
    return [loop for loop in FindNodes(Iteration).visit(operator.body) if loop.dim.is_Time]


def _why_not_resumable(operator: Any) -> str | None:
    """What is outside the loop is run again after a restart, and what Devito has made for itself is not saved."""
    loop, *others = loops_over_time(operator)
    if isinstance(operator._platform, Device):
        return "runs on a device, whose memory a checkpoint cannot hold; build it for the CPU"
    if others:
        return f"has {len(others) + 1} loops over time; give each an operator of its own"
    if loop.pragmas or any(loop in FindNodes(Iteration).visit(each.nodes) for each in FindNodes(Iteration).visit(operator.body)):
        return "does not take its time steps one after another; apply it outside halyard.devito.checkpointed"
    outside = list(_written(operator, Transformer({loop: None}).visit(operator.body)))
    for written in outside:
        if written.is_DiscreteFunction:
            return f"writes {written.name} outside its time loop; give that equation an operator of its own"
    inside = FindNodes(Expression).visit(loop)
    scalars = {each.write for each in inside if each.write.is_Symbol} - {each.write for each in inside if each.init}
    # Only Devito's own temporaries are known to be filled anew at each step.
    arrays = [each for each in _written(operator, loop) if each.is_Array and (
        not isinstance(each, TempArray) or each in outside or any(axis.root.is_Time for axis in each.dimensions))]
    if carried := [*scalars, *arrays]:
        return (f"carries {carried[0].name} from step to step, which is no Function and cannot be saved; build it without "
                "buffering, and sum into a Function")
    return None


def _written(operator: Any, node: Any) -> Iterator[Any]:
    yield from (expression.write for expression in FindNodes(Expression).visit(node))
    for call in FindNodes(Call).visit(node):
        if (routine := operator._func_table.get(call.name)) and routine.local and not isinstance(call, (HaloUpdateCall, HaloWaitCall)):
            yield from _written(operator, routine.root)


def _exchanges(node: Any) -> list[Any]:
    return list(FindNodes((HaloUpdateCall, HaloWaitCall)).visit(node))


def _exchanged(call: Any) -> set[str]:
    return {each.name for function in call.functions for each in getattr(function, "components", [function]) if each.is_DiscreteFunction}


def _replay(operator: Any) -> list[Any]:
    """What a step that is passed over must still do: fill the halos of Functions that are only read, on which a later step may count."""
    [loop] = loops_over_time(operator)
    written = {each.name for each in (*operator.writes, *_written(operator, loop))}

    def is_given(value: Any) -> bool:
        return not any(getattr(each, "name", None) in written for each in getattr(value, "free_symbols", []))

    def kept(nodes: Any) -> Iterator[Any]:
        for node in nodes:
            if isinstance(node, (HaloUpdateCall, HaloWaitCall)):
                if not _exchanged(node) & written and all(map(is_given, node.arguments)):
                    yield node
            elif isinstance(node, List):
                yield from kept(node.body)
            elif isinstance(node, Conditional) and is_given(node.condition) and (body := list(kept(node.then_body))):
                yield Conditional(node.condition, body)

    return list(kept(loop.nodes))


def _names_of_state(operator: Any) -> list[str]:
    """The Functions that the operator writes, and those whose halos it fills in a way that cannot be replayed."""
    replayed = _exchanges(_replay(operator))
    filled = {name for call in _exchanges(loops_over_time(operator)) if call not in replayed for name in _exchanged(call)}
    return list(dict.fromkeys([each.name for each in operator.writes] + sorted(filled)))


def _changed_source(operator: Any) -> str:
    [loop] = loops_over_time(operator)
    before = _line(f"HALYARD_BEFORE_STEP if (halyard_next == {SKIP}) {{"), *_replay(operator), _line("continue; }")
    body = Transformer({loop: loop._rebuild(nodes=(*before, *loop.nodes))}).visit(operator.body)
    body = Transformer({call: List(body=[call, _line("if (halyard.status) return 0;")])
                        for call in FindNodes(HaloWaitCall).visit(body)}).visit(body)
    twin = object.__new__(type(operator))
    vars(twin).update(vars(operator), body=body, _func_table={
        name: entry._replace(root=_on_halo_object(entry.root)) if entry.local else entry
        for name, entry in operator._func_table.items()})
    return _PRELUDE + str(CGen(printer=operator._printer).visit(twin))


def _line(text: str) -> Any:
    return List(header=cgen.Line(text))


def _on_halo_object(routine: Any) -> Any:
    """Devito's own code still gathers and scatters, but straight to and from the halo object's buffers."""
    messages = [each.name for each in routine.parameters if isinstance(each, MPIMsgEnriched)]
    calls = [call for call in FindNodes(Call).visit(routine) if call.name.startswith("MPI_")]
    if not messages or not calls:
        return routine
    [loop], names = FindNodes(Iteration).visit(routine), [call.name for call in calls]
    exchange = f"{messages[0]}, {loop.symbolic_max + 1}"
    if names == ["MPI_Irecv", "MPI_Isend"]:
        before, each, after = "", f"HALYARD_OUTBOX({exchange}, {loop.dim});", f"HALYARD_START({exchange});"
    elif names == ["MPI_Wait", "MPI_Wait"]:
        before, each, after = f"HALYARD_WAIT({exchange});", f"HALYARD_INBOX({exchange}, {loop.dim});", ""
    else:
        raise ValueError(f"this version of Devito exchanges halos in a way that Halyard does not know: {names}")
    changed = Transformer({calls[0]: _line(each), calls[1]: None}).visit(loop)
    return Transformer({loop: List(body=[_line(before), changed, _line(after)])}).visit(routine)
