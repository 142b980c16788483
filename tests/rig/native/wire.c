// A lossy internet in a process: wire SEED SECRET LINES...
//
// Makes a network namespace for each machine, and prints the path of each. LINES says how many
// lines each machine has. A line is a TUN device, named wan0, wan1 and so on, and the lines of all
// machines are numbered together from 0. An address ends in two bytes: any subnet, and the line's
// number + 1. Standard input takes these commands, which wire.py writes:
//
//   path FROM TO DELAY_US LOSS LARGEST    one direction of a path, which drops larger packets
//   bursts FROM TO LOSS US EVERY_US SEED  spells of higher loss, at times that the seed draws
//   downlink LINE MBPS                    a thin line; 0 for no limit
//   uplink LINE MBPS                      the same, for what it sends
//   queue LINE US                         the longest wait on a thin line; 100 ms at first
//   nat LINE SUBNET PORT_SHIFT FILTER     a new mapping; with FILTER, only answers get in
//   outside LINE                          it belongs to the test: see Line
//   totals                                prints a JSON object of counts
//
// It prints [FROM, TO, DATE] for each second in which a path carried a packet over 1,280 bytes.
//
// Each thread carries what some of the lines send. One alone fell behind on slow hosts, and then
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

enum { kMaxLines = 128, kMtu = 1500, kMaxInFlight = 1 << 18, kMeanJitterUs = 2000 };
enum { kThreads = 5, kQueueUs = 100000, kLateUs = 5000, kPacketLimit = 1280 };
enum { kMostNotices = 2000 };  // A pipe holds that many, so printing one never blocks.

typedef struct {
  double loss, length_us, every_us;
  uint64_t random;
  int64_t end_us;  // Of the burst that is on, or comes next.
} Bursts;

typedef struct {
  int64_t delay_us, last_due_us;
  double loss;
  int largest;
  Bursts bursts;
  time_t oversized_at;
} Path;

typedef struct {
  double mbps, free_at_us;
} Cap;

typedef struct {
  int subnet, port_shift, filters;  // Subnet 0 is no NAT.
  unsigned char has_called[1 << 16];
} Nat;

typedef struct {
  int tun;
  // Packets to and from a line that is outside are left out of the totals, and those to it pass
  // the sender's uplink, so that watching a node costs it nothing.
  int is_outside;
  Cap up, down;
  int64_t queue_us;
  Nat nat;
  long udp_bytes_sent, udp_bytes_addressed;
  int64_t empty_at_us;  // When its device was last known to hold no packet.
} Line;

typedef struct {
  int64_t due_us;
  int64_t unread_us;  // The longest that it can have waited in the sender's device.
  int to, size, has_queued;
  unsigned char bytes[kMtu];
} Packet;

static Path paths[kMaxLines][kMaxLines];
static Line lines[kMaxLines];
static int line_count, largest, notices;
static double busiest;
static long carried, in_clear, delivered, delivered_late;
static int64_t started_us;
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

static void MakeMachine(int its_lines) {
  Require(unshare(CLONE_NEWNET) == 0, "unshare");
  for (int i = 0; i < its_lines; ++i) {
    Require(line_count < kMaxLines, "too many lines");
    struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI};
    snprintf(request.ifr_name, sizeof request.ifr_name, "wan%d", i);
    int tun = open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC);
    Require(tun >= 0 && ioctl(tun, TUNSETIFF, &request) == 0, "/dev/net/tun");
    lines[line_count].tun = tun;
    lines[line_count++].queue_us = kQueueUs;
  }
  printf("/proc/%d/fd/%d\n", getpid(), open("/proc/self/ns/net", O_RDONLY | O_CLOEXEC));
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
static int Cross(Cap* cap, int64_t queue_us, const Packet* packet, int64_t* at_us) {
  if (cap->free_at_us >= *at_us + queue_us) return 0;
  cap->free_at_us = fmax(cap->free_at_us, *at_us) + packet->size * 8 / cap->mbps;
  *at_us = (int64_t)cap->free_at_us;
  return 1;
}

// SplitMix64. Bursts have their own generator, so that their times do not depend on the traffic.
static double Uniform(uint64_t* state) {
  uint64_t z = *state += 0x9e3779b97f4a7c15;
  z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9;
  z = (z ^ z >> 27) * 0x94d049bb133111eb;
  return ((z ^ z >> 31) >> 11) * 0x1p-53;
}

static double LossAt(Path* path, int64_t at_us) {
  Bursts* bursts = &path->bursts;
  if (bursts->every_us == 0) return path->loss;
  while (bursts->end_us <= at_us) {
    bursts->end_us += bursts->length_us - bursts->every_us * log1p(-Uniform(&bursts->random));
  }
  return at_us >= bursts->end_us - bursts->length_us ? fmax(path->loss, bursts->loss) : path->loss;
}

static void Count(int from, int to, const Packet* packet) {
  ++carried;
  if (IsUdp(packet)) {
    lines[from].udp_bytes_sent += packet->size;
    lines[to].udp_bytes_addressed += packet->size;
  }
  if (packet->size > largest) largest = packet->size;
  time_t* oversized_at = &paths[from][to].oversized_at;
  if (packet->size > kPacketLimit && *oversized_at != time(NULL) && ++notices < kMostNotices) {
    printf("[%d, %d, %ld]\n", from, to, time(oversized_at));
  }
  if (*secret) in_clear += memmem(packet->bytes, packet->size, secret, strlen(secret)) != NULL;
}

static void Route(int from, Packet* packet) {
  Line* line = &lines[from];
  int is_multicast = IsIpv4(packet) ? packet->bytes[16] >= 224 : packet->bytes[24] == 0xFF;
  int to = Address(packet, kReceiver)[1] - 1;
  if (is_multicast || to < 0 || to >= line_count) return;
  // As at a real provider, a line carries only what bears its own address.
  if (Address(packet, kSender)[1] - 1 != from || !PassesNatOutward(&line->nat, packet)) return;
  if (!line->is_outside && !lines[to].is_outside) Count(from, to, packet);
  int64_t due_us = NowUs();
  packet->unread_us = due_us - line->empty_at_us;
  int is_capped = !lines[to].is_outside && line->up.mbps > 0;
  if (is_capped && !Cross(&line->up, line->queue_us, packet, &due_us)) return;
  Path* path = &paths[from][to];
  if (drand48() < LossAt(path, due_us) || (path->largest && packet->size > path->largest)) return;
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
  Line* line = &lines[packet->to];
  int must_queue = line->down.mbps > 0 && !packet->has_queued;
  int passes = must_queue ? Cross(&line->down, line->queue_us, packet, &packet->due_us)
                          : PassesNatInward(&line->nat, packet);
  if (passes && !must_queue) {
    ++delivered;
    delivered_late += packet->unread_us + NowUs() - packet->due_us > kLateUs;
  }
  pthread_mutex_unlock(&lock);
  if (passes && must_queue) {
    packet->has_queued = 1;
    Push(packet);
    return;
  }
  if (passes) Require(write(line->tun, packet->bytes, packet->size) > 0, "write");
  free(packet);
}

static void PrintTotals(void) {
  printf("{\"packets\": %ld, \"largest\": %d, \"in_clear\": %ld, \"busiest\": %.2f, \"late\": %f, ",
         carried, largest, in_clear, busiest, delivered_late / fmax(delivered, 1));
  printf("\"udp_bytes\": [");
  for (int i = 0; i < line_count; ++i) {
    printf("%s[%ld, %ld]", i ? ", " : "", lines[i].udp_bytes_sent, lines[i].udp_bytes_addressed);
  }
  printf("]}\n");
  fflush(stdout);
}

static void Obey(const char* command) {
  int at, to, size, subnet, port_shift, filters;
  long us;
  double value;
  Bursts bursts = {.end_us = started_us};
  if (sscanf(command, "path %d %d %ld %lf %d", &at, &to, &us, &value, &size) == 5) {
    paths[at][to].delay_us = us;
    paths[at][to].loss = value;
    paths[at][to].largest = size;
  } else if (sscanf(command, "bursts %d %d %lf %lf %lf %lu", &at, &to, &bursts.loss,
                    &bursts.length_us, &bursts.every_us, &bursts.random) == 6) {
    paths[at][to].bursts = bursts;
  } else if (sscanf(command, "downlink %d %lf", &at, &value) == 2) {
    lines[at].down.mbps = value;
  } else if (sscanf(command, "uplink %d %lf", &at, &value) == 2) {
    lines[at].up.mbps = value;
  } else if (sscanf(command, "queue %d %ld", &at, &us) == 2) {
    lines[at].queue_us = us;
  } else if (sscanf(command, "nat %d %d %d %d", &at, &subnet, &port_shift, &filters) == 4) {
    lines[at].nat = (Nat){.subnet = subnet, .port_shift = port_shift, .filters = filters};
  } else if (sscanf(command, "outside %d", &at) == 1) {
    lines[at].is_outside = 1;
  } else {
    Require(strcmp(command, "totals\n") == 0, command);
    PrintTotals();
  }
}

static void Collect(int from) {
  Packet packet;
  for (int taken = 0; taken < 64; ++taken) {
    packet.size = (int)read(lines[from].tun, packet.bytes, kMtu);
    if (packet.size < 0) return;
    pthread_mutex_lock(&lock);
    Route(from, &packet);
    pthread_mutex_unlock(&lock);
  }
}

// `inputs` has a place for each line, which is negative for those of other threads.
static void Step(struct pollfd* inputs) {
  while (in_flight > 0 && heap[0]->due_us <= NowUs()) Arrive(Pop());
  int64_t wait_us = in_flight > 0 ? heap[0]->due_us - NowUs() : 100000;
  wait_us = wait_us > 100000 ? 100000 : wait_us < 200 ? 200 : wait_us;
  int64_t slept_at_us = NowUs();
  ppoll(inputs, line_count, &(struct timespec){0, wait_us * 1000}, NULL);
  // A packet would have ended the wait. Any time beyond the wait's end was this thread's lateness.
  int64_t empty_at_us = fmin(NowUs(), slept_at_us + wait_us);
  for (int from = 0; from < line_count; ++from) {
    if (inputs[from].fd < 0) continue;
    lines[from].empty_at_us = empty_at_us;
    if (inputs[from].revents) Collect(from);
  }
}

static void* Carry(void* share) {
  struct pollfd inputs[kMaxLines];
  for (int i = 0; i < line_count; ++i) {
    inputs[i] = (struct pollfd){i % kThreads == (intptr_t)share ? lines[i].tun : -1, POLLIN, 0};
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
  Require(argc > 3, "wire SEED SECRET LINES...");
  srand48(atol(argv[1]));
  secret = argv[2];
  for (int i = 3; i < argc; ++i) MakeMachine(atoi(argv[i]));
  started_us = NowUs();
  fflush(stdout);
  sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){.sched_priority = 2});
  for (intptr_t share = 0; share < kThreads; ++share) {
    pthread_t thread;
    Require(pthread_create(&thread, NULL, Carry, (void*)share) == 0, "pthread_create");
  }
  char command[100];
  while (fgets(command, sizeof command, stdin)) {
    pthread_mutex_lock(&lock);
    Obey(command);
    pthread_mutex_unlock(&lock);
  }
}
