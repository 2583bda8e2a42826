"""OP-23: `--out FILE` replaces whatever has that name: a private key, a device or a link.

Breaks T3 in spirit (an only copy of a key is lost) and T1. As root, `--out /dev/null` or
`--out /dev/stdout` puts a plain file in the place of the machine's own; this script makes its own.
Trigger: `--out` names such a file. Control: it names a new one.
Cause: `write_public` renames its draft over the path without looking at what is there.
"""

from harness import CONTROL, Network, Path, main, os, tessa, verdict


def script():
    net = Network()
    house, bank = net.member("house"), net.member("bank")
    net.enrol()
    tessa("pki", "host", "key", "--net", "teller", "--out", "teller.pub")
    root = next(house.dir.glob("crypto/ca/cp-root-*.key"))
    host = Path("teller/crypto/host/host.key")
    null, stdout = Path("null"), Path("stdout")
    os.mknod(null, 0o020666, os.makedev(1, 3))
    stdout.symlink_to("/proc/self/fd/1")

    def run(*words, out):
        tessa("pki", *words, "--out", f"new-{out.name}" if CONTROL else out, check=False)

    run("approve", "bank.csr", "--rank", "1", "--net", house.dir, out=null)
    run("request", bank.ia, "--net", bank.dir, out=stdout)
    run("host", "key", "--net", "teller", out=host)
    run("cert", house.ia, "root", "--net", house.dir, out=root)
    verdict(
        [
            not null.is_char_device() and "`approve` replaced a null device with a plain file",
            not stdout.is_symlink() and "`request` replaced a link to its output, and printed no request",
            "PRIVATE KEY" not in host.read_text() and "`host key` overwrote the host's private key",
            "PRIVATE KEY" not in root.read_text() and "`cert` overwrote the only copy of the root's key",
        ],
        "every file is as it was",
    )


main(script)
