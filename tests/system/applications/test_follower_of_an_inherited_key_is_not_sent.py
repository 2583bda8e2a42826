"""Keys from before --clients belong to the client that `inherits`. Another client sends messages that follow them.

Those must be `not_sent`, and must not tell the keys' outcomes. Control: the keys were paid under that client's name.
"""

from harness.applications import Application
from harness.gateways import Gateway, start_network
from harness.setting import CONTROL, write
from harness.verdict import judge_faults, need

CLIENTS = """
payments: {token_file: payments.token, pays: ['*'], inherits: true}
statements: {token_file: statements.token, pays: ['*']}
"""


def test_follower_of_an_inherited_key_is_not_sent() -> None:
    start_network()
    alice, bob = Gateway("alice"), Gateway("bob", Application(lambda it: 422 if it.key == "refused" else 204))
    log = alice.log_header()

    def post(client, key, **terms):
        headers = {
            "Authorization": f"Bearer {client}-has-a-secret-token",
            "Idempotency-Key": key,
            "Content-Length": "0",
        }
        return alice.ask("POST", alice.target(bob, 20, **terms), log | headers, names_log=False)

    def name_clients():
        alice.stop()
        for name in "payments", "statements":
            write(f"{name}.token", f"{name}-has-a-secret-token")
        alice.command += ["--clients", str(write("clients.yaml", CLIENTS))]
        alice.start()

    if CONTROL:
        name_clients()
    need([post("payments", it).status for it in ("paid", "refused")] == [200, 424], "the first payments failed")
    if not CONTROL:
        name_clients()
    one, two = post("statements", "one", after="paid"), post("statements", "two", after="refused")
    faults = [
        one.outcome != "not_sent" and f"the follower of another's key is {one}",
        "rejected" in str(two) and str(two),
    ]
    judge_faults(faults, f"{one}; {two}")
