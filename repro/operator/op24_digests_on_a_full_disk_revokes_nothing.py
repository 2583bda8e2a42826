"""OP-24: `pki digests > stolen-keys` on a full disk exits 0, and the runbook then revokes nothing.

Breaks O11 and T1: the loops of runbooks.md read an empty list, and end at once with status 0.
Trigger: the disk that takes the list is full. Control: it has room.
Cause: `say!` drops every error of standard output, also where the text is the command's result.
"""

from harness import CONTROL, TESSA, Network, Path, main, subprocess, verdict

RUNBOOK = """set -e
{tessa} pki digests --net {replica} > small/stolen-keys
while read -r digest file; do {tessa} pki revoke {bank} "$digest" --net house; done < small/stolen-keys
"""


def script():
    net = Network()
    house, bank = net.member("house"), net.member("bank")
    net.link(house, bank)
    net.enrol().start()
    Path("small").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16k", "none", "small"], check=True)
    if not CONTROL:
        Path("small/other").write_bytes(bytes(16384))
    steps = RUNBOOK.format(tessa=TESSA, replica=bank.replicas[0].dir, bank=bank.ia)
    status = subprocess.run(["sh", "-c", steps], check=False).returncode
    revoked = house.replicas[0].status()["revoked_keys"]
    verdict(
        status == 0 and not revoked and "every command exited 0, and no key is revoked",
        f"the runbook exited {status}, with {len(revoked)} keys revoked",
    )


main(script)
