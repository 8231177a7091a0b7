// Carries the datagrams that are routed to a TUN device, with delay and loss. The kernel here has no `netem`.
//
// It takes the device's name and a file with a `struct end` for each address of 198.18.0.0/15, which may change while it runs.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

// The last four are of what comes in: a detour for honest senders, a loss for all, how often colluders send each "yes", and a cut.
struct end { int32_t delay_us, jitter_us, colludes, detour_us, loss_ppm, yeses, is_cut, unused; };
struct packet { struct packet *next; int length; uint8_t bytes[]; };
// Packets wait in a wheel of two seconds. The other numbers are of IPv4, and of spec/datagrams.md.
enum { ENDS = 1 << 17, TICK_US = 250, TICKS = 8192, SOURCE = 12, DESTINATION = 16, ENVELOPE = 29, KIND = 37, YES = 11 };
static const volatile struct end *ends;
static struct packet *first[TICKS], *last[TICKS];

static int64_t tick(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return (now.tv_sec * 1000000 + now.tv_nsec / 1000) / TICK_US;
}

static struct end end_at(const uint8_t *ip) { return ends[(ip[1] << 16 | ip[2] << 8 | ip[3]) % ENDS]; }

static void take(const uint8_t *bytes, int length) {
    struct end from = end_at(bytes + SOURCE), to = end_at(bytes + DESTINATION);
    int is_repeated = from.colludes && to.yeses && length > KIND && !bytes[ENVELOPE] && bytes[KIND] == YES;
    int delay_us = from.delay_us + to.delay_us + (from.colludes ? 0 : to.detour_us);
    for (int copies = to.is_cut ? 0 : is_repeated ? to.yeses : 1; copies--;) {
        if (random() % 1000000 < to.loss_ppm) continue;
        struct packet *packet = calloc(1, sizeof *packet + length);
        memcpy(packet->bytes, bytes, packet->length = length);
        int at = (tick() + (delay_us + random() % (from.jitter_us + to.jitter_us + 1)) / TICK_US) % TICKS;
        *(first[at] ? &last[at]->next : &first[at]) = packet;
        last[at] = packet;
    }
}

int main(int count, char **arguments) {
    struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI};
    strncpy(request.ifr_name, arguments[1], IFNAMSIZ - 1);
    struct pollfd device = {open("/dev/net/tun", O_RDWR | O_NONBLOCK), POLLIN};
    ends = mmap(NULL, ENDS * sizeof *ends, PROT_READ, MAP_SHARED, open(arguments[2], O_RDONLY), 0);
    if (ends == MAP_FAILED || ioctl(device.fd, TUNSETIFF, &request)) return 1;
    for (int64_t done = tick();;) {
        uint8_t bytes[2048];
        for (int length, turn = 0; turn < 64 && (length = read(device.fd, bytes, sizeof bytes)) > 0; turn++) take(bytes, length);
        for (int64_t now = tick(); done < now; done++) {
            for (struct packet *packet; (packet = first[done % TICKS]); free(packet)) {
                first[done % TICKS] = packet->next;
                if (!end_at(packet->bytes + DESTINATION).is_cut) (void)!write(device.fd, packet->bytes, packet->length);
            }
        }
        ppoll(&device, 1, &(struct timespec){0, 1000000}, NULL);
    }
}
