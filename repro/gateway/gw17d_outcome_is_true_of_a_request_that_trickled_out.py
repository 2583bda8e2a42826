"""As gw17c. The request may be late, but its sender must never be told that it was not sent.

The gateway may reset the connection before it reads the answer, and then leaves the key to the operator.
"""

from harness import main
from trickle import trickle


def check():
    application, alice, bob = trickle()
    told = [alice.void("late", wait=0)]
    bob.signal("CONT")
    told.append(alice.outcome("late", 7))
    is_whole = application.has("late")
    true = {"unknown", "acknowledged" if is_whole else "not_sent"}
    return not true >= set(told), f"the sender was told {told}; the application has all of it: {is_whole}"


main(check)
