// Has seccomp tell another thread of each lstat, and counts what that costs and breaks.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <signal.h>
#include <stddef.h>
#include <stdio.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { LOOKS = 100000 };
static _Atomic int listener = -1;

// A real one would also have to read the path from the caller's memory, and look it up.
static void *answer(void *unused) {
    while (listener < 0) usleep(1000);
    for (;;) {
        struct seccomp_notif notice = {0};
        if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &notice)) continue;
        struct seccomp_notif_resp go_on = {.id = notice.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
        ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &go_on);
    }
    return unused;
}

static int listen_for_lstat(void) {
    struct sock_filter steps[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_newfstatat, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args[3])),
        BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, AT_SYMLINK_NOFOLLOW, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog filter = {sizeof steps / sizeof *steps, steps};
    return syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &filter);
}

static void look(const char *how) {
    struct timespec began, ended;
    struct stat about;
    int failed = 0;
    clock_gettime(CLOCK_MONOTONIC, &began);
    for (int n = 0; n < LOOKS; n++) failed += fstatat(AT_FDCWD, ".", &about, AT_SYMLINK_NOFOLLOW) != 0;
    clock_gettime(CLOCK_MONOTONIC, &ended);
    double us = (ended.tv_sec - began.tv_sec) * 1e6 + (ended.tv_nsec - began.tv_nsec) / 1e3;
    printf("%s: %.1f µs each, and %d of %d failed\n", how, us / LOOKS, failed, LOOKS);
}

static void ignore(int signal) { (void)signal; }

int main(void) {
    pthread_t thread;
    pthread_create(&thread, NULL, answer, NULL);
    // Like each handler that Python installs, it lacks SA_RESTART.
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore}, NULL);
    ualarm(10000, 10000);
    look("plain");
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    if ((listener = listen_for_lstat()) < 0) return perror("seccomp"), 1;
    look("with notices");
    if (listen_for_lstat() < 0) perror("a second listener");
}
