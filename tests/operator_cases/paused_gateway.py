"""A gateway's virtual machine is paused for 15 s or so, as for a snapshot, so that all its clocks stand still.

Its consensus client is on that machine, and needs 3 s to catch up. It denies nothing that another gateway has confirmed
meanwhile. The nodes in `gateway.nodes` are right and in reach throughout.
"""

import os
import platform
import signal
import struct
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from fleet import Fleet
from harness import call, check, folder, need, passed, wait_for
from rollup import NEVER_PUT, get_all, put_batches

# The boot clock is read from the vDSO and not through the C library, so faketime would not reach it.
SHIM = r"""
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long *lost_ns;
static int read_clock(clockid_t clock, struct timespec *time) {
    if (syscall(SYS_clock_gettime, clock, time)) return -22;
    if (clock < 0 || clock == CLOCK_PROCESS_CPUTIME_ID || clock == CLOCK_THREAD_CPUTIME_ID) return 0;
    long ns = time->tv_sec * 1000000000L + time->tv_nsec - *lost_ns;
    *time = (struct timespec){ns / 1000000000L, ns % 1000000000L};
    return 0;
}
__attribute__((constructor)) static void begin(void) {
    lost_ns = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("LOST_TIME"), O_RDONLY), 0);
    void *entry = dlsym(dlopen("linux-vdso.so.1", RTLD_NOW | RTLD_NOLOAD), "__vdso_clock_gettime"), *to = read_clock;
    unsigned char jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0};
    memcpy(jump + 2, &to, 8);
    if (pwrite(open("/proc/self/mem", O_RDWR), jump, 12, (long)entry) != 12) abort();
}
"""
need("cc")
if platform.machine() != "x86_64":
    print("skipped: the shim is for x86-64")
    sys.exit(77)
(folder / "pause.c").write_text(SHIM)
subprocess.run("cc -w -shared -fPIC -o pause.so pause.c -ldl".split(), cwd=folder, check=True)
(lost := folder / "lost-time").write_bytes(bytes(8))

fleet = Fleet(size=6)
chain, is_awake = fleet.chain, threading.Event()
is_awake.set()
paused = fleet.add_gateway("paused", env=os.environ | {"LD_PRELOAD": str(folder / "pause.so"), "LOST_TIME": str(lost)})


def when_awake(tell):
    return lambda member, slot: (member is not paused.api or is_awake.wait()) and tell(member, slot)


chain.announce, chain.tell_decisions = when_awake(chain.announce), when_awake(chain.tell_decisions)
fleet.wait_slots(3)
wait_for("it denies what was never put", lambda: call(paused.port, NEVER_PUT)[0] == 404)

fleet.wait_slots()
time.sleep(1)
is_awake.clear()
paused.process.send_signal(signal.SIGSTOP)
began = time.time()
batches = put_batches(fleet.gateways[0], 4)
time.sleep(max(0, began + 15 - time.time()))
with lost.open("r+b") as file:
    file.write(struct.pack("q", int((time.time() - began) * 1e9)))
paused.process.send_signal(signal.SIGCONT)
gets = ThreadPoolExecutor().submit(get_all, paused, batches)
time.sleep(3)
is_awake.set()
answers = gets.result()
wait_for("later it serves them all", lambda: get_all(paused, batches) == {200: 8})
check(answers.keys() <= {200, 503}, f"THE POINT: it denies no confirmed put when it wakes: {answers}")
passed()
