// Starts a program as a bank does: as a plain user with no capabilities, and with Debian 12's limit on socket buffers.
//
// Built as a program, it runs the one of its own name in BIN. In a user namespace root's files are that user's, so tests
// need no chown. Built as a library, it is preloaded there, since net.core.rmem_max is the whole machine's.
// Under --strain the library also makes the disk slow.
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#ifndef BIN
int setsockopt(int fd, int level, int name, const void *value, socklen_t len) {
    int most = 212992, is_buffer = level == SOL_SOCKET && (name == SO_RCVBUF || name == SO_SNDBUF);
    if (is_buffer && !getenv("TESSA_TEST_LARGE_BUFFERS") && *(const int *)value > most) value = &most;
    return syscall(SYS_setsockopt, fd, level, name, value, len);
}

static int slowly(long call, int fd) {
    char *ms = getenv("TESSA_TEST_SYNC_MS");
    if (ms) usleep(atoi(ms) * 1000);
    return syscall(call, fd);
}

int fsync(int fd) { return slowly(SYS_fsync, fd); }
int fdatasync(int fd) { return slowly(SYS_fdatasync, fd); }
#else
static void put(const char *path, const char *text) {
    int file = open(path, O_WRONLY);
    if (write(file, text, strlen(text)) < 0) err(125, "%s", path);
    close(file);
}

int main(int count, char **words) {
    char *program, *libraries, *others = getenv("LD_PRELOAD");
    // Otherwise the test has chosen a user.
    if (geteuid() == 0) {
        // A test may have changed only its effective group, which would hide /proc/self and have LD_PRELOAD ignored.
        char group[32];
        snprintf(group, sizeof group, "900 %d 1", getegid());
        if (setgid(getegid()) || prctl(PR_SET_DUMPABLE, 1)) err(125, "setgid");
        if (unshare(CLONE_NEWUSER)) err(125, "unshare");
        put("/proc/self/setgroups", "deny");
        put("/proc/self/uid_map", "900 0 1");
        put("/proc/self/gid_map", group);
    }
    if (asprintf(&program, BIN "/%s", basename(words[0])) < 0) return 125;
    if (asprintf(&libraries, "%s " LIBRARY, others ? others : "") < 0) return 125;
    setenv("LD_PRELOAD", libraries, 1);
    execv(words[0] = program, words);
    err(125, "%s", program);
}
#endif
