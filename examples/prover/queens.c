/* A prover in C that counts the ways to place N queens. docs/provers.md has the protocol.
 *
 *     cc -O2 -o queens examples/prover/queens.c
 *     allback up --dir cluster -- allback worker -- ./queens
 *     allback submit twelve board 12 --wait --join ADDRS
 *
 * `board` works out which squares each square attacks, and shares that as a table.
 * `place` has the queens so far as its arguments, and tries each square of the next row.
 */
#define _POSIX_C_SOURCE 200809L
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { MAX_N = 20, ROWS_IN_ONE_TASK = 9 };

/* The table: a queen in `column` attacks the squares mask[column][d] of the row d further on. */
struct attacks {
    uint32_t n;
    uint32_t mask[MAX_N][MAX_N];
};

/* The number of the running task, with which each of our lines begins. */
static int id;

/* Flushes what we have said, and reads the worker's next line. */
static char *hear(void) {
    static char *line;
    static size_t capacity;
    fflush(stdout);
    if (getline(&line, &capacity, stdin) < 0) exit(0);
    return line;
}

static void die(const char *what) {
    perror(what);
    exit(1);
}

static void board(const char *arguments) {
    int n = atoi(arguments), table;
    if (n < 1 || n > MAX_N) {
        printf("%d error : a board has 1 to %d rows, not %d\n", id, MAX_N, n);
        return;
    }
    struct attacks attacks = {.n = n};
    for (int column = 0; column < n; column++)
        for (int d = 1; d < n; d++)
            for (int other = 0; other < n; other++)
                if (other == column || abs(other - column) == d)
                    attacks.mask[column][d] |= 1u << other;

    printf("%d put %zu\n", id, sizeof attacks);
    fwrite(&attacks, sizeof attacks, 1, stdout);
    if (sscanf(hear(), "table %d", &table) != 1) die("put");
    printf("%d spawn place tables=%d :\n%d done\n", id, table, id);
}

static const struct attacks *map_attacks(int table) {
    char path[256];
    size_t len;
    printf("%d map %d\n", id, table);
    if (sscanf(hear(), "file %*s %zu %255s", &len, path) != 2) die("map");
    int file = open(path, O_RDONLY);
    void *bytes = mmap(NULL, len, PROT_READ, MAP_SHARED, file, 0);
    if (bytes == MAP_FAILED) die(path);
    close(file);
    return bytes;
}

static uint32_t free_squares(const struct attacks *attacks, const int *queens, uint32_t row) {
    uint32_t squares = (1u << attacks->n) - 1;
    for (uint32_t above = 0; above < row; above++)
        squares &= ~attacks->mask[queens[above]][row - above];
    return squares;
}

static unsigned long count(const struct attacks *attacks, int *queens, uint32_t row) {
    if (row == attacks->n) return 1;
    unsigned long solutions = 0;
    for (uint32_t left = free_squares(attacks, queens, row); left; left &= left - 1) {
        queens[row] = __builtin_ctz(left);
        solutions += count(attacks, queens, row + 1);
    }
    return solutions;
}

static void place(const char *arguments) {
    int queens[MAX_N], used;
    uint32_t row = 0;
    while (row < MAX_N && sscanf(arguments, "%d%n", &queens[row], &used) == 1)
        arguments += used, row++;

    const struct attacks *attacks = map_attacks(0);
    if (attacks->n - row <= ROWS_IN_ONE_TASK) {
        printf("%d add solutions %lu\n", id, count(attacks, queens, row));
    } else {
        for (uint32_t left = free_squares(attacks, queens, row); left; left &= left - 1) {
            printf("%d spawn place tables=0 :", id);
            for (uint32_t above = 0; above < row; above++) printf(" %d", queens[above]);
            printf(" %d\n", __builtin_ctz(left));
        }
    }
    munmap((void *)attacks, sizeof *attacks);
    printf("%d done\n", id);
}

int main(void) {
    puts("allback 2 board place");
    for (;;) {
        char type[16], *task = hear();
        if (sscanf(task, "task %d %15s", &id, type) != 2) die("task");
        const char *arguments = strstr(task, " : ") + 3;
        if (strcmp(type, "board") == 0)
            board(arguments);
        else
            place(arguments);
    }
}
