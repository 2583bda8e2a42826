// One emulated carrier for a machine: carrier INDEX MTU WAIT_US NAME...
// Machine N has the address 10.99.(N / 250).(N % 250 + 1) on a tun device. All IP packets for one
// other machine form a stream, which is cut into full datagrams. The rest leaves after WAIT_US.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netdb.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { PORT = 1998, MOST = 9000, BATCH = 64, NONE = 0xffff };
// `first` is where the first packet that begins in the datagram lies.
struct header { uint32_t number; uint16_t from, first; };
struct datagram { struct header header; uint8_t body[MOST]; };
struct peer {
  struct sockaddr_in address;
  struct datagram out;
  int filled, have;
  uint64_t since;
  uint32_t expected;
  uint8_t part[MOST];
};
static struct peer *peers;
static int tun, udp, me, count, room, wait_us;

static uint64_t now_us(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1000000ull + t.tv_nsec / 1000;
}

static void flush(struct peer *p) {
  sendto(udp, &p->out, sizeof(struct header) + p->filled, 0, (void *)&p->address, sizeof p->address);
  p->out.header = (struct header){p->out.header.number + 1, me, NONE};
  p->filled = 0;
}

static void pack(void) {
  static uint8_t packet[65536];
  for (;;) {
    uint64_t now = now_us();
    for (int len, n = 0; n < 512 && (len = read(tun, packet, sizeof packet)) > 0; n++) {
      int to = packet[18] * 250 + packet[19] - 1;
      if (packet[0] >> 4 != 4 || to < 0 || to >= count) continue;
      struct peer *p = &peers[to];
      if (p->out.header.first == NONE) p->out.header.first = p->filled;
      for (int at = 0; at < len;) {
        int step = len - at < room - p->filled ? len - at : room - p->filled;
        if (!p->filled) p->since = now;
        memcpy(p->out.body + p->filled, packet + at, step);
        p->filled += step, at += step;
        // A packet's length, in its first four bytes, is never split.
        if (p->filled > room - 4) flush(p);
      }
    }
    for (struct peer *p = peers; p < peers + count; p++)
      if (p->filled && now - p->since >= (uint64_t)wait_us) flush(p);
    if (now_us() - now < 500) usleep(500);
  }
}

static void *unpack(void *unused) {
  static struct datagram in[BATCH];
  struct mmsghdr messages[BATCH];
  struct iovec parts[BATCH];
  for (int i = 0; i < BATCH; i++) {
    parts[i] = (struct iovec){&in[i], sizeof in[i]};
    messages[i].msg_hdr = (struct msghdr){.msg_iov = &parts[i], .msg_iovlen = 1};
  }
  for (;;) {
    int got = recvmmsg(udp, messages, BATCH, MSG_WAITFORONE, 0);
    for (int i = 0; i < got; i++) {
      struct header h = in[i].header;
      int len = (int)messages[i].msg_len - (int)sizeof h, at = h.first == NONE ? len : h.first;
      if (len < 0 || h.from >= count || at > len) continue;
      struct peer *p = &peers[h.from];
      if (p->have && h.number == p->expected && p->have + at <= MOST) {
        memcpy(p->part + p->have, in[i].body, at);
        p->have += at;
        if (p->have == (p->part[2] << 8 | p->part[3])) (void)!write(tun, p->part, p->have), p->have = 0;
      } else p->have = 0;
      p->expected = h.number + 1;
      while (at + 4 <= len) {
        int size = in[i].body[at + 2] << 8 | in[i].body[at + 3];
        if (size < 20) break;
        if (at + size > len) memcpy(p->part, in[i].body + at, p->have = len - at);
        else (void)!write(tun, in[i].body + at, size);
        at += size;
      }
    }
    if (got < BATCH) usleep(300);
  }
  return unused;
}

int main(int argc, char **argv) {
  me = atoi(argv[1]), wait_us = atoi(argv[3]), count = argc - 4;
  int mtu = atoi(argv[2]), buffer = 32 << 20;
  room = mtu - 28 - sizeof(struct header);
  peers = calloc(count, sizeof *peers);
  for (int i = 0; i < count; i++) {
    struct addrinfo *found, hints = {.ai_family = AF_INET};
    if (getaddrinfo(argv[4 + i], 0, &hints, &found)) return fprintf(stderr, "no %s\n", argv[4 + i]);
    peers[i].address = *(struct sockaddr_in *)found->ai_addr;
    peers[i].address.sin_port = htons(PORT);
    peers[i].out.header = (struct header){0, me, NONE};
  }
  udp = socket(AF_INET, SOCK_DGRAM, 0), tun = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  setsockopt(udp, SOL_SOCKET, SO_RCVBUFFORCE, &buffer, sizeof buffer);
  setsockopt(udp, SOL_SOCKET, SO_SNDBUFFORCE, &buffer, sizeof buffer);
  struct ifreq r = {.ifr_name = "carrier", .ifr_flags = IFF_TUN | IFF_NO_PI};
  if (ioctl(tun, TUNSETIFF, &r) || bind(udp, (void *)&peers[me].address, sizeof peers[me].address))
    return perror("carrier"), 1;
  struct sockaddr_in *address = (void *)&r.ifr_addr;
  *address = (struct sockaddr_in){AF_INET, 0, {htonl(10 << 24 | 99 << 16 | me / 250 << 8 | (me % 250 + 1))}};
  int failed = ioctl(udp, SIOCSIFADDR, &r);
  address->sin_addr.s_addr = htonl(0xffff0000), failed |= ioctl(udp, SIOCSIFNETMASK, &r);
  r.ifr_mtu = mtu, failed |= ioctl(udp, SIOCSIFMTU, &r);
  r.ifr_qlen = 10000, failed |= ioctl(udp, SIOCSIFTXQLEN, &r);
  r.ifr_flags = IFF_UP | IFF_RUNNING, failed |= ioctl(udp, SIOCSIFFLAGS, &r);
  if (failed) return perror("carrier's device"), 1;
  pthread_t thread;
  pthread_create(&thread, 0, unpack, 0);
  pack();
}
