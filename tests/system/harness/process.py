"""Programs that run beside a test. They end with its namespaces."""

import json
import resource
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Mapping, Sequence
from contextlib import ExitStack, suppress
from itertools import count
from pathlib import Path
from typing import IO, Any, NamedTuple, TypedDict

from .setting import TESSA, WORK
from .timing import wait_for
from .verdict import need

# A file to add to, or whatever `Popen` takes.
Sink = Path | int | IO[Any] | None


class Thread(NamedTuple):
    name: str
    # The letter that `ps` shows.
    state: str
    folder: Path


class Process:
    """One program, which may be started again."""

    process: "subprocess.Popen[str]"

    def launch(
        self,
        *command: object,
        stdin: int = subprocess.DEVNULL,
        stdout: Sink = subprocess.DEVNULL,
        stderr: Sink = None,
        env: Mapping[str, str] | None = None,
    ) -> None:
        with ExitStack() as files:
            out, err = (files.enter_context(it.open("a")) if isinstance(it, Path) else it for it in (stdout, stderr))
            words = [str(it) for it in command]
            self.process = subprocess.Popen(words, stdin=stdin, stdout=out, stderr=err, env=env, text=True, bufsize=1)

    def signal(self, which: int | str) -> None:
        """By its number, or a name such as STOP. That one returns once no thread runs on."""
        number = signal.Signals[f"SIG{which}"] if isinstance(which, str) else which
        self.process.send_signal(number)
        if number == signal.SIGSTOP:
            wait_for(lambda: not self.is_running() or self.is_paused(), 2, gap=0.001)

    def threads(self) -> list[Thread]:
        """Without those that end while they are read."""
        found = []
        with suppress(FileNotFoundError, ProcessLookupError):
            for folder in list(Path(f"/proc/{self.process.pid}/task").iterdir()):
                with suppress(FileNotFoundError, ProcessLookupError):
                    name, _, rest = (folder / "stat").read_text().partition("(")[2].rpartition(")")
                    found.append(Thread(name, rest.split()[0], folder))
        return found

    def is_paused(self) -> bool:
        return {it.state for it in self.threads()} == {"T"}

    def is_running(self) -> bool:
        return self.process.poll() is None

    def wait(self, seconds: float = 60) -> int:
        """Its exit status, as a shell shows it."""
        code = self.process.wait(seconds)
        return 128 - code if code < 0 else code

    def stop(self, how: int | str = "TERM") -> int:
        self.signal(how)
        return self.wait(90)

    def kill(self) -> None:
        self.stop("KILL")

    def reload(self) -> None:
        self.signal("HUP")

    def pause(self, seconds: float) -> None:
        self.signal("STOP")
        time.sleep(seconds)
        self.signal("CONT")


def allow_many_files() -> None:
    """Raises the limit on open files as far as it goes, also for the programs that start later."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def daemon(name: str, folder: object, program: str = TESSA) -> list[object]:
    """The command of a node such as router-A or control-1."""
    return [program, name.split("-")[0], name, "--net", folder]


class Wiring(TypedDict, total=False):
    """The options of a `Program`."""

    prefix: Sequence[object]
    stdout: Sink
    stderr: Sink


class Program(Process):
    """A running `tessa`, whose output goes to files unless it is given somewhere else to go."""

    numbers = count(1)
    # Where it listens, if it does.
    address: str
    port: int

    def __init__(self, *args: object, prefix: Sequence[object] = (), stdout: Sink = None, stderr: Sink = None) -> None:
        number = next(Program.numbers)
        self.out, self.err = WORK / f"{number}.out", WORK / f"{number}.err"
        self.out.touch()
        self.err.touch()
        stdout, stderr = self.out if stdout is None else stdout, self.err if stderr is None else stderr
        self.launch(*prefix, TESSA, *args, stdout=stdout, stderr=stderr)

    def lines(self) -> list[str]:
        return self.out.read_text().split("\n")[:-1]

    def said(self) -> str:
        return self.out.read_text() + self.err.read_text()

    def first_line(self) -> str:
        wait_for(lambda: self.lines() or not self.is_running(), 30, gap=0.01)
        need(self.lines(), f"no start: {self.said()[-300:]!r}")
        return self.lines()[0]

    def errors(self) -> dict[str, int]:
        """How often each error stands in its log."""
        lines = (json.loads(it) for it in self.err.read_text().splitlines() if it.startswith("{") and it.endswith("}"))
        return dict(Counter(line["error"] for line in lines if line.get("error")))
