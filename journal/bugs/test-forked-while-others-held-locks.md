# A test's child process held other tests' locks

- **Found by** the project's own test runs.
- **Showed as** "another gateway is writing to it" in the audit file's unit tests, in about one run of 12.
- **Cause.** A new test of restores ran `sh`. Until its `exec`, a child shares every open file of the process, and so every `flock`.
- **Fix.** That test copies the files itself, and no unit test of the gateway starts a process.
- **Test.** The tests of the log and the audit file passed 60 runs of 60, on eight threads.
