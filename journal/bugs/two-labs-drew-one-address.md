# Two labs drew the same addresses

**Found by** one run of CI. Two tests' labs started together, and both ended with "Address already in use", on neighbouring addresses and the same port.

**Cause,** by reading: `fastrand` seeds itself from the time and the thread's number, so two processes that read the same time draw the same.

**Fix.** The addresses' seed comes from the operating system. No test shows it, since a test cannot make two processes read the same time.
