"""The command line."""

import argparse
import gc
import subprocess
import sys
from pathlib import Path

from audit import verdict
from audit.run import run
from audit.workspace import Choices, Workspace


def main() -> int:
    parser = argparse.ArgumentParser("python3 -m audit", description="Checks Tessa's promises.")
    commands = parser.add_subparsers(dest="command", required=True)
    one = commands.add_parser("run", help="run on this machine, and judge")
    one.add_argument("--no-wait", action="store_true", help="nodes do not wait to batch")
    many = commands.add_parser("plan", help="plan a run on many machines, in FOLDER/lab")
    many.add_argument("--machines", required=True, help="as for `tessa lab plan`")
    many.set_defaults(no_wait=False)
    for command in (one, many):
        command.add_argument("tessa", type=Path, help="the binary")
        command.add_argument("--seed", type=int, required=True)
        command.add_argument("--duration", type=int, default=1800, help="in seconds")
        command.add_argument("--surge", type=float, help="multiplies the load for 4 s, half way")
        command.add_argument("--rich", action="store_true", help="more cores and parents")
        command.add_argument("--heavy", type=int, default=200, help="one flow's messages a second")
    again = commands.add_parser("judge", help="judge what a run left in FOLDER")
    for command in (one, many, again):
        command.add_argument("folder", type=Path)
    arguments = parser.parse_args()

    workspace = Workspace(arguments.folder.resolve())
    if workspace.folder.exists() != (arguments.command == "judge"):
        parser.error("`judge` needs the folder of a run; `run` and `plan` need a new one")
    if arguments.command == "plan":
        workspace.draw(_choices(arguments), scripted=True)
        plan = [
            arguments.tessa.resolve(),
            "lab",
            "plan",
            workspace.scenario,
            "--dir",
            workspace.lab,
        ]
        return subprocess.call([*plan, "--machines", arguments.machines])
    if arguments.command == "run":
        run(arguments.tessa.resolve(), workspace, _choices(arguments))
    gc.disable()  # Millions of entries and no cycles: collecting only costs time.
    case = workspace.case()
    results = verdict.judge(case)
    (workspace.folder / "breaks.txt").write_text(verdict.evidence(case, results))
    print(verdict.summary(case, results))
    return verdict.exit_code(results)


def _choices(given: argparse.Namespace) -> Choices:
    return Choices(given.seed, given.duration, given.surge, given.rich, given.heavy, given.no_wait)


if __name__ == "__main__":
    sys.exit(main())
