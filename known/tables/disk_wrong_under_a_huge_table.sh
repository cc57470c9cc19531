# A task maps a table that its machine has no memory for, so that it cannot be locked there. The disk gives one wrong
# byte for a page that the kernel had dropped, and is right again by the time that the page is checked.
. "$(dirname "$0")/../rig.sh"
[ -n "${ENOUGH_MEMORY-}" ] || { sed 's/^MemAvailable:.*/MemAvailable: 4000 kB/' /proc/meminfo >"$top/meminfo" && mount --bind "$top/meminfo" /proc/meminfo; } || exit 2
truncate -s 32M "$top/image" && mkfs.ext4 -q -b 4096 "$top/image" && mkdir "$top/cache" || exit 2
mount -o loop "$top/image" "$top/cache" || exit 2
trap 'kill $pids 2>/dev/null; wait 2>/dev/null; umount -l "$top/cache"; rm -rf "$top"' EXIT
cat >"$top/work.py" <<'END'
import ctypes, mmap, os, allback

TOP, MARK = os.environ["TOP"], b"a mark on the first page"

def drop_pages():
    """As the kernel does when memory is short."""
    for line in open("/proc/self/maps").readlines():
        if f"{TOP}/cache/" in line:
            start, end = (int(it, 16) for it in line.split()[0].split("-"))
            ctypes.CDLL(None).madvise(ctypes.c_void_p(start), ctypes.c_size_t(end - start), mmap.MADV_DONTNEED)
    for fd in os.listdir("/proc/self/fd"):
        if os.path.realpath(f"/proc/self/fd/{fd}").startswith(f"{TOP}/cache/"):
            os.fsync(int(fd))
            os.posix_fadvise(int(fd), 0, 0, os.POSIX_FADV_DONTNEED)

@allback.task
def read(cx):
    view = cx.map(cx.finish_put(cx.start_put(MARK + bytes(4_000_000))))
    drop_pages()
    with open(f"{TOP}/image", "r+b") as image:
        disk = mmap.mmap(image.fileno(), 0)
    at = disk.find(MARK)
    assert at >= 0
    disk[at] = ord("A")
    cx.add(bytes(view[: len(MARK)]).decode(), 1)
    disk[at] = ord("a")
    drop_pages()
END
export TOP=$top ALLBACK_PYTHON=python
up --banks 1 --workers 1 -- ${WRAPPER-} "$ALLBACK" worker --python "$top/work.py" --memory-budget 1MB --cache-dir "$top/cache"
ends 30 read '[]' || exit 0
said=$("$ALLBACK" status job) && [ -n "$said" ] || exit 2
grep -q "a mark" <<<"$said" && exit 0
grep "A mark" <<<"$said" || exit 2
exit 1
