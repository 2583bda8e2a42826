"""TR-48b: as TR-48, and the CA is restarted just after the revocation.

Control: there is no thief.
"""

from harness import run
from thief import answer_a_stolen_ca_key

run(lambda: answer_a_stolen_ca_key(restarts=True))
