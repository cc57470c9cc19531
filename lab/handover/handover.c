/* What it costs to hand a task to another process and to get it back.
 *
 *     cc -O2 -o handover handover.c && taskset -c 0-3 ./handover WAY PAIRS HOGS
 *
 * In each pair the worker works for 1 µs on a task and the process for 4 µs. A hog is a long task on the same cores.
 * WAY is socket, futex, spin (for 50 µs, then futex) or yield (likewise).
 */
#define _GNU_SOURCE
#include <linux/futex.h>
#include <sched.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

struct pair {
    _Alignas(128) atomic_int turn, sleeps[2];
    long tasks;
};

static double now_us(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

static void work(double us) {
    for (double began = now_us(); now_us() - began < us;) {}
}

static void take_turns(const char *way, struct pair *pair, int me, int socket) {
    int by_socket = !strcmp(way, "socket"), yields = !strcmp(way, "yield");
    int patience_us = yields || !strcmp(way, "spin") ? 50 : 0;
    for (char byte = 0;;) {
        if (me) pair->tasks++;
        if (by_socket && me && read(socket, &byte, 1) != 1) exit(1);
        for (double began = now_us(); pair->turn != me && now_us() - began < patience_us;)
            if (yields) sched_yield();
        while (!by_socket && pair->turn != me) {
            pair->sleeps[me] = 1;
            syscall(SYS_futex, &pair->turn, FUTEX_WAIT, !me, NULL);
            pair->sleeps[me] = 0;
        }
        work(me ? 4 : 1);
        pair->turn = !me;
        if (pair->sleeps[!me]) syscall(SYS_futex, &pair->turn, FUTEX_WAKE, 1);
        if (by_socket && (write(socket, &byte, 1) != 1 || (!me && read(socket, &byte, 1) != 1))) exit(1);
    }
}

static int in_child(void) {
    return fork() == 0 && prctl(PR_SET_PDEATHSIG, SIGKILL) == 0;
}

int main(int count, char **words) {
    if (count != 4) return 2;
    int pairs = atoi(words[2]), ends[2];
    struct pair *all = mmap(NULL, pairs * sizeof *all, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    for (int hog = 0; hog < atoi(words[3]); hog++)
        if (in_child()) work(1e9);
    for (int n = 0; n < pairs && socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0; n++)
        for (int me = 0; me < 2; me++)
            if (in_child()) take_turns(words[1], &all[n], me, ends[me]);
    sleep(1);
    long tasks = 0;
    for (int n = 0; n < pairs; n++) tasks += all[n].tasks;
    printf("%.1f µs a task\n", 1e6 * pairs / tasks);
}
