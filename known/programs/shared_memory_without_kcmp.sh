# A prover of 60 MiB starts a command, which shares that memory for a moment. Where `kcmp` is forbidden, it counts twice.
. "$(dirname "$0")/../rig.sh"
cc -o "$top/forbid" -xc - <<'END' || exit 2
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int count, char **words) {
    struct sock_filter rules[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_kcmp, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog filter = {4, rules};
    return prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) || execvp(words[1], words + 1);
}
END
cat >"$top/prover" <<'END'
import os, sys
print("allback 2 start", flush=True)
problem = b"x" * (60 << 20)
for line in sys.stdin:
    os.mkfifo(fifo := f"{sys.argv[1]}/fifo{os.getpid()}")
    os.system(f"(sleep 1; : >{fifo}) &")
    os.posix_spawnp("true", ["true"], os.environ, file_actions=[(os.POSIX_SPAWN_OPEN, 0, fifo, 0, 0)])
    os.wait()
    print(line.split()[1], "done", flush=True)
END
up --workers 1 --banks 1 -- "$top/forbid" "$ALLBACK" worker --slots 1 --prover-memory 100MiB -- python "$top/prover" "$top"
ends 30 start 0 || exit 2
! "$ALLBACK" status job | grep "over the limit"
