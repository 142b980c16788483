// A lossy internet in a process: wire MACHINES SEED SECRET.
//
// Makes a network namespace for each machine, whose only way out is a TUN device, and prints the
// path of each. An address, in 198.18.0.0/16 or fd00:198:18::/112, ends in two bytes: any subnet,
// and the machine's index + 1. Each machine starts with subnet 0. Standard input takes these lines:
//
//   path FROM TO DELAY_US LOSS LARGEST    one direction of a path, which drops larger packets
//   downlink MACHINE MBPS                 a thin line with a queue of 100 ms; 0 for no limit
//   uplink MACHINE MBPS                   the same, for what it sends
//   nat MACHINE SUBNET PORT_SHIFT FILTER  a new mapping; with FILTER, only answers get in
//
// Of the packets between nodes, which are all but the first machine, it prints [FROM, TO, DATE] for
// each second with one over 1,280 bytes, and totals when the input ends.
//
// Each thread carries what some of the machines send. One alone fell behind on slow hosts, and then
// was a bottleneck that every path shared. The totals say how busy the busiest was in any second.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <math.h>
#include <netinet/in.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { kMaxMachines = 128, kMtu = 1500, kMaxInFlight = 1 << 18, kMeanJitterUs = 2000 };
enum { kThreads = 5 };
enum { kQueueUs = 100000, kPacketLimit = 1280, kMostLines = 2000 };  // A pipe holds those lines.

typedef struct {
  int64_t delay_us, last_due_us;
  double loss;
  int largest;
} Path;

typedef struct {
  double mbps, free_at_us;
} Line;

typedef struct {
  int subnet, port_shift, filters;  // Subnet 0 is no NAT.
  unsigned char has_called[1 << 16];
} Nat;

typedef struct {
  int64_t due_us;
  int to, size, has_queued;
  unsigned char bytes[kMtu];
} Packet;

static Path paths[kMaxMachines][kMaxMachines];
static time_t oversized_at[kMaxMachines][kMaxMachines];
static Line downlinks[kMaxMachines], uplinks[kMaxMachines];
static Nat nats[kMaxMachines];
static int tuns[kMaxMachines];
static int machines, largest, lines;
static double busiest;
static long carried, in_clear;
static const char* secret;
// Guards all of the above, and is never held during a read or a write.
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static _Thread_local Packet* heap[kMaxInFlight];
static _Thread_local int in_flight;

static int64_t TimeUs(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static int64_t NowUs(void) { return TimeUs(CLOCK_MONOTONIC); }

static void Require(int ok, const char* what) {
  if (ok) return;
  perror(what);
  exit(2);
}

static void Push(Packet* packet) {
  Require(in_flight < kMaxInFlight, "too many packets in flight");
  int at = in_flight++;
  for (; at > 0 && heap[(at - 1) / 2]->due_us > packet->due_us; at = (at - 1) / 2) {
    heap[at] = heap[(at - 1) / 2];
  }
  heap[at] = packet;
}

static Packet* Pop(void) {
  Packet *first = heap[0], *last = heap[--in_flight];
  int at = 0;
  for (int child = 1; child < in_flight; at = child, child = 2 * at + 1) {
    if (child + 1 < in_flight && heap[child + 1]->due_us < heap[child]->due_us) ++child;
    if (heap[child]->due_us >= last->due_us) break;
    heap[at] = heap[child];
  }
  heap[at] = last;
  return first;
}

static int MakeMachine(int index) {
  Require(unshare(CLONE_NEWNET) == 0, "unshare");
  struct ifreq request = {.ifr_name = "wire", .ifr_flags = IFF_TUN | IFF_NO_PI};
  int tun = open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC);
  Require(tun >= 0 && ioctl(tun, TUNSETIFF, &request) == 0, "/dev/net/tun");
  char command[300];
  snprintf(command, sizeof command,
           "ip link set lo up && ip address add 198.18.0.%d/16 dev wire && "
           "ip address add fd00:198:18::%x/112 dev wire nodad && "
           "ip link set wire up txqueuelen 20000",
           index + 1, index + 1);
  Require(system(command) == 0, command);
  printf("/proc/%d/fd/%d\n", getpid(), open("/proc/self/ns/net", O_RDONLY | O_CLOEXEC));
  return tun;
}

typedef enum { kSender, kReceiver } End;

static int IsIpv4(const Packet* packet) { return packet->bytes[0] >> 4 == 4; }

static int IsUdp(const Packet* packet) {
  return packet->bytes[IsIpv4(packet) ? 9 : 6] == IPPROTO_UDP;
}

// The last two bytes of an address.
static unsigned char* Address(Packet* packet, End end) {
  return packet->bytes + (IsIpv4(packet) ? 14 + 4 * end : 22 + 16 * end);
}

static int Word(const unsigned char* at) { return at[0] << 8 | at[1]; }

static void SetWord(unsigned char* at, int value) {
  at[0] = value >> 8;
  at[1] = value;
}

// RFC 1624. The result is never 0, which in UDP would mean "no checksum".
static void MendChecksum(unsigned char* checksum, int removed, int added) {
  SetWord(checksum, (Word(checksum) + removed - added + 2 * 0xFFFF - 1) % 0xFFFF + 1);
}

static void Translate(Packet* packet, End end, int subnet, int port_shift) {
  unsigned char *address = Address(packet, end), *udp = packet->bytes + (IsIpv4(packet) ? 20 : 40);
  unsigned char* port = udp + 2 * end;
  int old_address = Word(address), old_port = Word(port);
  address[0] = subnet;
  SetWord(port, old_port + port_shift);
  if (IsIpv4(packet)) MendChecksum(packet->bytes + 10, old_address, Word(address));
  MendChecksum(udp + 6, old_address, Word(address));
  MendChecksum(udp + 6, old_port, Word(port));
}

static int PassesNatOutward(Nat* nat, Packet* packet) {
  if (!nat->subnet) return 1;
  if (!IsUdp(packet)) return 0;
  nat->has_called[Word(Address(packet, kReceiver))] = 1;
  Translate(packet, kSender, nat->subnet, nat->port_shift);
  return 1;
}

static int PassesNatInward(const Nat* nat, Packet* packet) {
  if (!nat->subnet) return 1;
  if (!IsUdp(packet) || Address(packet, kReceiver)[0] != nat->subnet) return 0;
  if (nat->filters && !nat->has_called[Word(Address(packet, kSender))]) return 0;
  Translate(packet, kReceiver, 0, -nat->port_shift);
  return 1;
}

// Moves `at_us` to when the packet has crossed the line. False if the line's queue is full.
static int Cross(Line* line, const Packet* packet, int64_t* at_us) {
  if (line->free_at_us >= *at_us + kQueueUs) return 0;
  line->free_at_us = fmax(line->free_at_us, *at_us) + packet->size * 8 / line->mbps;
  *at_us = (int64_t)line->free_at_us;
  return 1;
}

static void Route(int from, Packet* packet) {
  int is_multicast = !IsIpv4(packet) && packet->bytes[24] == 0xFF;
  int to = Address(packet, kReceiver)[1] - 1;
  if (is_multicast || to < 0 || to >= machines || !PassesNatOutward(&nats[from], packet)) return;
  if (from > 0 && to > 0) {
    ++carried;
    if (packet->size > largest) largest = packet->size;
    if (packet->size > kPacketLimit && oversized_at[from][to] != time(NULL) &&
        ++lines < kMostLines) {
      printf("[%d, %d, %ld]\n", from, to, time(&oversized_at[from][to]));
    }
    in_clear += memmem(packet->bytes, packet->size, secret, strlen(secret)) != NULL;
  }
  int64_t due_us = NowUs();
  if (to > 0 && uplinks[from].mbps > 0 && !Cross(&uplinks[from], packet, &due_us)) return;
  Path* path = &paths[from][to];
  if (drand48() < path->loss || (path->largest && packet->size > path->largest)) return;
  due_us += path->delay_us;
  if (path->delay_us > 0) due_us -= (int64_t)(kMeanJitterUs * log(1 - drand48()));
  path->last_due_us = due_us > path->last_due_us ? due_us : path->last_due_us + 1;
  Packet* copy = malloc(sizeof *copy);
  Require(copy != NULL, "malloc");
  *copy = *packet;
  copy->to = to;
  copy->has_queued = 0;
  copy->due_us = path->last_due_us;
  Push(copy);
}

static void Arrive(Packet* packet) {
  pthread_mutex_lock(&lock);
  Line* line = &downlinks[packet->to];
  int must_queue = line->mbps > 0 && !packet->has_queued;
  int passes = must_queue ? Cross(line, packet, &packet->due_us)
                          : PassesNatInward(&nats[packet->to], packet);
  pthread_mutex_unlock(&lock);
  if (passes && must_queue) {
    packet->has_queued = 1;
    Push(packet);
    return;
  }
  if (passes) Require(write(tuns[packet->to], packet->bytes, packet->size) > 0, "write");
  free(packet);
}

static void Set(const char* line) {
  int at, to, size, subnet, port_shift, filters;
  long delay_us;
  double value;
  if (sscanf(line, "path %d %d %ld %lf %d", &at, &to, &delay_us, &value, &size) == 5) {
    paths[at][to] = (Path){delay_us, paths[at][to].last_due_us, value, size};
  } else if (sscanf(line, "downlink %d %lf", &at, &value) == 2) {
    downlinks[at].mbps = value;
  } else if (sscanf(line, "uplink %d %lf", &at, &value) == 2) {
    uplinks[at].mbps = value;
  } else {
    Require(sscanf(line, "nat %d %d %d %d", &at, &subnet, &port_shift, &filters) == 4, line);
    nats[at] = (Nat){.subnet = subnet, .port_shift = port_shift, .filters = filters};
  }
}

// `inputs` has a place for each machine, which is negative for those of other threads.
static void Step(struct pollfd* inputs) {
  while (in_flight > 0 && heap[0]->due_us <= NowUs()) Arrive(Pop());
  int64_t wait_us = in_flight > 0 ? heap[0]->due_us - NowUs() : 100000;
  struct timespec wait = {0, (wait_us > 100000 ? 100000 : wait_us < 200 ? 200 : wait_us) * 1000};
  ppoll(inputs, machines, &wait, NULL);
  Packet packet;
  for (int from = 0; from < machines; ++from) {
    for (int taken = 0; inputs[from].revents && taken < 64; ++taken) {
      packet.size = (int)read(inputs[from].fd, packet.bytes, kMtu);
      if (packet.size < 0) break;
      pthread_mutex_lock(&lock);
      Route(from, &packet);
      pthread_mutex_unlock(&lock);
    }
  }
}

static void* Carry(void* share) {
  struct pollfd inputs[kMaxMachines];
  for (int i = 0; i < machines; ++i) {
    inputs[i] = (struct pollfd){i % kThreads == (intptr_t)share ? tuns[i] : -1, POLLIN, 0};
  }
  for (;;) {
    int64_t began_us = NowUs(), worked_us = TimeUs(CLOCK_THREAD_CPUTIME_ID);
    while (NowUs() < began_us + 1000000) Step(inputs);
    worked_us = TimeUs(CLOCK_THREAD_CPUTIME_ID) - worked_us;
    pthread_mutex_lock(&lock);
    busiest = fmax(busiest, (double)worked_us / (NowUs() - began_us));
    pthread_mutex_unlock(&lock);
  }
  return NULL;
}

int main(int argc, char** argv) {
  Require(argc == 4 && (machines = atoi(argv[1])) <= kMaxMachines, "wire MACHINES SEED SECRET");
  srand48(atol(argv[2]));
  secret = argv[3];
  for (int i = 0; i < machines; ++i) tuns[i] = MakeMachine(i);
  fflush(stdout);
  sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){.sched_priority = 2});
  for (intptr_t share = 0; share < kThreads; ++share) {
    pthread_t thread;
    Require(pthread_create(&thread, NULL, Carry, (void*)share) == 0, "pthread_create");
  }
  char line[100];
  while (fgets(line, sizeof line, stdin)) {
    pthread_mutex_lock(&lock);
    Set(line);
    pthread_mutex_unlock(&lock);
  }
  pthread_mutex_lock(&lock);
  printf("{\"packets\": %ld, \"largest\": %d, \"in_clear\": %ld, \"busiest\": %.2f}\n", carried,
         largest, in_clear, busiest);
}
