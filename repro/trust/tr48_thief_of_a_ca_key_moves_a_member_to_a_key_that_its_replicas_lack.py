"""TR-48: the thief of a CA replica's folder has the bank's next key certified, and the CA's key is then revoked.

The bank's replica has only the key that it uses. It must pay again with no step of its own.
Control: there is no thief.
"""

from harness import run
from thief import answer_a_stolen_ca_key

run(lambda: answer_a_stolen_ca_key(restarts=False))
