"""The first of two instances crashes, and a message of 4 MiB names both.

A silent instance may cost 1 s (G6), and this message cannot have reached it whole. But once a first
byte has left, `reserve` no longer counts (`due` in endpoint/engine/sender/message.rs). So the message
waits out its whole timeout, and ends as not sent with the healthy instance never tried.
Control: the first instance is stopped with SIGTERM.
"""

from harness import CONTROL, Application, Gateway, main


def check():
    application = Application()
    first, second, alice = Gateway("bob", Application()), Gateway("bob", application), Gateway("alice")
    alice.pay([first, second], "before")
    first.stop("TERM" if CONTROL else "KILL")
    reply = alice.post([first, second], "batch", bytes(4 << 20), timeout=20)
    if reply.status != 200 or not application.got("batch") or reply.took > 5:
        return True, f"expected 200 from the second instance after about 1 s; got {reply}"
    return False, f"the second instance has it: {reply}"


main(check)
