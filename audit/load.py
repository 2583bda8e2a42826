"""The lab's own hosts, and its history, from which the rules learn of saves and revocations."""

import itertools
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from audit import condense
from audit.workspace import Workspace


class Load:
    """The scenario's run. It ends on time, so runs with no load keep up the history after it."""

    def __init__(self, binary: Path, workspace: Workspace) -> None:
        """Returns at the run's time 0."""
        self._binary, self._workspace = binary, workspace
        self._enough = threading.Event()
        log = workspace.folder / "load.log"
        self.process = self._start(workspace.scenario, workspace.raw_history, log)
        while "time 0" not in log.read_text():
            if self.process.poll() is not None:
                raise RuntimeError(f"the load did not start: {log.read_text()[-500:]}")
            time.sleep(0.1)
        self._follower = ThreadPoolExecutor(1).submit(self._follow)

    def finish(self) -> None:
        """Returns once the history reaches an epilogue's length past this call."""
        self._enough.set()
        self._follower.result()

    def abort(self) -> None:
        self._enough.set()
        self.process.terminate()

    def _follow(self) -> None:
        workspace, folder = self._workspace, self._workspace.folder
        copier = condense.start(workspace.raw_history, folder / "load.history")
        try:
            self._await("load.log")
            for number in itertools.count(1):
                is_last, name = self._enough.is_set(), f"load{number:03}"
                files = folder / f"{name}.history", folder / f"{name}.log"
                self.process = self._start(workspace.epilogue, *files)
                self._await(f"{name}.log")
                if is_last:
                    return
        finally:
            condense.finish(copier)

    def _start(self, scenario: Path, history: Path, log: Path) -> subprocess.Popen[str]:
        command = [str(self._binary), "lab", "run", str(scenario)]
        command += ["--dir", str(self._workspace.lab), "--history", str(history)]
        with log.open("w") as output:
            return subprocess.Popen(command, stdout=output, stderr=output, text=True)

    def _await(self, log: str) -> None:
        if self.process.wait() not in (0, 1):
            raise RuntimeError(f"the load ended badly; see {log}")
