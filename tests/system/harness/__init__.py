"""What the system tests share: verdicts, processes, faults, clients, and the networks that they run on."""
