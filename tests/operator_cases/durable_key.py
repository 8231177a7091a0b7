"""`keygen` prints a public key only once a power cut could lose neither the key's file nor its name."""

import os
import subprocess

from harness import LARKSPURD, check, folder, need, passed

need("cc")
# Each sync is noted on standard output, where the public key goes too. One of the path in $FAILING fails.
(folder / "syncs.c").write_text(r"""
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    readlink(link, path, sizeof path - 1);
    dprintf(1, "%s\n", path);
    if (!strcmp(path, getenv("FAILING"))) { errno = EIO; return -1; }
    return syscall(SYS_fsync, file);
}
int fdatasync(int file) { return fsync(file); }
""")
subprocess.run(["cc", "-w", "-shared", "-fPIC", "-o", "syncs.so", "syncs.c"], cwd=folder, check=True)
here = folder.resolve()
(here / "keys").mkdir()


def keygen(name, failing=""):
    environment = {**os.environ, "LD_PRELOAD": str(here / "syncs.so"), "FAILING": str(failing)}
    ended = subprocess.run([LARKSPURD, "keygen", name], cwd=here, env=environment, capture_output=True, text=True)
    return ended.returncode, ended.stdout.splitlines()


for name in "bare.key", "keys/inner.key":
    status, (*synced, key) = keygen(name)
    check(status == 0 and key.startswith("0x"), f"{name} is made")
    check(synced == [str(here / name), str((here / name).parent)], f"after syncs of it and of its folder: {synced}")
status, lines = keygen("keys/lost.key", failing=here / "keys")
check(status != 0 and not any(it.startswith("0x") for it in lines), "if the folder's sync fails, no key is printed")
check(keygen("keys/lost.key")[0] == 0, "and no file is left in the way of another try")
passed()
