// Runs a command under ptrace, and stops it at each stat that follows no link. It then follows that path itself, which
// is how a worker would trip its wire. Unlike a notice of seccomp, such a stop is interrupted by no signal.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <signal.h>
#include <stddef.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

// A real one would also need statx, lstat, readlink, O_NOFOLLOW, io_uring and the calls of 32 bits.
static void filter(void) {
    struct sock_filter steps[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_newfstatat, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args[3])),
        BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, AT_SYMLINK_NOFOLLOW, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRACE),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){sizeof steps / sizeof *steps, steps});
}

static void follow(pid_t pid) {
    struct __ptrace_syscall_info call;
    char name[4096] = {0}, path[4200];
    ptrace(PTRACE_GET_SYSCALL_INFO, pid, sizeof call, &call);
    struct iovec to = {name, sizeof name - 1}, from = {(void *)call.seccomp.args[1], sizeof name - 1};
    process_vm_readv(pid, &to, 1, &from, 1, 0);
    int folder = call.seccomp.args[0];
    if (name[0] == '/') sprintf(path, "%s", name);
    else if (folder == AT_FDCWD) sprintf(path, "/proc/%d/cwd/%s", pid, name);
    else sprintf(path, "/proc/%d/fd/%d/%s", pid, folder, name);
    stat(path, &(struct stat){0});
}

int main(int count, char **words) {
    if (count < 2) return 2;
    pid_t first = fork(), pid;
    if (!first) {
        if (ptrace(PTRACE_TRACEME)) return perror("ptrace"), 2;
        raise(SIGSTOP), filter();
        return execvp(words[1], words + 1);
    }
    int status;
    if (wait(&status) < 0 || !WIFSTOPPED(status)) return 2;
    long children = PTRACE_O_TRACEFORK | PTRACE_O_TRACEVFORK | PTRACE_O_TRACECLONE | PTRACE_O_TRACEEXEC;
    ptrace(PTRACE_SETOPTIONS, first, 0, children | PTRACE_O_TRACESECCOMP | PTRACE_O_EXITKILL);
    ptrace(PTRACE_CONT, first, 0, 0);
    while ((pid = waitpid(-1, &status, __WALL)) != first || WIFSTOPPED(status)) {
        int event = status >> 16, signal = WSTOPSIG(status);
        if (event == PTRACE_EVENT_SECCOMP) follow(pid);
        ptrace(PTRACE_CONT, pid, 0, event || signal == SIGSTOP ? 0 : signal);
    }
    return WIFEXITED(status) ? WEXITSTATUS(status) : 1;
}
