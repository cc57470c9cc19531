/* Preloaded by rig.py. It makes a task sleep for each large mapping that it asks for, and adds up all that tasks sleep. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static long *busy; /* Microseconds of sleep in each tenth of a second. */
static long now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000 + t.tv_nsec / 1000 - BEGAN_US; }
static int is_task(void) { char name[16] = ""; prctl(PR_GET_NAME, name); return !strcmp(name, "tasks"); }
static void count(long from) {
    for (long to = now(), end; from < to; from = end) {
        end = (from / 100000 + 1) * 100000;
        __atomic_add_fetch(&busy[from / 100000], (end < to ? end : to) - from, __ATOMIC_RELAXED);
    }
}
__attribute__((constructor)) static void begin(void) {
    busy = (long *)syscall(SYS_mmap, 0, 1 << 20, PROT_READ | PROT_WRITE, MAP_SHARED, open("/run/rig/busy", O_RDWR | O_CLOEXEC), 0);
}
void *mmap(void *at, size_t len, int prot, int flags, int fd, off_t offset) {
    if (len >= 1 << 20 && fd < 0 && prot & PROT_WRITE && !(flags & (MAP_STACK | MAP_FIXED)) && is_task()) {
        long from = now();
        usleep(len * US_PER_BYTE);
        count(from);
    }
    return (void *)syscall(SYS_mmap, at, len, prot, flags, fd, offset);
}
int clock_nanosleep(clockid_t clock, int flags, const struct timespec *time, struct timespec *left) {
    long from = now(), failed = syscall(SYS_clock_nanosleep, clock, flags, time, left) ? errno : 0;
    if (is_task()) count(from);
    return failed;
}
