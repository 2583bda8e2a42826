"""What an operator does with backups and names."""

import shutil
from itertools import count
from pathlib import Path

from harness.commands import Done, pki, shell, tessa
from harness.domains import Host, Member
from harness.timing import within
from harness.verdict import need, say

NUMBERS = count(1)


def back_up(member: Member) -> None:
    need(within(20, lambda: pki(f"pull --net {member.name}", check=False).returncode == 0), "pull fails")
    shell(f"tar -czf {member.name}.tar.gz --exclude={member.name}/data {member.name}")


def restore(member: Member) -> None:
    """The member's own folder is lost, and its backup is unpacked. Its machines run on."""
    shutil.rmtree(member.name)
    shell(f"tar -xzf {member.name}.tar.gz")


def name(line: str, check: bool = True) -> Done:
    """Runs `tessa name`, and prints what it said."""
    done = tessa(f"name {line}", check=check)
    say(f"tessa name {line} -> exit {done.returncode}: {' | '.join(done.stdout.strip().splitlines())}")
    return done


def shown(folder: str, asked: str = "") -> str:
    return tessa(f"name show {asked} --net {folder}", check=False).stdout


def give(bic: str, member: Member, root: Member, extra: str = "") -> None:
    name(f"give {bic} {member.isd_as} {extra} --net {root.name}")
    need(within(15, lambda: member.isd_as in shown(member.name, bic)), f"{member.name} has not heard of {bic}")


def paid_by_name(payer: Host, to: str, *tills: Host) -> str:
    """Sends one payment to a name. Returns the name of the till that got it, or nothing."""
    text = f"payment-{next(NUMBERS)}-by-name"
    Path(text).write_text(text)
    before = {it.name: Path(f"{it.name}.out").read_text() for it in tills}
    done = tessa(f"send {to} {text} --net {payer.name} --timeout 3", check=False)
    payer.said = done.stdout.strip()

    def got() -> str:
        return next((it for it, old in before.items() if Path(f"{it}.out").read_text() != old), "")

    within(2 * (done.returncode == 0), got)
    return got()
